"""The promises of the README and docs/, each with the check or the probe that tests it."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from audit import checks
from audit.history import History

Check = Callable[[History], Iterator[str]]


class Promise(NamedTuple):
    source: str
    text: str
    #: A check of the history, or the name of a function in `audit.probes`.
    evidence: Check | str


# fmt: off
PROMISES = [Promise(*row) for row in (
    ("P1", "An acknowledged put survives crashes and one bad disk", checks.check_durability),
    ("P2", "A taken tuple reaches one process", checks.check_exclusive_takes),
    ("P2", "A replay gets the same results in the same order", checks.check_replays),
    ("P2", "Empty results and read_all miss no match", checks.check_empty_results),
    ("P2", "No call returns a tuple that was already taken", checks.check_stale_reads),
    ("P2", "A replaced incarnation completes no new call", checks.check_fencing),
    ("P3", "A logical put creates one tuple", checks.check_single_creation),
    ("P4", "A tuple that was seen does not disappear", checks.check_visible_tuples),
    ("P5", "No call completes without a majority", checks.check_outages),
    ("P5", "A deadline fails the handle; the next open completes the call", "probe_minority"),
    ("P6", "A process restores its last checkpoint", checks.check_restored_checkpoints),
    ("P6", "No survivor restarts, even if its agent dies", checks.check_survivors),
    ("P6", "A crashed process resumes within 60 s", checks.check_recovery_times),
    ("P7", "A checkpoint trims the log; a shard has one row per process", "probe_trimming"),
    ("P7", "Finished processes leave no log, row or checkpoint", checks.check_trimming),
    ("P7", "Simultaneous checkpoints do not stall traffic", "probe_checkpoint_storm"),
    ("P7", "The retention limit stops a process and loses nothing", "probe_retention_limit"),
    ("P7", "On full disks puts wait; takes and checkpoints continue", "probe_full_disks"),
    ("api", "Results match the template and have the bytes that were put", checks.check_contents),
    ("api", "A keyed template gets the oldest match", checks.check_oldest_match),
    ("api", "Types, floats and arrays match as documented", "probe_matching"),
    ("api", "Each limit holds; an invalid argument has no effect", "probe_limits"),
    ("api", "A deadline does not cover the wait for a tuple", "probe_deadline"),
    ("api", "Spawned once, solvers do each task once", checks.check_bag),
    ("api", "Transfers between accounts conserve money", checks.check_bank),
    ("api", "A pipeline delivers its stream once and in order", checks.check_pipeline),
    ("errors", "Transient faults cause no error, and the job finishes", checks.check_completion),
    ("errors", "A finished name cannot be opened; its tuples stay", "probe_finished_name"),
    ("errors", "A divergence is reported and changes nothing", "probe_divergence"),
    ("errors", "Every call of a replaced incarnation is fenced", "probe_fencing"),
    ("errors", "A forked child gets ForkedError and may open a process", "probe_fork"),
    ("errors", "Another cluster's credential is refused", "probe_authentication"),
    ("commands", "process replay changes nothing and does not fence", "probe_read_only_replay"),
    ("commands", "A failing job stops, with the documented exit status", "probe_failing_job"),
    ("supervision", "Redundancy returns without an operator", checks.check_repair),
    ("parking", "Idle takers park their attempts", checks.check_parking),
    ("parking", "Each job of a nearly empty bag has one result", checks.check_jobs),
    ("parking", "No taker starves", checks.check_starvation),
    ("parking", "Tuples on one shard reach takers parked on others", "probe_single_shard_burst"),
    ("parking", "A take that timed out receives nothing later", "probe_timed_out_takers"),
    ("parking", "A paused taker's attempt is cancelled after a second", "probe_paused_takers"),
    ("parking", "A dead taker's tuple reaches its next incarnation", "probe_killed_takers"),
    ("exchange", "put_and_take_each returns one tuple per template", checks.check_exchanges),
    ("exchange", "It has the documented results, errors and sequences", "probe_exchange"),
    ("exchange", "Its replay makes the puts that a crash lost (R17)", "probe_partial_exchange"),
    ("network", "A slow link to one server changes no result", "probe_slow_link"),
    ("network", "Forwarded calls apply once, even if the relay fails", "probe_forwarding"),
    ("network", "A restart of its leader does not fail a blocked take", "probe_blocked_take"),
    ("spaces", "A delayed open does not outlive space delete", "probe_delayed_open"),
    ("spaces", "A worker of a deleted job fences nobody", "probe_worker_of_deleted_job"),
    ("chunks", "Only the chunks of live tuples remain after a job", checks.check_chunks),
    ("chunks", "An interrupted put leaves chunks only as documented", "probe_interrupted_put"),
    ("damage", "A corrupt file costs only the replicas that it hit", "probe_corrupt_logs"),
    ("damage", "An old copy without its rollback marker keeps its store id", "probe_old_copy"),
    ("damage", "With one replica, a server stops and modifies nothing", "probe_single_replica"),
    ("quota", "It holds with 200 producers and during a catch-up", "probe_disk_quota"),
    ("jobs", "Exit code 0 without finish restarts the worker", "probe_exit_without_finish"),
    ("jobs", "So it does if only an earlier worker opened", "probe_restart_without_open"),
    ("jobs", "Output survives SIGKILL, and belongs to one job", "probe_output"),
    ("jobs", "A stopped process takes no later tuple", "probe_stopped_takers"),
    ("jobs", "Nor does one after process finish", "probe_finished_taker"),
    ("jobs", "An interrupted take is withdrawn", "probe_interrupted_take"),
    ("inputs", "A value that is not in its bytes is refused", "probe_values_with_references"),
    ("inputs", "An ambiguous job argument is an error", "probe_ambiguous_job"),
    ("inputs", "A job file is read as meant; a read creates no space", "probe_job_inputs"),
    ("restores", "A restored machine waits for the current server", "probe_restored_machine"),
    ("restores", "declare-lost needs no control shard", "probe_lost_server_after_reboot"),
    ("restores", "A superseded server damages nothing, and exits", "probe_lost_file_lock"),
    ("restores", "Clients leave a paused server for its successor", "probe_paused_predecessor"),
    ("restores", "A cluster and its copy do not affect each other", "probe_copied_cluster"),
    ("holders", "A copy behind the durable checkpoint is not used", "probe_stale_holders"),
    ("holders", "Losing every agent with its files loses only time", "probe_lost_holders"),
    ("holders", "A copy ahead of a restored cluster is not used", "probe_copy_past_the_frontier"),
    ("holders", "Nor is it once the log has grown past it", "probe_overtaken_copy"),
    ("holders", "Nor by another process that gets the same id", "probe_reused_process_id"),
    ("holders", "Nor if its holder was silent during the restore", "probe_hidden_copy"),
    ("holders", "Nor by a standby", "probe_standby_on_discarded_copy"),
    ("holders", "Nor if its last call is logged without a result", "probe_copy_at_the_frontier"),
    ("restores", "A worker that outlives one repeats no take", "probe_worker_outlives_restore"),
)]
# fmt: on
