# A flood of parked steps

## Problem

A liar exports 300,000 invented receipts to an honest ledger, which parks 600,000 steps at their issuer. Honest transfers had p99 16 s.

Wall time on the busy development machine was useless. So the simulator was patched to charge each replica its thread's CPU time, with
Pebble as the overflow. It ran 12 honest transfers a second for 25 s, once per row.

| Change | Slowest honest transfer |
|---|---|
| None | 6,408 ms |
| At most about 1,024 step checks per block, and fewer disk lookups per resolver scan | 3,177 ms |
| Also backpressure | 555 ms |
| The same, with the `Export`s withheld from the issuer | 444 ms |

## Causes

- **Timers.** All due dispute timers fired in one block. They were 19.8 s of the 31.7 s that the issuer's three running replicas spent, mostly
  in Pebble lookups. The first guess, the resolver's scan, did not show in the top of the profile. A block now does a bounded part,
  and the next follows without pacing.
- **Head-of-line blocking.** The victim settled faster than the issuer parked, so its honest `Export`s to the issuer waited behind the
  `Settle`s. The victim now takes one delivery per block from a channel that is filling another ledger's outbox.

Rejected: a fixed rate per channel, since honest channels of a small network are as fast as the flood; slowing every channel while an
outbox is full, which lets one slow peer slow all; and slowing a ledger for its disputed steps, since a liar can make an honest ledger
author those.

## Two liars

Backpressure first applied to one channel with three quarters of a block, so two liars that flooded one victim evaded it. It now applies to all
channels that offer a full delivery, and they share one delivery per block. One delivery each would let the flood grow with the number of liars.

Two liars exported 150,000 invented receipts each, beside 100 honest transfers a second on 5 ledgers as processes. The runs alternated, on
8 cores with a load average of 20 to 30.

| Backpressure on | p99 of honest transfers, ms |
|---|---|
| One channel | 10,617, 3,834, 4,162 |
| All large channels | 1,835, 1,425, 1,524 |

One liar with 300,000 receipts gave 2,196 ms on that machine (one run, before the change). Not solved: a block holds 2 MiB of deliveries, so
eight or more liars can each stay under a full delivery. Counting queued bytes would cover them, but the leader has not verified those, and one lying
replica could get its honest ledger slowed.

## A double spend inside the flood

The resolver examines 4 steps a second and postpones those that lag explains, so a flood or an imitated backlog hid a double spend from it.
A lagging step has a higher version than the issuer has seen exported, and an invented one an unknown ID. So a local cache of 262,144
last exported versions selects the second spends, which are examined at once from their own budget. `double_spend_in_withheld_flood` misses the 2 s
without it. The cache forgets, and a liar can fill the list of 64 with replays, so the auditors remain the guarantee.

## A faulty ledger

Its messages end open orders, so they cannot be refused, but each can leave a record. Replicas drop its deliveries beyond 8 KiB/s
on arrival. Limiting them in the leader's selection would look like censorship to the followers.

The rate alone allowed 2.7 GiB a day for ever, so each replica process now also stops at 256 MiB. That gives the liar nothing: it could always leave
its orders open. A replicated count would survive restarts, but would change the execution results. Before a ledger is faulty there is no cap, because its
exports cannot be told from those of an honest issuer with many receipts.
