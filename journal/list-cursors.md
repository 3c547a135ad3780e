# Lists in parts, with a cursor that any gateway can resume

**Problem.** The first page of a list computed all of it, and its cursor named that gateway's copy. For an owner of 2 million receipts the page took 6.5 to 8.2 s and 1.5 GiB,
and a second gateway answered `cursor_expired`.

| Option | Result |
|---|---|
| Keep the lists in the shared order store | The first page still reads everything. |
| A cursor of ledger and table slot | The cheapest for replicas. But a receipt that moves between ledgers is missed or listed twice, and the order by ID is lost. |
| An ordered index by owner at each replica | Each transfer would pay for it, on the path that limits the ledger. |
| A window of IDs (chosen) | A receipt keeps its ID when it moves, so the existing listing, with its correction by events, works unchanged on each window. |

The first three were rejected by reasoning. A replica compares a record's key with the window before it decodes it. Each part therefore reads all keys of the owner, so a whole list costs
time that is quadratic in its length. With 10 ns per key and parts of 32,768, that adds about a quarter at 2 million receipts, and would triple the cost at 20 million (computed).

A listing first tries all IDs, so a short list is one listing as before. The window shrinks when honest replicas report too many receipts, and the next one follows the density.
In the first version the attempt read 65,536 receipts before it gave up, and the first page took 0.22 to 0.25 s. Now it counts the IDs in 1/1,024 of the space once a ledger has 4,096.

One owner of 2 million receipts, 4 ledgers, on a machine with a load average of 50 on 32 cores; one run each:

| | Release 877c948 | Now |
|---|---|---|
| First page of 100, three requests | 7.4; 8.2; 7.7 s | 0.11; 0.06; 0.07 s |
| The gateway's peak memory after them | 2,866 MiB | 95 MiB |
| First page of 10,000 | 6.5 s | 0.35 s |
| First page of the exposure | 6.5 s | 0.28 s |
| `holdings`: first line; whole list; peak memory | 4.5 s; 6.6 s; 1,740 MiB | 0.12 s; 11.7 s; 197 MiB. With the next part read during the output, under less load: 0.11 to 0.28 s; 6.8 to 7.3 s; 219 MiB |
| All 200 pages from two gateways in turn | fails | 87 s, each receipt once; peaks of 664 and 574 MiB |
| Totals | with the first page | 7.8 s; 1,454 MiB, because parts for totals get 1/16 of the machine's memory |

Gateways that take turns each read every part, which is why the walk is slow. A later run on the busy machine had a first page of 0.17 s, and the whole of `holdings` took 13.0 s in 222 MiB.

**What it costs.** Totals need every receipt, and replicas at different heights cannot be made to agree on a sum. So a long list has totals only on request, and cannot list suspect receipts first.
A list of several parts, or from several gateways, is no longer one moment: a merge between two pages can be counted twice or not at all. `ListHoldings`, `exposure` and `reconcile` remain one listing.

A receipt that turns suspect between two gateways' pages would move to a page that has passed. The cursor therefore has a hash of the suspect receipts, and expires if that changes.

**Later.** The [independent check](independent-check-deployments.md) added `suspect_first` for long lists, and takes all totals from one listing.

## A merge between two parts

No list of parts can be exact from what replicas keep. Let part 1 show A, and let A and B merge into C before the part with B's ID is read. Listing C counts A twice, and
omitting C loses B. So the list needs B as it was. But B's record is a tombstone, the merge's event has only B's ID and version, and the event that created B can be
years old and pruned. Part 1 could not have kept B either, because it must not read the whole list.

| Option | Result |
|---|---|
| Replicas keep old versions while a cursor is open | State for each reader at each replica, and a write for each transfer. A restart loses it. |
| Look B up in the archive | It needs a history query for each consumed input, and one of the options below after pruning. |
| Later pages retract earlier rows | Exact, but only for a client that applies the retractions. |
| Fail with `cursor_expired` | An owner who splits a receipt every minute could never finish a long list. |
| The cursor has the ledgers' heights, and the events since then set `inexact` (chosen) | A list without that mark is exact. The CLI's own check of the feed is gone. |

All but the last were rejected by reasoning. Events that cannot be read also set the mark. So does a purchase, because the owner's feed lacks the split of a buyer who sells the
outputs back. `tools/promisecheck` now requires an exact list unless it has the mark; before, it exempted every long list and every restart.

## A ledger that prolongs a list

A window used to shrink until it fitted, even if it was then empty. Its end is now bisected until the window has both at most a part's receipts and over 1/2,048 of them. If the two
bounds come within 2^24 IDs, the ledger that claimed the most is unavailable: an honest one would need thousands of IDs there, at 2^40 hashes each. That takes at most 45 listings.
A participant who crowds a wider window only causes a bisection. An honest ledger is blamed if a whole part's receipts leave during the search; the page then names it, or can be repeated.

A ledger that really lists invented receipts looks like a large one, as it does in one listing. The cursor counts the parts, which ends such a list after 65,536 of them.

`TestLaterPageFailsInsteadOfOmittingReceipts` first required the second page to fail, and accepted any later page once `suspect_first` had two passes. It again requires the second page,
except for a receipt that turns suspect behind the cursor, which only the second pass can see.
