# Verifying old IDs during an outage

## Problem

An ID from before rules version 4 is 16 bytes of a hash, so it names no [home](receipt-homes.md). The first design left three wrong answers in an upgraded network:

- Any outage marked a participant's old ID `UNVERIFIED`.
- A liar passed as the issuer of the old IDs that end in its number, while the real holder was down.
- While all ledgers answered, nothing compared a confirmed record with its issuer's registry.

## What is inherent

Take two networks in which ledger A is down, and L shows X as its own confirmed issuance. In the first, that is true. In the second, A has issued X and still holds it, and L has only learned the ID.
If X has never left A, every other ledger has the same state in both, so a client gets the same answers. It must either pass the forgery or mark the real receipt, unless it has one of these:

- the preimage of X, which binds it to an issuer;
- something that A has said before its outage.

So a ledger that goes down before it has said anything blocks verification, in any design. Removing only the second wrong answer would have marked every receipt of an upgraded network during any outage, the new ones too, because a new ID looks like an old one.

## Options

| Option | Verdict |
|---|---|
| The preimage, for participants too | The issuer is inside the request's hash, so a proof opens the whole import. Anyone who has seen an inner hash can repeat it. A split's preimage names no issuer, and archives can be pruned. Auditors keep this check. |
| The buyer names the issuer | Sound, but `show ID` alone would stay wrong. |
| A directory ledger for each ID | Its outage blocks unrelated receipts, and it can lie. |
| Each ledger's filter at all ledgers, by channel | 80 MB per replica at 20 million IDs. The word of the ledger that stores it would need trust, and one liar could mark everything. |
| Certified events, moved by the auditors | It needs two kinds of request, an event and a running auditor. |
| Each replica signs its own list, and three ledgers mirror it | Chosen. Any superset of the live IDs is correct, so the replicas need not agree, and no block carries a list. Two signatures include an honest one, so a mirror needs no trust. |

Only the last was built. A new network runs none of it.

## What failed

- **The first condition for a complete list was too weak.** `TestHandoverInRandomSchedules` takes the earliest list that a replica could sign, and compares it with every later state. In 2 of 200 seeds it lacked the input of an open order,
  for which rules version 2 keeps only a prepared `Settle`. The list now waits for those. 4,000 seeds pass.
- **A resumed scan is not sound.** A receipt that returns to its issuer moves from the registry to the table of records, and can evade both scans. So the scan is one step between two blocks.
- **A ledger without a block at the upgrade never announced its rules,** so the others would have waited forever. It now answers an `Announcement`.
- While generalizing the registry check, we found that the search of all ledgers asked ledger 0 instead of the ID's home, also in a new network. Every test had used issuer 0.

## Cost

Release `877c948` wrote 3 million receipts on 3 ledgers. The host had a load of 60 on 32 cores.

| IDs of the issuer | Scan, in which it executes no block | List | Written, after the network was ready |
|---|---|---|---|
| 505,336 | 71 to 95 ms | 2.8 MB | 2 s |
| 789,829 | 112 to 137 ms | 4.8 MB | 3 s |
| 1,693,087 | 339 to 405 ms (three replicas) | 10.2 MB | 4.4 s |

All copies were stored after 10 s. At that rate, an issuer of 5 of the 20 million receipts pauses once for 1 s, which can change its leader. That size was not run.
A search gains one read at each ledger, and two queries with a page of under 2 KB for each ledger that is down.

## What remains

**An old ID that ends in the number of the ledger that is down.** That ledger creates such IDs all the time, so no list of its own can cover them. The claimant's list does not help, because a liar can sign one later.
The other way is for each ledger to sign which of the others' old IDs with its number it does not have. But an owner knows the IDs of a split before submitting it, so a colluder could have them disclaimed in advance.
A safe `UNVERIFIED` for one ID in 256 is better than that.

**An ID that the real issuer's registry lacks.** A list omits the IDs that were spent before it, since an issuer has no tombstone of a split's output that never came to it. The false record then names the liar as its issuer,
and no live receipt has that ID. The same holds briefly for an unregistered output, and for a digest that awaits its conversion after the upgrade: 2 to 4 s above, and until the state reports have ended after an older release.
Failing the registry's reads meanwhile would mark every receipt, for good if one digest is never located.
The [independent check](independent-check-old-ids.md) has since closed this for converting registries and for sold outputs.
