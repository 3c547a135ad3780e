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

They found no fault in the protocol. Building them found two small ones elsewhere: the checker rejected a history without
reads, and `status` counted a declined merge as an open order until its deadline.

## Planted bugs

| Bug | Case | Result |
|---|---|---|
| The source reactivates its input if `Settle` arrives after the deadline | `transfer/source/settle/received/partition/long` | two controllers by reads; 4 violations in the history |
| The source treats `Return` as `Settle` | `transfer/source/order/committed/kill/long` | no controller by reads; 4 violations in the history |
| A replica votes before it syncs | `transfer/destination/export/leader_delivered/kill/long` | the destination stays recovering, so the case times out |

We expected the third to end without a controller. The restarted ledger instead refused to go on from its shorter chain.

## Limits

- SIGKILL loses the log's buffer but not the page cache. Only the simulator and the storage tests lose unsynced writes.
- The order is the only traffic. Schedules cover faults under load.
- A partition separates a ledger from the other ledgers, and not from clients.
- The timer that refuses an expired merge may fire in the block of the late `Export`, so those two steps sometimes coincide.
