"""A replicated Linda tuple space that is also the recovery log of its workers.

    with tuplelog.open() as process:
        _, task_id, payload = process.take(("task", int, bytes))
        process.put(("result", task_id, solve(payload)))

If the program crashes, the next one that opens the same name gets its last checkpoint and then the
logged result of every later call. A program that is deterministic between calls thus continues
exactly where it stopped.
"""

from tuplelog import _shutdown
from tuplelog._errors import (
    AlreadyFinishedError,
    AuthenticationError,
    CollectiveError,
    ConfigurationError,
    DivergenceError,
    Error,
    FencedError,
    ForkedError,
    MembershipChangedError,
    ProgramChangedError,
    ReplayCompleteError,
    RetentionLimitError,
    UnavailableError,
)
from tuplelog._fields import ANY
from tuplelog._native import Group, Process, __version__, open

__all__ = [
    "ANY",
    "AlreadyFinishedError",
    "AuthenticationError",
    "CollectiveError",
    "ConfigurationError",
    "DivergenceError",
    "Error",
    "FencedError",
    "ForkedError",
    "Group",
    "MembershipChangedError",
    "Process",
    "ProgramChangedError",
    "ReplayCompleteError",
    "RetentionLimitError",
    "UnavailableError",
    "__version__",
    "open",
]

_shutdown.register_shutdown_hook()
