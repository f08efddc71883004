# Numbers in requests overflowed on the servers

**Found by** the first run of [the fuzzer](../fuzzing.md), which a model wrote that had not written the servers. No right client sends such numbers.

| Field | Effect | Fix |
|---|---|---|
| `idle_duration` of an agent's report of copies | A panic of the control leader at its next tick, in every build. The report was accepted, so each successor would get it too. | It is refused above a year. |
| The length of a peer checkpoint | The planned bytes of holders, and the estimate of a suspension, overflowed. | It is refused above 256 TiB, as that of a committed one is. |
| The length of a flush | 4,096 parts could have 256 TiB each. Reading found this one. | That limit applies to the sum. |
| The length of a wait for capacity | Four sums overflowed: of the waiters, of the grants, of the determinants and of the uploads. A credential for one space suffices. | A waiter counts for at most 4 GiB, and the other two sums saturate. |

An integer that overflows panics only in a build with assertions. In a release it wraps, and admission would then have let puts through on a full shard.

**Test.** `no_request_makes_a_server_panic` failed at four places within its first 30 seeds.
