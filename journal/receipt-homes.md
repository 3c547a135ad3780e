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

In an upgraded network, L can be the apparent home of one old ID in 256. [Old IDs](old-ids.md) have their own design.

## Why ten ledgers are enough for the taint of orders and reads

Evidence verifies by itself, so one answer that has it is enough, and no answer can add a false taint. A ledger that commits evidence sends it to all others, and replicas push it to their clients.
So evidence at an honest ledger W reaches a client if W reaches one honest ledger that the client listens to: one of the label, or one of ten that it has drawn at random. If a third of all ledgers
lie, all ten do for one client in 59,000. With up to ten ledgers the panel is the whole network.

What is lost: evidence at a ledger that the client could reach, but that is cut off from all those others. Seeing it takes a connection to every ledger, which only [`show` pays](#evidence-at-any-ledger).

The mark now needs recent reports only from the label. Those ledgers are the first to have evidence about this receipt, since its issuers see every move. Without any ledger but the controller the call still fails.

## Evidence at any ledger

A buyer needs the evidence of every honest ledger that it can reach. So `AddTaint`, and with it `show` and `FindReceipts`, waits for the reports of all ledgers. Orders, reads and lists keep the panel, and the load generator never calls it.

Asking one replica per ledger, and more only on silence, would cost a quarter. It is not sound: that replica can be the liar, who answers at once that there is no evidence. Two can be the liar and one that lags.
Three would save a quarter for a second kind of connection, so the ordinary sessions do it.

`tessera show` on 8 reserved cores, alternating, seven runs each, beside a devnet on a host with a load of 60 to 120:

| Ledgers | Panel only, s | All ledgers, s | The client's CPU time, s |
|---|---|---|---|
| 40 | 0.06 to 0.09 | 0.13 to 0.17 | 0.15 and 0.42 |
| 40, one killed | 0.08 to 0.11 | 0.15 to 0.30 | |
| 40, one paused | 0.08 to 0.40 | 0.44 to 0.53 | |
| 120 | 0.06 to 0.10 | 0.31 to 0.47 | 0.17 and 1.17 |

200 real ledgers did not fit in the memory. With 800 scripted replicas in the client's process, over TLS, the first search took 0.18 to 0.41 s and showed the evidence of a ledger outside the panel.
A later one took 1 to 2 ms, or 21 to 33 ms if it had to renew all reports.

100 commands at once on those 8 cores took 8.0 and 8.6 s instead of 4.2 and 4.3 s at 40 ledgers. 99 of them then named a live ledger as unavailable, against 26 and 31 before. So a saturated client still misses evidence, but says whom it missed.

That run showed a second gap, also below ten ledgers. A new client needs four round trips for a first report, so the 0.3 s skipped every ledger that is 75 ms further away than the nearest.
`AddTaint` now waits for a ledger while its connections receive bytes, up to 1.5 s. A silent one still costs 0.3 s. The table and that run precede this change.

## Polls

| Before, every 2 s | Now |
|---|---|
| The keys query to four replicas of every ledger | It joins a batch that is sent anyway. A ledger is polled if a read needs its report, or a call has been open for 1 s. An idle client polls one ledger in turn. |
| The status query to four replicas of every ledger that an order has used | An order starts it if the last one is 2 s old, and waits for it if that is 5 s old. |

A panel's ledger that misses 0.3 s is skipped, and named, until it reports again. A command therefore waits for a paused ledger at most once, and except for `show` only if it is among the ten.
