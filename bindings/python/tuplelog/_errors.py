"""The exceptions of tuplelog."""


class Error(Exception):
    """A failure that is fatal for its handle. The process recovers when it is opened again."""


class FencedError(Error):
    """A newer incarnation of the process has replaced this one."""


class DivergenceError(Error):
    """The program did not repeat its logged calls. Nothing was changed."""


class ProgramChangedError(Error):
    """A file of the program differs from the one that its job has pinned. Nothing was changed."""


class CollectiveError(Error):
    """The members of a group called different collectives, or their values cannot be combined."""


class MembershipChangedError(Exception):
    """A member of an elastic group has ended, so a collective has no result in any member.

    It is no `Error`: the handle stays usable. Call `update_members`, and repeat the collective.
    """


class AlreadyFinishedError(Error):
    """The logical process has ended."""


class RetentionLimitError(Error):
    """The log of the process is at its limit, and no checkpoint is in progress."""


class AuthenticationError(Error):
    """The credential is missing, wrong or insufficient."""


class UnavailableError(Error):
    """An unavailable or full cluster outlasted the deadline."""


class ConfigurationError(Error, ValueError):
    """The cluster file, the space, the name or the stream is missing or invalid."""


class ForkedError(Error):
    """The handle was opened before a fork, and belongs to the parent."""


class ReplayCompleteError(Error, SystemExit):
    """A read-only replay has reached the end of the log without a divergence.

    If it is not caught, the program exits with 0 and without a traceback.
    """

    def __init__(self, *arguments: object) -> None:
        super().__init__(*arguments)
        self.code = 0


for _class in (Error, MembershipChangedError, *Error.__subclasses__()):
    _class.__module__ = "tuplelog"
