# Endorsement rests on the issuer's registry

## Problem

A receipt moves hundreds of times a year, so without pruning every label soon names all 40 ledgers and one liar taints everything. A
label must shrink without hiding a ledger that could have duplicated the receipt.

## Options

The figures in this section come from models with symbolic signatures and random schedules, made before the code.

| Rule | Result |
|---|---|
| The holder validates the history and drops it | Unsound. B exports one state to C and to D; both histories are valid, and both drop B. |
| Erase the loop when a receipt returns | Unsound. A exports to D; B invents a copy "via D" for A, which drops B and D. |
| Always wait for the issuer before settling | Excess backing on honest ledgers in 0 of 6,000 schedules, against 3,123 of 20,000 without waiting. But a receipt stops whenever its issuer is down. |
| Settle at once; drop ledgers when the issuer confirms (chosen) | The issuer, whom a holder trusts anyway, accepts one continuation of each state. Merges and swaps must still wait. Otherwise waiting is the destination's policy, because a lying source would pick the mode. |

The first registry design had ten defects in 12,000 schedules. The second, which confirms transit digests so that both modes share one
mechanism, failed 28,695 of 30,000, mostly because idle channels kept decisions forever. With the fixes, 0 of 150,000 failed.

## Where the code differs from the model

- **The registry stores no holders.** A state digest covers its controller and a transit digest covers its order's destination, so the
  holder check needs no state and runs in the parallel stage.
- **A statement encodes a state instead of its input.** This saves 80 bytes per input, and "the digest matches but the ID does not"
  cannot be encoded. A liar that tries gets another order ID, which the owner did not sign.
- **An unknown issuer is refused, not ignored.** Ignoring it would leave a new ledger's receipts `OUTGOING` for good at a destination whose
  manifest is one version behind.
- **An `Export` over 2 hours ahead of the destination's clock is refused.** An "expired" answer from a pruned archive needs a bound on when
  the order could have settled.
- **Disputes are postponed.** With a plain 3 s timer, an issuer that restarts disputes every step that was parked when it stopped. It now
  waits again if the timer fired over 1 s late or a channel is still delivering older batches. A liar can fake the latter, so the limit
  is 20 postponements. That was not enough; see [disputes.md](disputes.md).
- **Forwarded evidence is stored, not applied.** Verifying it needs key epochs, which replicas learn at different times. A replica
  verifies it and submits it as a request, which costs one more block.
- **One memory limit covers all parked steps**, instead of a quota per author. The oldest spill first, and honest steps are rarely old.
- **The channel to oneself needs no `Tick`.** Its clock is the block time.
- **A refusal can be recorded twice.** If a second source's `Export` arrives after the refusal was pruned, the order is refused again, as
  expired. Keeping the record would need a `Tick` from sources that never exported. A settled order never gets a second outcome.

## Checks on the implementation

| Check | Command | Result |
|---|---|---|
| Scripts for both unsound rules and the model's defects | `go test ./internal/ledger -run TestScripts` | pass |
| Random schedules without consensus: 0-2 liars forge and reorder any message; soundness is checked after every block | `go test ./internal/ledger -run TestRandomSchedules -schedules 6000` | 0 of 6,000 failed |
| Simulator: production replicas, 0-2 dishonest ledgers, 15 kinds of lie, faults | `go test ./internal/sim -run TestDishonestSeeds -dishonest-seeds 4000` | 0 of 4,000 failed. An earlier run of 1,500 had 2,191 commits of evidence, 2,500 disputes and 1,240 relays. |
| Planted bugs in the ledger's rules | `TESSERA_PLANTED_BUGS=1 go test ./internal/ledger -run TestPlantedBugs` | 31 of 31 caught |
| Planted bugs in endorsement and evidence verification | `TESSERA_PLANTED_BUGS=1 go test ./internal/sim -run TestDishonestPlantedBugs` | 8 of 8 caught |

The random schedules found one real bug, in an optimization, while every script passed ([ledger-speed.md](ledger-speed.md)).

A dishonest ledger is the production replica with a wrapped executor and host, and it gets its lies in ordinary requests, so the simulator
and real processes share the code. We rejected running two copies of a ledger under the same keys, which yields forks and no other lie. Our
fork shows its victim one divergent header and then goes silent; it does not maintain two growing chains. The simulator's auditor is a
model that watches the wire, not the auditor process.

## Independent review of a change to the healed phase

One simulator run failed 6 of 603 seeds on liveness, and commit c27c22b changed the test instead of the system. A reviewer who wrote
neither ran seeds 1 to 800 at its parent commit, under three rules for making a ledger's lying replica honest when the faults end.

| Rule | Liars made honest | Seeds failed |
|---|---|---|
| Old: the one replica drawn as `unreliable` has ever lost data | 16 | 6 (145, 226, 279, 581, 731, 744) |
| New: any other replica has lost data and is stopped, recovering or has an archive gap | 13 | 0 |
| Minimal: as the new rule, without the archive gap | 10 | 0 |

**The old test was wrong.** Disk faults could select any replica, but the rule examined one. In each failure, one replica was recovering
and the liar was silent. A recovering replica must not sign until a block with its nonce commits, so two voters remained and the ledger
had to halt. No seed violated safety.

**The new test is as strict, and is accepted.** Its seeds, workload, timeouts and assertions are unchanged, and safety is still checked
while both faults overlap. It leaves 12 liars active that the old rule stopped without need. It stops 9 that the old rule left: 8 beside a
recovering replica, and 1 beside an archive gap. The last is more than these runs need, but hides nothing: the minimal rule passes too.

## What a dishonest ledger can make another one store

- **Archive.** An unconfirmed receipt protects its block, and all later ones, from pruning. The starting design had no bound, so one
  invented receipt would have disabled retention. Protection now ends at twice the retention size plus 4 GiB. Past that, the ledger can no
  longer prove that receipt's `Export` to its issuer.
- **Tables.** We first wrote that growth ends once the liar is declared faulty. That holds only for receipts: its statements are still
  parked, and its exports still leave refusals (`TestFaultyLedgerAddsParkedStepsButNoReceipts`). These records and their timers
  stay until times that the liar chooses, so all of them spill to disk. There is no quota, because pausing a channel lets a
  liar stop an honest ledger's confirmations (planted bug `channel_pauses_at_parked_step_quota`). Spilling the timer records alone
  would have left their heap of keys in Go memory, one key per due time, so the heap is now a table too. A flood of 3,000 orders
  held 666,580 bytes in memory before, and stays under 32 KiB with the limits of `TestMessageFloodUsesBoundedMemory`.
