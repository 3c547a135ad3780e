# Checks that passed without checking

Two were reported: the load generator's labels and the undecodable lie. Reading the fault injection and the checkers found the others.
Each fix has a test that failed without it, except the two marked as untested.

| Fault | Fix |
|---|---|
| The load generator folded ledger IDs modulo 64, so ledger 193 passed for ledger 1. | It stores a `label.Set`. A record has 88 bytes instead of 64. The effect on its rate was not measured. |
| A dishonest ledger ignored a lie that it could not decode, and answered `SAVED`. It also ignored trailing bytes. | It panics. |
| It sent a fork's victim the true delivery if that did not parse, and ignored the parse error of its own messages. | It panics. Both are untested. |
| A corrupting replica could invert a bit of a lie that it forwarded. | It leaves lies intact. |
| The history checker compared labels modulo 256. | Such a history is invalid. |
| `InjectFault` accepted an unknown kind or behavior, a missing parameter, and a link fault on a replica without the injector. | They are errors. |
| `InjectFault` returned before the replicas had loaded a partition. Only callers inside its package waited. | It waits. |
| A scheduled lie or stale disk that waited for a recovery past its end lasted a few milliseconds, and was counted. | It keeps its duration. |
| CI passed if a `-run` pattern matched no test. | The stage fails. This was tested with a stub of `go`. |

Refusing the undecodable lie's request was the alternative to a panic. But the simulator's random lies do not read their outcomes, so it would have stayed silent there.

## Left as they are

- The simulator counts `lie.NAME` when it submits the lie, not when the lie is committed.
- The catalog draws a lie's additional receivers from ledgers 0 to 63. Its random form runs only in small simulated networks.
- `leader` selects replica 0 if the ledger does not answer.
- `tessera-chaos run` passes with unchecked promises, and names them.

No such fault was found in `internal/testkit/soundness`, or in the parts of `tools/promisecheck` that were read: the report, the final phase, and the checks
other than those of orders and reads. promisecheck already fails if an expected rule was checked 0 times.
