# Removing work from execution

## Problem

At saturation a transfer cost 56 µs of execution, 20 of decoding, 14 of hashing and 14 of commit on four replicas. The aims were to halve
that sum, to make merges and baskets linear, and to log fewer bytes.

**All three were missed.** Execution fell by 5 to 13%, decoding by about 2%, and logged bytes by under 1%. The one large gain is in replicated state, which
every checkpoint writes: 134 bytes less per transfer on one replica of each ledger.

## Profile

A devnet of 10 ledgers at 8,000/s on 8 cores spent 13% of its CPU time in execution, about 5% in decoding and 4% in hashing. In the
benchmark, package `table` is a third of execution and decoding together. No file exceeds 7%, and no line 3.2%. The
[floor](roofline.md#under-require_confirmed) is 24 µs of execution.

## Method

`go test ./internal/replica/ledger -run '^$' -bench Workload/standard -benchtime 60x -receipts 700000`, with all variants pinned to one
core at the same time. Other work kept the machine at a load of 3 to 50, and one binary's time ranged from 8.7 to 17.7 µs, so only figures
of one run compare. Unchanged code differed by up to 4% within a run. Times are µs per transfer on one replica of each of 40 ledgers.

## Each change by itself

| Change | Execution | Busiest ledger | Kept |
|---|---|---|---|
| A table write is assembled once, for the digest and the slot | 12.45 to 12.41 | 2.64 to 2.60 | yes |
| Decisions grouped by deadline, one record per block | 13.90 to 13.89 | 2.87 to 2.83 | in batches of fixed size |
| Both, and a new group reuses a deleted group's index | 9.84 to 9.52 | 2.03 to 1.93 | without the reuse |
| An `OUTGOING` record is in its open export, and has no tail | 9.52 to 9.58 | 1.93 to 1.91 | yes |
| `label.Set` as a struct, and batches of fixed size (together) | 11.43 to 10.72 | 2.24 to 2.15 | yes |
| Prefetching 16 inputs at a time, not 64 | 10.72 to 10.77 | 2.15 to 2.13 | no |
| An index load limit of 45% | 10.72 to 10.59 | 2.15 to 2.07 | no: memory |
| No prefetching of small tables; no deletion of an absent tombstone | 14.76 to 14.45 | 3.04 to 2.99 | yes |
| Faster validation of kinds and of short messages | decoding 5.40 to 5.47 | | no |
| An order settles at once if its block has all its `ConfirmExport`s | 16.53 to 16.16 | 3.33 to 3.15 | yes |
| That, and a basket's items hashed once (together; per basket of 10) | 96.5 to 92.1 | 20.8 to 19.7 | yes |

Execution now also lists a block's owner keys. Decoding all requests and events again for them took 0.7% of the devnet's CPU time, outside
this benchmark. What remains of that work is inside it.

| All changes, three runs | Before | After |
|---|---|---|
| Orders live 3 s, with the index reuse: execution | 17.67, 13.48, 8.66 | 16.09, 12.54, 8.02 |
| Busiest ledger | 3.66, 2.78, 1.75 | 3.29, 2.56, 1.64 |
| Decoding | 5.80, 4.49, 2.97 | 5.64, 4.44, 2.90 |
| Orders live 30 s, at 30,000/s, final code: execution | 10.85, 9.70, 11.05 | 9.67, 9.26, 9.56 |
| Busiest ledger | 1.98, 1.77, 2.06 | 1.74, 1.69, 1.77 |
| Size of all tables, MB | 331 | 211 |

No run on a whole network isolates these changes.

### Grouped decisions

A decision and its timer took 77 to 84 bytes, at the source and again at the destination. Now a decision is 32 bytes in a batch of
16, in the group of its deadline's second. The group's hash index is local, and is built at its first use after a start or a rollback. A
destination cannot drop a decision until the source's channel clock has passed the deadline. So deleting a group gives such
decisions individual records, and a silent source retains only its own.

Batches of variable size left unused bytes in their slots, which checkpoints write. With index reuse, one order per second with a deadline
an hour ahead would have retained 3,600 large indexes.

## Shorter statements

An `Export` now has only the signatures of its own states' owners, which makes a swap's signatures linear. That needs no new
form. [Two patches](../experiments/shorter-statements) measure what new forms would save:

| Bytes of requests, messages and events | Today | With the new form |
|---|---|---|
| A transfer of the standard mix, with no signature for a destination that waits | 1,061 | 997 |
| A merge of 10 with its transfers and split, with a Merkle tree over its inputs | 45,004 | 34,436 |
| Of 20 | 116,627 | 75,403 |
| Of 40 | 310,533 | 172,801 |

Each would save 5 to 6% of the standard mix's bytes. The signature does not compress, so it is also about a tenth of the archive.
The merge would still not be linear, because each issuer gets the whole `Settle` and the whole split.

**We built neither, because `b3ceb6e` could not verify their evidence.** In the old message kind, an unsigned `Export` is evidence against its honest
author. In a new kind, `double_export` evidence is unreadable for every ledger, auditor and client of that release. Negotiation
does not close this: a liar can certify the new form anyway, and accuse itself with evidence that only upgraded ledgers accept. These forms need a
network-wide minimum version that the authority signs, after which that release's clients and auditors are no longer supported.

Two designs that need no new statement are unsound, by reasoning alone:

- **A merge's issuers get a `SettleNotice` and the output.** Each can check only its own share. A dishonest destination could register
  a different output with each, and so create confirmed receipts that no owner signed.
- **The issuer registers the output at the `Export`, and undoes that at a `Return`.** This saves the prepared `Settle` and its notice. But a
  destination could then return the input and spend the output, and no certified `Settle` would prove it.

Baskets with several sources remain quadratic, because a `Return` needs the complete order. The ratio of a basket's receipt to a transfer was not measured
again; these changes are too small to move it from 0.52 to a third. [merges-and-baskets.md](merges-and-baskets.md) continues with both.

## Wrong guesses

- **Time is proportional to table writes.** Removing the tail's two writes, of 23, gained nothing measurable. Grouping removed four more, and its index
  costs nearly as much as they did.
- **The profile of a real network has a few unprefetched lookups.** Its 773 samples in `findSlot` came from over 30 callers, the largest with 63.
- **Profile-guided optimization matters for such a flat profile.** It gave 4% (13.78 to 13.27), and was not adopted.
