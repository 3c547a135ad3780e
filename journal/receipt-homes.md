# Finding a receipt and its taint without asking every ledger

## Problem

A search read an ID at all ledgers, and a client polled four replicas of every ledger twice in 2 s. One missing answer marked every receipt `UNVERIFIED`, so
with 200 ledgers nobody could pay. A paused ledger added 1.5 s to each command.

Dropping the mark is not enough. Let the real receipt rest at its issuer A, which is down, and let L show a confirmed record with that ID and itself as the issuer.
All ledgers of that label answer, and nobody else has seen the ID. Only something that ties the ID to A can tell this from a receipt that L has really issued.

## Options

| Option | Verdict |
|---|---|
| The ID's preimage, from an archive | It contains the request's ID, which opens a whole import or basket, so participants cannot have it. The ledger that created a split's output can be the one that is down, or have pruned it. It does not say where to look. |
| A directory ledger for each ID, by hash | A further message and record for each issuance, split and merge, and an outage of that ledger stops unrelated receipts. |
| Ask the busiest ledgers first | Cheaper on average, but the first answer can be L's. |
| 8 bits of the ID name an issuer, and 24 more mark it as new | Old IDs could be told from new ones, but two IDs would collide after 2^48 hashes. |
| 8 bits name an issuer, and the network's ID says that it has no old IDs | Chosen. A collision takes 2^60 hashes instead of 2^64, and the issuer then registers only the first. |

Only the last was built.

## Why a verified record is the real receipt

Let H be the home of the ID. In a network without old IDs, H is an issuer of the real receipt, and so is in its label for good. A record is verified if three replicas of H
show its exact state as the registry's entry, or as H's own confirmed record.

- If H is honest, it registers one unspent state per ID, which descends from its issuance through signed orders. So a stale copy, a second copy, a changed owner and another issuer's
  forgery all fail, whichever ledgers are down. The read is linearizable, so a lagging replica and a liar cannot revive an old entry.
- If H is dishonest, the real receipt's own label is, and no search could make it safe. The search of all ledgers did show such an issuer's second copy as a duplicate.
  `FindReceipts` keeps that for the ten ledgers of its panel; beyond them it is left to the auditors, as it already was for a copy that had been split.

Anything else falls back to the search of all ledgers, whose rules are unchanged. Its result is marked unless all have answered or H has registered it.

In an upgraded network, L can be the apparent home of one old ID in 256. So the search still asks all ledgers there, and trusts the home only in place of those that are down.
That leaves a hole for those IDs during an outage of the real holder. Without it, no receipt of such a network would pass during any outage. An old ID that names none of its issuers passes only with the preimage of its issuance, so for an auditor or that issuer's operator.
The preimage of an old split or merge proves nothing, because its order names no issuers.

## Why ten ledgers are enough for the taint

Evidence verifies by itself, so one answer that has it is enough, and no answer can add a false taint. A ledger that commits evidence sends it to all others, and replicas push it to their clients.
So evidence at an honest ledger W reaches a client if W reaches one honest ledger that the client listens to: one of the label, or one of ten that it has drawn at random. If a third of all ledgers
lie, all ten do for one client in 59,000. With up to ten ledgers the panel is the whole network.

What is lost: evidence at a ledger that the client could reach, but that is cut off from all those others. Seeing it takes a connection to every ledger, which is the cost to remove.

The mark now needs recent reports only from the label. Those ledgers are the first to have evidence about this receipt, since its issuers see every move. Without any ledger but the controller the call still fails.

## Polls

| Before, every 2 s | Now |
|---|---|
| The keys query to four replicas of every ledger | It joins a batch that is sent anyway. A ledger is polled if a read needs its report, or a call has been open for 1 s. An idle client polls one ledger in turn. |
| The status query to four replicas of every ledger that an order has used | An order starts it if the last one is 2 s old, and waits for it if that is 5 s old. |

A panel's ledger that misses 0.3 s is skipped, and named, until it reports again. A command therefore waits for a paused ledger at most once, and only if it is among the ten.
