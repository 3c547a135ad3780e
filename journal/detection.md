# Detection

## Problem

The taint must show on all ledgers within 2 s of the second version, and detection must cost almost nothing while nobody lies.

## Head comparison

- Only replicas with equal indexes talk, in turns: 39 connections each instead of 156. Two liars spoil at most two of four turns.
- Summaries are acknowledged, so an idle network sends none. A periodic refresh was the alternative; it is either costly or slow after a
  partition. Under load, sending them was 0.9% of a system-wide profile of 40 ledgers. Halving the rate would break the rule of one
  comparison a second, so it stays.
- A wrong first idea: ignore a head above one's own, since the other side will compare. If X announces first, and Y gets a higher forked
  header later, neither compares. Such heads are now kept until the chain reaches them.
- Memory holds 64 to 128 headers per ledger. A second version disclosed later is compared with the archive, which has an index key per
  sender and eight heights.
- The clock rule cannot use periodic samples: one block after a step of a day would fix the ledger's time there. A replica notices the
  step itself, and prepares nothing until another ledger confirms its time. That alone stalled a replica whose one peer in each other
  ledger was faulty (simulator seeds 401638 and 401927), so two replicas of its own ledger that trust their clocks may confirm it too.
- `TestIsolatedStartWithClocksAhead` fails without either half of its fix. Without the check in `CheckStartTime`, the ledger commits a block with an
  unconfirmed clock. Without `checkBlockTime`, `status` shows 4/4 ready replicas for a ledger whose block time is a day ahead.

## Resolver

- The search backwards has depth one. An `Export` consumes what its own author produced: an honest author has already sent that on the
  same channel, and a dishonest one would not answer.
- A step is examined after 0.8 s and not 1 s, to leave time for three commits. It was 0.5 s until channels began to hold batches for 400 ms.
- An outage parks thousands of honest steps, and each examination reads archive blocks. So a replica examines 4 steps a second, in bursts
  of up to 16. Relay is therefore no substitute for a ledger that is down.
- Ordering authors by their last turn was not fair enough. The flood test failed because the budget was empty whenever the scan passed
  the other author's step. Half of the burst is now reserved.
- Not solved: a scan visits 20,000 parked steps a second, so a flood of a million delays the resolver by up to 50 s. The auditors are
  not affected by it, nor is a recent second spend ([parked-step-flood.md](parked-step-flood.md)).

## Auditor

- Sending all statements to two auditors would repeat the replicas' decoding and hashing. Replicas instead emit claims of about 18 or 33
  bytes from the statements that execution has decoded, and proofs are fetched only on a conflict.
- A table of recent (ID, version) pairs would cover about a minute at peak. A 64-bit window of versions per receipt does not grow with the rate.
  Suspecting every version below the window was wrong: a fast receipt can outrun one ledger's feed. Counting the missing versions
  was wrong too: one gap, which any same-ledger transfer leaves, hid every second export below the window.
- Bitmaps that leave the window now go to a second table of 4 million entries. An evicted bitmap counts as full, so eviction causes a
  needless investigation and not a miss. A list of gaps was the alternative; a backfill makes one for almost every version.
- A dishonest issuer's copy at a version that the real receipt has not reached is no evidence, and looks like the
  export that follows a `Return`. Telling them apart needs the order ID in each claim. So the auditor also scans live receipts, which
  depends on no claim. Checking every ID seen at a new ledger would mean reading nearly all of them under load. It checks only an ID whose
  location changed without a higher version: an honest transfer never does that, and scans that alternate between two copies must.
  Two rounds of quorum reads precede an alarm, so lag costs only reads. Not solved: a copy that gets a new ID before the scan reaches it.
  We left that open, since the same issuer can issue a receipt without metal, which nothing detects, and the label names it either way.
  [challenges.md](challenges.md) closes it.
- A liar can fill its suspect queue without evidence by repeating one `Export`, and a longer queue does not help at one investigation a
  second. One version from one author to two destinations is always evidence, so it has its own queue. Recognizing it costs 8 bytes per
  receipt for the first and last version; the versions between them rely on the ordinary queue and the scan.
- With 20 million receipts, the heap was 1,538 MiB for exports and 578 MiB for locations, and 4,230 MiB with both generations of both
  tables allocated. An insertion took 0.9 to 1.3 µs of CPU while the tables grew (one run, on a busy machine).
- Following one replica lets it hide a claim; the union of two lets one invent claims and flood the investigations. A block counts
  when two replicas agree on it.
- A start 256 blocks in the past missed a double spend across a restart (`TestRestartedAuditorFindsIssuerDoubleSpend`). A checkpoint
  would need a state directory and would not help a new auditor, so it rereads the archives instead, backwards, at a 5% duty cycle,
  beside the live feed. Old claims never evict recent ones. The cost is that detection after a restart takes longer on a large archive.

## Reconciliation

Repeating scans until two agree never ends under load. A pass scans each ledger, applies the events of the blocks that the scan spanned,
and advances ledgers until each block that another one cites is included. One case was missed at first: a receipt scanned `ACTIVE` at its
source and settled before the destination's scan began would count twice. Six runs on 5 ledgers with 50,000 receipts at 2,000
transfers/s reported no difference, in 0.73 to 0.96 s each.

## Measured taint latency

`tessera-chaos demo equivocation --ledgers 8 --descendants 100000`, with 200 transfers/s, on 8 cores that other work kept busy. The time
runs from before the liar's block to the end of all 100,000 reads.

| Liar and lie | Three runs, ms |
|---|---|
| Issuer, fork | 673, 606, 614 |
| Issuer, double spend | 303, 793, 700 |
| Intermediate, double spend | 526, 578, 783 |
| Issuer, fork, a lying replica in each ledger | 623, 579, 768 |
| Issuer, double spend, a lying replica in each ledger | 1,521, 392, 769 |

Every run tainted all descendants and nothing else. In five of the six fork runs the committed evidence was the double export, which an
auditor found first. The p99 of the unrelated transfers was 521 to 1,292 ms, above 1 s in three runs; it includes the set-up, whose
splits create the 100,000 descendants at once.

That load also stopped as soon as the taint showed, so its p99 said little about the incident. It now runs for 5 s more, and the transfers
after the lie have their own p99. One run of the default demo (6 ledgers, a busy machine): 232 ms over all 1,507 transfers, and 138 ms over the 1,047 after the lie.

### Under rules version 4

The same command alternated with 877c948 on 3 cores, which other work shared, at a machine load of 20 to 90. Every run tainted all descendants and nothing else.

| Liar and lie | 877c948, ms | Rules version 4, ms |
|---|---|---|
| Issuer, fork | 641, 719, 506 | 657, 391, 494 |
| Issuer, double spend | 406, 473, 526 | 390, 597, 585 |
| Issuer, header fork | 1,470, 846, 1,513 | 894, 1,000, 911 |
| Intermediate, fork | 1,086, 2,537, 714 | 868, 779, 1,217 |
| Intermediate, double spend | 903, 838, 913, 545, 1,038, 898, 1,158, 1,097, 742, 771 | 1,366, 1,150, 1,116, 2,275, 1,019, 2,291, 1,085, 1,077, 844, 852 |

Two runs of the last row miss 2 s, and its median is 1,100 ms against 900. In three other runs every ledger had logged the evidence within 0.7 s, and the reads took the rest.
With an intermediate liar the issuer disputes all 100,000 descendants 3 s after their splits, which is when the demo lies and reads. A build that waited 7 s instead of 2 s before the lie
took 670, 643, 943 and 436 ms. So the overlap is the likely cause, but we did not find why it costs more than in 877c948. The demo keeps its 2 s.

A ledger showed the taint 852 ms after a partition and 650 ms after a restart, in one run each. 40 ledgers overloaded the 3 cores: one run took 8.5 s, in a second the load's orders
were refused as unresponsive, and we stopped the third. The release's figure of 40 ledgers at 5,000/s on 32 cores was not repeated.

A `SettleNotice` to the source with a `Return` to the issuer gives no evidence, because the source does not index the notice. The code of 877c948 does not either.
With one more index key per order, the auditors proved it in about a second. We left it out: that lie blocks the receipt, as withholding the notice from the issuer already does, and makes no copy.

## Second copies under `require_confirmed`

The lie `unconfirmed_copies` sends its copies to all honest ledgers at once, because after any evidence they would be refused whatever the policy.
On 10 ledgers as processes at 300 transfers/s (one run), 0 of 9 copies of a spent receipt were saved, and 1 of 9 of an unspent one.
Without the policy the same lie gets a copy saved, which `TestOnlyRequireConfirmedPreventsSecondCopies` requires.
