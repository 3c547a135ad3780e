# Independent check of old IDs, the auditors' feeds and the archive

It covers [the ID lists](old-ids.md), the evidence that `show` collects, [the feeds that skip](auditor-feeds.md), [the writers in table names](bucket-forks.md), deferred compaction and the batched merge of the index.

| Promise | Result |
|---|---|
| A forgery does not pass for the real receipt | Broken in two ways, which are fixed. Two narrow cases remain. |
| A confirmed receipt whose label's ledgers answer passes | Broken for a client that is short of CPU time. Fixed. |
| `show` has the evidence of any reachable honest ledger within 2 s | Broken for a ledger that sent nothing for 0.3 s. Fixed. |
| The auditors check every block that two honest replicas have | Broken in two ways. Fixed. |
| History survives crashes, restores and eviction, and the disk does not fill | No fault found. |

## Forged old IDs

`experiments/forged-old-ids` upgrades five ledgers that release `877c948` wrote. One then runs a build that issues any ID, and a participant calls `show`.

| The liar has issued the ID of | All answer | Holder down | Holder and issuer down |
|---|---|---|---|
| An issuance | Error | Error | `UNVERIFIED` |
| A split's output | Error | `UNVERIFIED` | `UNVERIFIED` |
| A spent receipt | Error | Error | Passes |
| A fast split's output that is not registered | | **Passed**, now `UNVERIFIED` | |

The last is a live receipt, which a fast destination can have sold. It needs no old ID, because the liar only has to claim that a new one is old. An issuer that still converts its registry had the same gap, which scripted replicas showed.

| Option | Verdict |
|---|---|
| The claimant's list must have the ID | A liar can sign a list later, and a colluding seller knows the ID in advance. |
| Mark each ID that ends in another ledger's number, during any outage | That is 78% of the old IDs at 200 ledgers. |
| **Each registry reports its gaps** | Chosen. It costs one query per ledger, and only during an outage. |

A sale at a ledger with `require_confirmed` needs a reservation, so the issuer knows whether one is open. At a fast destination it cannot know. The outage of such a ledger therefore marks the old IDs that end in the number of an issuer with metal
elsewhere. A lying ledger can claim gaps, but could already mark any ID by registering it.

What still passes is in the [upgrade guide](../docs/upgrading.md#known-issues-of-old-data): an ID that is spent or was never sold, and a sale at a ledger whose change of policy was lost with it.

## A busy client

Each run started 100 `show` commands at once. They shared four cores with 24 ledgers, and took 7 to 11 s. No ledger was down.

| Version | Falsely `UNVERIFIED` | Named a ledger without that mark |
|---|---|---|
| Before | 16; 15 | 70; 58 |
| A grace period of 1.5 s after the last report | 25; 23 | 42; 61 |
| Also, each completed handshake restarts the age of the first polls | 0; 0 | 28; 46 |
| **That, but the reports precede the search, without a grace period** | 0; 0; 0 | 1; 0; 0 |

Our first guess was that the grace period was too short. But the client took its own late handshakes for an outage of the home, and then searched all ledgers with the short period.
A named ledger's evidence is missed, so the second column matters too. It cannot be zero under every load, and `show` then says so.

The price is that a new client waits 1.5 s for a paused ledger instead of 0.3 s. `show` took 1.8 s with one, and 0.34 s without. A ledger that refuses connections costs nothing, and a long-lived client waits once.
`TestSearchDoesNotAwaitASilentLedger` required the short wait. It is now `TestOnlyTheFirstSearchAwaitsASilentLedger`.

## Skipped blocks

Both faults were found by reading, and shown with modeled replicas.

- **A backfill asked only adjacent replicas.** If 0 and 2 lacked a block, or one lacked it and the other lied, it dropped that block and all older ones as pruned, although 1 and 3 had them. It now tries all six pairs.
- **The set of audited heights fills its oldest gap past 1,024 ranges.** Each skip during a stalled backfill added a gap, so unread blocks came to count as audited. A feed now waits after 256 skips.

On real processes, one auditor was paused for 26 s at 8,700 transfers/s, and replicas were killed during and after the pause. It ended with the same 2,331,277 observations as the other.
Paused auditors also marked a double spend after both buyers had restarted. That test is not committed, because it passed without the backfill too.

## The archive

Three ledgers ran 90 to 110 s at 6,700 to 8,900 transfers/s. Each run took a backup, killed single replicas and a whole ledger, restored the backup and wiped another replica. Afterwards each replica was asked for the histories of 250 receipts.

| Run | Largest log of the busiest ledger, MiB | Histories of the four replicas |
|---|---|---|
| Bucket, retention of 16 MiB | | Equal, also after all were killed again |
| Compaction always deferred, no retention | 215 | Equal |
| Always deferred, bucket, retention of 128 MiB | 117 | Equal |

An unmodified build did not defer on this host, so the last two runs used one that always counts as saturated. A full disk, and a cluster's rate, were not tried.
