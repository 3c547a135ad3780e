# Retirement from the registries

## Problem

At 877c948 `ledger retire` was a second implementation of the registry. It searched every archive for the retired ledger's statements, replayed them,
relayed what was missing, and needed holders' proofs for the rest. Its time followed the history: on three cores and ten ledgers, a dry run took 1.7 s after
100,000 sales and 12.6 s after a million, and the retirement then 14.4 s. With pruning it could undo a `SAVED` sale. [The first design](retirement.md) has the details.

Under rules version 4 an issuer keeps the state of each entry, and open orders end by rule. So the command only drains, seals, lists and reclaims.
Its code and the replicas' queries shrank by about 3,200 lines.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How can one lying replica not hide an entry? | Two equal answers; the union of three, as `holdings` does; two equal answers at a minimum height | The last. Two equal answers alone are not enough: an honest replica that is behind has no stranded entry yet, and agrees with the liar. A union would let the liar invent lines of a dry run. |
| Where does a page end? | After a count of entries; at a slot | At a slot that depends only on the stranded entries. Other entries change in every block, so replicas at different heights would end a counted page differently. |
| When is an issuer done? | After one pass; when a pass reclaims nothing; when a pass lists nothing | When it lists nothing. An issuer that lists entries and skips them is an error after eight passes, and does not stop the others. |
| How many requests at once? | One per issuer, as before; four | Four of 1,024 IDs, at up to 64 issuers. One was not timed. On three cores the run is bound by the CPU. |
| Entries without a state | Warn; refuse | Refuse to seal without `--force`, because a sealed ledger can report no more. |
| A dry run's open orders | Omit; count as refused | Count them, with a second query. Otherwise the estimate for a dead ledger is too low by all that was sent to it. |

## Which metal was not replaced

The `Reclaimed` event has only the issuer's own share. If the merge happened at the retired ledger, no remaining event had the whole backing.

- A field in `Reclaimed` would need a second kind number, since old archives must decode, and every reader that peeks at the kind would have to know both.
- A search of the issuer's archived statements fails after pruning, and most settlements now arrive without states.
- **A `Stranded` event** before it, only for states with several issuers, needs no new field. It also gives the history its last owner and quantity.

It does not cover a merge that an issuer registered from `Recovered`, because that entry has only its own share. The views then list what was replaced, and never claim that this is all.

## The feed

A replay showed sold lots as held, because the event that ends an export is the destination's. The issuers cannot supply it: the sale's statement is not indexed by owner,
and may be pruned. So the client ends the receipts itself. One `retired` event per cursor covers what the reader has seen. One after each later `exported` event keeps a
replay from the start free of state. In the test, the replay had 104 receipts for holdings of 51, and a reader that had followed the ledger until its last sale had 53.

The cursor marks a reported retirement with the greatest height, so the cursors of `ReadFeed`, which have only heights, need no new field.

## Results

All on three cores that other work shared, with every replica on them.

| Sales before the retirement, 10 ledgers | Retirement, s | Dry run, s |
|---|---|---|
| 100,000 | 0.50; 0.85; 0.46 | 0.23; 0.16; 0.12 |
| 1,000,000 | 0.46; 0.74; 0.71 | 0.17; 0.11; 0.14 |

The ratio of the medians is 1.42, and those of the three pairs are 0.92, 0.87 and 1.54. That is noise: the time is a few polls of 100 ms and a few blocks.

| `retire-busiest` | Reclaimed | Dry run, s | Retirement, s | Repetition, s |
|---|---|---|---|---|
| 10 ledgers, 4 million receipts, none added, all pruned | 36,596 | 0.6 | 1.3 | 0.3 |
| 10 ledgers, 500,000 added, all pruned | 523,574 | 1.2 | 5.0 | 0.2 |
| 10 ledgers, 7 million added, all pruned | 7,024,188; 7,024,397 | 7.4; 10.2 | 54.8; 64.6 | 0.4; 0.5 |
| 40 ledgers, 200,000 added | 204,071 | 0.8 | 3.6 | 0.6 |

That is about 6 µs of one core per receipt and replica, if the cores were fully used. Every checked trade ended as its outcome said, and `reconcile` balanced. At full size on 32 cores, commit `73296fe` took [8.4 to 9.3 s](../docs/retirement.md#speed). About a third of those runs' checked trades were never sent, and we did not look at why.

## Wrong guesses

- The standard workload was expected to strand millions at its busiest ledger. It leaves its cold receipts at their issuers, and most of the first row are the check's own trades. The scenario therefore adds `stranded` receipts.
- The number of entries without a state was the difference of two tables' sizes. It gave 38 for 39, since a state can be kept without its digest. It is now counted by a scan.
- The first browser test of the `Stranded` event failed: the history took it for another copy's, since it was held by the issuer and not by the retired ledger.
- A history's merges and splits at the retired ledger came from its `Settle`s. An issuer now gets only the order ID, so they come from the `Export` and the `Registered` event.
- Some checked trades stayed `PENDING` in the large runs. In the run that logged their errors, the client had shed them before sending.

With `Recovered` ignored, the test under load finds 17 half-applied swaps and merges among 3,000 trades.
