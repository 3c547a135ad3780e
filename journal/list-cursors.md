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
