# The cost of baskets and merges

## Problem

A receipt in a basket should cost at most a third of a single transfer, and merges should be linear in their inputs. [Two](confirmed-path.md#merges)
[attempts](ledger-work.md#shorter-statements) stopped at new statement forms, which `b3ceb6e` cannot verify as evidence. This one changes no message.

**Both aims are missed.** A receipt in a basket of 500 now costs 0.36 to 0.38 of a transfer, and one in a basket of 10 still about half. A merge's bytes are unchanged, and quadratic.

## Baskets on a devnet

`measure -ledgers 4 -receipts 200000 -seconds 15 -basket-size N -rate R steady`, with N x R = 6,000. Both versions ran at the same time on 8 cores,
where other work kept the load at 47 to 139. No run reached its rate, and the figures include the compaction of the set-up's blocks. They are µs of CPU per receipt, for replicas, auditors and generator.

| Receipts per order | Before | After | Ratio before | Ratio after |
|---|---|---|---|---|
| 1 | 372, 241, 276 | 373, 251, 276 | | |
| 10 | 178, 167, 133 | 170, 152, 134 | 0.48, 0.69, 0.48 | 0.46, 0.60, 0.48 |
| 100 | 126, 119, 125 | 119, 126, 120 | 0.34, 0.50, 0.45 | 0.32, 0.50, 0.43 |
| 500 | 101, 114, 121 | 82, 96, 98 | 0.27, 0.47, 0.44 | 0.22, 0.38, 0.36 |

The first run's single transfers reached only 1,900/s, so its ratios are too favorable. Only the gain at 500 exceeds the noise.

A profile of baskets of 100, at 8,000 receipts per second and before the changes, divides 157 µs as follows:

| Work | µs per receipt |
|---|---|
| Log sync, scheduler, sockets, consensus and gRPC, mostly per block | 53 |
| Compaction and index, including the set-up's blocks | 29 |
| Execution and commit | 25 |
| Auditors and their queries | 13 |
| Checkpoints | 11 |
| Decoding and hashing | 9 |
| Generator and SDK | 9 |
| Other | 8 |

Nothing in it is superlinear, and baskets already had the short forms. Execution and decoding are a fifth. With neither, a receipt in a basket
of 10 would still exceed a third. A basket shares its signature, call and decisions, but each receipt still has a request item, a state in two `Export`s, an event, a record and
a tombstone, and four replicas of each ledger log, compact and checkpoint them: 660 bytes in a basket of 10 and 530 in one of 500, against 860 for a single transfer.

## Changes

- **Large baskets are pending.** The record's limit of 128 KiB sent baskets of over roughly 400 receipts through the ordinary waiting order, which
  decodes and hashes the `Export` again on the serial thread. The limit is now 512 KiB.
- **One order's digests share vector lanes:** states, items, transit digests and outputs.
- **An issuer hashes and prefetches only its own transit digests and outputs** of a `Settle`, and of its own `Export`. It must still hash every input state, for the order ID.
- **A basket's observations come from its plan.** Each commit had decoded the `Export` again, for 1 µs per receipt in the profile above.

They were timed together. The first applies only to the row for 500, and the fourth is outside this benchmark. Times are µs of execution and decoding on one replica of each of 40 ledgers, per
receipt or per cycle (`go test ./internal/replica/ledger -run '^$' -bench Workload/NAME`, 25 to 80 rounds, 150,000 to 700,000 receipts):

| Benchmark | Before | After |
|---|---|---|
| `transfers` | 13.6, 9.2, 9.1 | 13.6, 9.2, 9.3 |
| `baskets_of_10` | 13.6, 9.9, 11.0 | 13.6, 8.6, 11.5 |
| `baskets_of_100` | 11.4, 9.9, 10.4 | 11.0, 8.5, 9.9 |
| `baskets_of_500` | 11.6, 9.8, 12.2 | 9.5, 8.8, 8.7 |
| `cycles_of_10` | 876, 833, 975 | 855, 764, 864 |
| `cycles_of_16` | 1,589, 1,405, 1,536 | 1,401, 1,280, 1,187 |

Decoding a single transfer was 0.1 µs slower in every run. A profile put most of that in unchanged functions; we did not find the cause.

## A merge cycle's bytes

`cycles_of_N` has the standard workload's shape: N inputs at their N issuers, three transfers, and a split at the controller. The earlier figure of
45 KB came from a benchmark whose inputs share ledgers. The changes above do not affect these sizes, which are before compression.

| Bytes | 2 inputs | 5 | 10 | 16 |
|---|---|---|---|---|
| Requests, to the sources | 1,484 | 4,212 | 12,200 | 27,038 |
| The merge's `Export`s, to the destination | 551 | 2,505 | 8,955 | 22,001 |
| The merge's `Settle`s, to the issuers | 410 | 2,169 | 8,309 | 21,019 |
| The transfers' `Export`s | 1,686 | 3,609 | 7,602 | 13,629 |
| The split's `Export`s, to the issuers | 459 | 1,798 | 5,777 | 13,493 |
| The split's `Settle`s, to the issuers | 337 | 1,488 | 5,146 | 12,470 |
| Confirmations and notices | 754 | 1,761 | 3,491 | 5,617 |
| Events and other | 1,408 | 2,123 | 3,319 | 4,762 |
| Total | 7,089 | 19,665 | 54,799 | 120,029 |
| Messages | 33 | 74 | 144 | 231 |

The number of messages is linear. No ledger gets a statement twice: a source that is also the issuer gets no `Export`, and its `Settle` serves both
roles. Each request and statement has the whole item, because its receiver derives the order ID from that item's hash. So no existing form can be shorter.

## Not kept

- **A `SettleNotice` for an order within one ledger** would replace the split's `Settle`s, for 9% of the cycle's bytes. It was not built. Such an order settles without
  waiting, so its ledger cannot know that the issuer has prepared the `Settle`. If a relay of the `Export` arrives first, the issuer
  applies it step by step and ignores the notice, and the outputs are never registered. It needs new rules for relays, parked steps and retirement.
- **A source's confirmation before its `Export`** ([patch](../experiments/confirm-first)) saves one evaluation of the merge. One run gave 724 µs of execution against 744, which is within the noise.

Baskets with several sources still send the whole order to each source, and matching a swap's signatures to its inputs compares every pair.

## Wrong guesses

- **Issuers handle other issuers' items of a basket.** They get only their own, with a Merkle proof.
- **Hashing dominates a basket.** It was about an eighth of execution and decoding, and 5% of the network's CPU time.
- **Baskets of 500 cause page faults.** They took a quarter of one 8-second profile, but in dozens of unrelated callers, and 1% in the profile of baskets of 100. The likely cause is memory that the virtual machine had not yet used.

Rules version 4 has the new statement forms, and a merge's bytes are [now linear](merged-receipts.md).
