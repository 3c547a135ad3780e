# Execution under rules version 4: cost, and the first review

## Problem

Version 4 has one path for every default order, where release `877c948` had plans and summaries for a single transfer. It also adds a
reservation and a certified `Registered` at the issuer. The question was what that costs on the serial thread, and what can be removed
without a second path.

## Method

`BenchmarkWorkload` has 40 ledgers and a million receipts. It counts the thread's CPU time per transfer, summed over source, issuer and
destination. The machine had 32 cores and a load of 50 to 145, so one binary took from 8 to 13 µs in different minutes. Three binaries ran at
the same time, on three cores that they swapped in each round.

Even then, the cores differed by up to 70%. So the changes are compared by **serial time / preparation time** of the same run. None of
them touches the preparation. That ratio does not compare the release, whose preparation does more.

## Against the release

Serial µs per transfer, in every round. A basket or a cycle counts as one transfer.

| Mix | Release | Version 4 at first | Version 4 after the changes |
|---|---|---|---|
| Single transfers | 11.5, 8.9, 10.8, 12.6, 12.6, 11.8 | 8.7, 9.0, 12.3, 13.6, 13.4, 12.5 | 10.6, 9.9, 11.6, 12.3, 12.6, 12.2 |
| Standard | 16.3, 14.8, 15.6 | 17.1, 15.4, 16.6 | 15.7, 14.7, 16.0 |
| Baskets of 100 | 918, 959, 1,030 | 828, 819, 834 | 732, 789, 733 |
| Cycles of 10 | 789, 898, 710 | 804, 827, 733 | 766, 881, 806 |

A single transfer now costs what it did, within the noise: the medians are 11.6, 12.4 and 11.9 µs. Its parallel preparation fell from 3.0 to
2.4 µs. Its requests, messages and events grew from 864 to 938 bytes, and its index keys from 7.8 to 8.6. Baskets take a fifth less.

## Changes

Mean ratio of each pair of binaries that ran together.

| Change | Rounds | Before | After | Kept |
|---|---|---|---|---|
| The issuer's iterator over a statement's steps was allocated. It is a slice and a group size now. | 3 | 5.37 | 5.03 | Yes |
| Handle `ConfirmExport` and `SettleNotice` from their summaries, without decoding 33 bytes into a large message | 3 | 5.03 | 5.35 | |
| The same, removed from the final code | 6 | 5.22 | 5.20 | No |
| A registry entry shows which versions were exported, so the resolver's cache of them is written only when the entry is deleted | 3 | 5.40 | 5.30 | Yes |
| A group of decisions starts with an index of the previous second's size | 3 | 5.01 | 4.99 | |
| The same, removed from the final code | 6 | 5.23 | 5.20 | No |
| Prefetch the index of registrations with the reserved entry | 3 | 4.99 | 4.89 | Yes |
| All five | 6 | 5.40 | 4.95 | |

All five gain 8%, and the two that were dropped under 1% each. The first two rows share one binary, which was probably a lucky layout: the profile gave
the allocations only 1.5%. So the total is better supported than any one step. The table against the release was measured with all five.

Wrong guess: the profile charged 2.4% to growing the index of decisions. It was the cache miss of the insertion, which only the prefetch removes.

## What remains

The profile is flat. Prefetch instructions take 8%, table lookups 12%, copies 6% and SHA-256 3%. The largest piece of avoidable work is
the destination's held `Export`: it is stored, decoded a second time and deleted, for about 6%. Removing that needs the release's
stored plan, which is a second form of a waiting order. Applying a block's `ConfirmExport`s first would help only if they arrive in the
block of their `Export`, and under load they are a block later. Neither was built.

## What the review found

The rules had passed only a demonstration. Reading them found all of these but the last, which a random schedule found.

| Defect | Fix | Test |
|---|---|---|
| With a false input count, a dishonest destination settled one merge twice, with a different input each time. The second output's entry had the ID of the first, so a buyer who held the first at the issuer could never move it. | A short `Settle` needs the merge's first input. A check of the issuer's own records would have missed the replayed orders of earlier releases. | `merge_with_false_count` |
| A 33-byte notice loaded a reservation of up to 4 MiB, and each partial `Export` wrote it again. | A notice reads the header. Outputs past 128 KiB have their own records. Declining a source's second `Export` was simpler, but a fast order would then have had neither a registration nor a dispute. | `amplification_test.go` |
| An order could name 8 MB of signers. An `Export` that filled a delivery then caused a larger `Decline`, which fitted in none. | At most 4,096 per order | `TestNamedSignersAreBounded` |
| A `Decline` went to a destination outside the manifest, whose outbox nothing acknowledges. | None is sent. | `issuer_declines` |
| A registration with a distant deadline kept a group of decisions in memory until then. | None is kept beyond the horizon. | `registered_outputs` |
| A policy change or a retirement evaluated every waiting order in one block. | One budget's worth; the others have timers. | `TestPolicyChangeLeavesALargeBacklogToItsTimers` |
| A source that was also the destination rejected an earlier release's fast order without an event. | A source's `Decline` counts for a fast order. | `earlier_release_order` |
| A split that does not conserve its backing was refused as `issuer_declined`. | The `Decline` carries `invalid_item`. | `refused_items` |
| A prepared `Settle` of an earlier release stayed after its source's retirement. | It is discarded with its last transit digest. | `TestRetirementInRandomSchedules` |

Still unbounded: each `Sealed`, and after any retirement each applied statement of an earlier release, causes a scan of all reservations.
Their number is limited only by the issuer's receipts.
