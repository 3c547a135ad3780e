# Faults at each protocol step, on real processes

## Problem

Only the simulator failed a ledger at every step of an order. It does not run the server, the log files or the SDK. Random
kills of real processes do, but cannot show which steps they hit.

## Design

We built only the last of these options.

| Option | Assessment |
|---|---|
| A replica kills its ledger when it sees a frame or a sync | The other three are at arbitrary points, so the ledger's state differs from run to run. |
| Count sends and syncs, as the simulator does | Status messages, gossip and retransmissions make the count vary, and a number does not name a step. |
| Drop the frames that would advance the block, then inject the fault | Chosen. The leader collects every signature, so one dropped kind of frame holds all four replicas. Frame loss is within the fault model. |

The replicas write what they have executed, synced, committed and received to files. The run reads these again after the
fault has begun, so a step that was missed is a failure and not a weaker pass.

An outage past the deadline advances all clocks by 5 minutes. A short real lifetime would let an order expire before its step
on a busy machine.

## Runs

On a shared 8-core machine at load 30 to 100.

| Cases | Reached and passed | Time | CPU |
|---|---|---|---|
| All three transfer scenarios, 5 networks at a time | 524 of 524: 319 saved, 205 refused, 25,080 reads | 567 s | 417 s |
| Merge scenarios, 3 networks at a time, interrupted | the first 221 of 452 | 406 s | 480 s |
| All, on the replica code of `0410e28`, 10 networks at a time | 976 of 976: 496 saved, 480 refused, 492,725 reads | 502 s | 1,415 s |

They found no fault in the protocol. Building them found two small ones elsewhere: the checker rejected a history without
reads, and `status` counted a declined merge as an open order until its deadline.

## Two errors in the breakpoints

A run at `381e9b0` on a busy larger machine missed one step of 976: in phase `leader_delivered`, all four replicas had committed.
A delay of 5 s before the fault reproduced it. The receivers' head comparison had given the followers the leader's certificate.
The same delay showed that `leader_synced` ended after two view changes, because each new leader synced the block. The ledger
now drops detection frames in the first phase, and a leader sends its peers nothing after its lock in the second.

The first version of that fix dropped detection frames from the start of the case. After a clock jump the ledger needs them to
confirm its clock, so it never proposed the block, and three cases timed out before we stopped that run. A replica now drops them
only once it has executed the block. A follower that lags by a whole block could still learn the certificate, which would fail
the case.

## Planted bugs

| Bug | Case | Result |
|---|---|---|
| The source reactivates its input if `Settle` arrives after the deadline | `transfer/source/settle/received/partition/long` | two controllers by reads; 4 violations in the history |
| The source treats `Return` as `Settle` | `transfer/source/order/committed/kill/long` | no controller by reads; 4 violations in the history |
| A replica votes before it syncs | `transfer/destination/export/leader_delivered/kill/long` | the destination stays recovering, so the case times out |

We expected the third to end without a controller. The restarted ledger instead refused to go on from its shorter chain.

## Rules version 4

A block was selected by its input alone. A `Restore` or a fast `Settle` can overtake the statement that it needs and park, so the issuer's blocks are now
selected by their output: the `ConfirmExport`, the `Decline`, the `Registered` event or the `Confirm`.

An issuer declines no `Export` of an honest source. To reach its `Decline` with a history that the checker accepts, the second source withholds the `SettleNotice`
of a purchase, sells the receipt, and discloses the notice after the refusal. The first attempt bought from the issuer itself, which then kept its input `OUTGOING`.

A case now also requires the reason of its refusal, and that a default order is not `SAVED` while the fault keeps the issuer from registering it.
A client that awaits no issuer fails that check. The cases above named `transfer` and `confirmed_transfer` are now `fast_transfer` and `transfer`.

| Run, 8 networks at a time on shared cores | Result |
|---|---|
| All cases, before the check of `SAVED` existed | 1,548 reached their step, and 1,547 passed: 685 saved, 862 refused, 642,405 reads, 12 minutes |
| The 180 cases of the issuer in a saved default order, with that check, and the failed case | 181 passed |

In the failed case one replica shut down in order, 90 ms into the set-up, and printed no error. It does that only on SIGTERM or SIGINT or after its parent's exit, and the run
sends neither before its end. We suspect a signal to a reused process ID from other work on the machine, but did not find its sender.

`tessera-chaos run` passed 12 runs of 60 s: seeds 1 to 3, under both policies, with default and with fast orders. Seed 2 leaves isolation unchecked, as it does in 877c948.

## Limits

- SIGKILL loses the log's buffer but not the page cache. Only the simulator and the storage tests lose unsynced writes.
- The order is the only traffic. Schedules cover faults under load.
- A partition separates a ledger from the other ledgers, and not from clients.
- The timer that refuses an expired merge may fire in the block of the late `Export`, so those two steps sometimes coincide.
