"""The sizes of the workloads, which the checks also need."""

ACCOUNT_COUNT = 8
INITIAL_BALANCE = 1000
TASKS_PER_BATCH = 60
SOLVERS_PER_BATCH = 2
ARRAY_WORKER_COUNT = 3
RING_SIZE = 3
REDUCER_COUNT = 4
#: One for each form of checkpoint.
MODEL_COUNT = 3
#: Attempts park from four idle takers per candidate shard on, and there are 12 tuple shards.
TAKER_COUNT = 64
#: More waiters than the other workloads can have, so some of them are parked attempts.
PARKED_WAITER_COUNT = 32
#: By the rank of the taker.
TAKER_TIMEOUTS_SECONDS = (None, 5.0, None, 1.0, None, 5.0, None, 0.1)
#: The value that ends a stream, a solver or a taker.
END_VALUE = -1
GROUP_SIZES = {
    "teller": 4,
    "source": 1,
    "filter": 1,
    "sink": 1,
    "master": 1,
    "array": ARRAY_WORKER_COUNT,
    "relay": 1,
    "observer": 2,
    "ring": RING_SIZE,
    "reducer": REDUCER_COUNT,
    "dispatcher": 1,
    "taker": TAKER_COUNT,
}
