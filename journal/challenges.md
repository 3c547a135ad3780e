# Challenges

## Problem

An issuer exported one receipt as version 1 to one ledger and as version 3 to another, and each copy was split into 1,000. After 92 s nothing
was marked or logged. The two statements do not conflict: an honest ledger signs the same pair if the receipt came back in between. The scan
for IDs that are live twice misses copies that get new IDs or keep moving.

## What the exporter must show

| Option | Result |
|---|---|
| For any exported state, a chain back to another ledger's statement or to the issuance | Not built. Same-ledger transfers, splits and merges make the chain unbounded, and a liar certifies such a chain itself. |
| Make a version gap evidence, by changing how versions count | Not built. The proof would still be the absence of a statement, and old ledgers count as before. |
| **For two exports of one ID, one statement of another ledger between them** | Chosen. The challenge proves that the answer must exist, so an auditor cannot frame a ledger. The answer is one proof. |

A liar could refuse the real receipt and then show that `Export` as its answer. So a challenge lists the orders that the exporter returned, with proofs.

## Transport and timeout

The first plan sent the challenge and the answer over the channels. That needs state at the exporter, and puts two leaders that may censor on
the path. The replicas now talk directly, four to four, and only the challenging ledger's leader can delay the answer.

The timeout counts seconds in which a `Probe` was answered, so outages do not count. A censoring leader is replaced after 4.6 s and can date a
block 5 s ahead; hence 12. With 2.4 s for the auditor's feeds, that leaves little of the 20 s target.

A limit of one open challenge per exporter would let the liar occupy it with answerable ones. Admission by the client's role would leave that to
a lying replica. So the auditor signs, and the limit is per auditor.

## Pruning

An honest ledger that has pruned the arrival, facing a dishonest buyer that denies having sent it, looks exactly like the liar. Keeping every
arrival would end pruning. So a replica may answer that its archive lacks the blocks, and a liar may say so too. The auditor counts and logs that.
Requiring a ledger to announce pruning a day ahead would make the excuse visible beforehand. It was not built, because the liar would use another
excuse: an honest ledger can also have a damaged or slow archive, or be copying it after a restore.

No challenge can close this. Let L export version 1 to B and version 3 to C. In one run L lies. In another, B has sent version 2 back to L, hides
that and keeps a copy, and the honest L cannot read that block in time. Only L and B have seen B's `Export`, so all others get the same messages in both
runs. Marking L by a deadline in the first run marks an honest ledger in the second.

The proof would have to exist before anyone asks: each `Export` by an issuer would name and prove the receipt's last arrival, or state that there was none. Two
exports after one arrival would then be evidence. That adds a certificate to each such export and to each returned receipt's record, and helps only once
ledgers refuse the present form, which b3ceb6e sends.

## Finding the gaps

- Suspecting every version gap fails on each same-ledger transfer. Remembering the last holder fails because feeds arrive out of order.
- The auditor keeps the two ends of a receipt's path, and for broken paths a sum of random weights that is zero when the moves connect.
  The order of the moves does not matter. `BenchmarkAddMove`: 550 ns per export with 4 million receipts, on a busy machine.
- A receipt that moves faster than the feeds is broken nearly always, at changing positions. So only the imbalance up to a fixed position ages.
- The claim of a `Return` has no receipt. A new claim format would make old and new replicas of one ledger disagree, so the auditor reads the
  `Restored` events of those blocks, which every release serves.
- The backfill reads ledgers at different rates, so its paths are checked only at its end. On a large archive, a gap that spans the start
  of every auditor is therefore found late, and a liar that serves an endless archive prevents that check.

5 ledgers at 2,000 transfers/s, 105,136 claims: both auditors had 0 investigations and 0 challenges, live and after a restart with a full backfill.

## Measured

`TestVersionGaps`, default policies, 6 ledgers as processes on a busy machine, from the second export until all 2,000 parts read as disputed and
an order is refused: 25.6 s and 25.0 s at first. We blamed the load. The cause was that the second buyer had received only forged messages, and so no
announcement of the liar's rules; it waited one idle period of 10 s. A new challenge now always starts with a `Probe`: 15.2, 15.3, 16.1 and 15.4 s.

## Honest ledgers were disputed at full size

After outages at the peak, honest ledgers were disputed for 5 to 21 s. We first guessed that a busy disk made the exporter's search too slow, and let
it answer after 4 s. The next run failed in the same way. Its logs showed the cause: all 14 disputes of one ledger ended just after a multiple of 30 s.

A replica rounds the deadline of its own requests to 30 s, so that the four copies have one ID. When the second auditor challenged a gap that the first
one's challenge had just closed, the new answer had the old one's ID, and never executed. One dishonest auditor could have framed any ledger that way.
The simulator had missed it, because it submitted each gap once. A number that makes each answer unique would let a lying replica spend that ID in
advance. So the ledger remembers an answered gap until the answer's deadline, after which that ID cannot be used.

The auditors had no reason to challenge at all. They gave up a block's `Restored` events after four quick attempts, which any outage exceeds, and counted
a feed as current before they had read those events. Each missing restoration broke a path for good, and caused a search of all 160 archives.

With both fixed, the next run had no dispute but 302 challenges, and the machine ran out of memory. A feed had also counted as current while one of its two
replicas was a few blocks behind. If the ledger then stopped, the paths through those blocks looked like real gaps, and were searched at the full rate
for the whole outage. A poll now counts only when all of its blocks are audited, and any lagging feed slows all searches.

Dishonest seeds 1850 and 2255 then failed. An exporter had begun to answer "pruned" to a challenge that it could not verify, for the sake of expired
auditors. So a lying replica that altered a signature ended a true challenge. The exporter now searches first, and stays silent if no arrival exists.

## Searches after a power loss

Twelve machines lost power three times at 30,000/s, 70 s apart. The first backlog drained in 23 s, and the others did not. In profiles after another cut,
searches for moves took 27 to 41% of the CPU of four replicas of the two busiest ledgers. Eight minutes later, on an idle network, the two auditors had
investigated 986 paths without a challenge, and continued.

The auditors had restarted too. A backfill that stalls is not awaited, so the other ledgers' old moves were joined without it, which broke most hot paths.
No feed lagged, so nothing slowed the searches. They probably kept that backfill stalled, since they share its query budget. A ledger that did not list
its moves within a second was also asked about eight gaps, twice.

Paths now count as lagging until the first stage of every backfill ends. This was the third cause of false breaks, so there is also a bound that needs no cause:
an investigation without a challenge delays the next by 0.25 s per move. That can delay a real challenge by 10 s or more for each exporter with false breaks.
A first attempt with incomplete moves asks about one gap per exporter. The second still asks about eight, or a silent liar could answer one and hide the rest.
`TestVersionGaps` took 16.0 s.

A local restart of all processes broke no path, until one ledger was also paused for 30 s. In one concurrent pair, the auditors then made 11 investigations
instead of 73, and the idle replicas used 3.7 CPU seconds instead of 9.3. Both runs had challenges during the pause, 3 and 5, although no ledger lied.
On the twelve machines, investigations fell to at most 23 a minute, but the second and third backlog still did not drain within 70 s.

## Index collisions

A liar chooses receipt IDs, and so can fill the index key of one of its future heights. The search for an archived header read the first
64 blocks under a key. Reading the last 64 would fail to a flood after the fork, and a new key would change the digests that replicas compare.
The search now has no limit; its cost is at most the blocks that the liar caused, and gossip runs one search per peer and ledger.
