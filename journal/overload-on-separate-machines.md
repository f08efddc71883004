# The fixes of overload on separate machines

## The question

[The fixes](slow-is-not-dead.md) had run only on one machine, where 6,400 workers saturate the processors before any link. Do they hold where 0.9.0 took 122 and 159 s
with two capped servers, 58 s in a closed loop, and 21.9 s after a storm of checkpoints? The targets are a rack in 15 s, no call of a survivor over 5 s, and no eviction of a server
without a cap. The smallest cluster that showed those failures has 20 servers and 40 worker machines of 4 cores.
