# The cost of waiting for the issuer

## Problem

`require_confirmed` became the default, and its path had never been tuned. A destination wrote a held Export, a waiting order, an early Confirm
and two timers, and decoded and planned the Export twice on its serial thread. `Confirm` (82 bytes) and `Settle` (138) repeated what their
receivers had. The aim was to halve execution, and to bring the busiest ledger from 2.9 to the [floor](roofline.md#under-require_confirmed) of 1.2 µs per transfer.

**The result is a miss: execution fell by 16%, and the busiest ledger's by 9 to 17%.** A whole network's CPU fell by 9 to 10%.

## Method

`go test ./internal/replica/ledger -run '^$' -bench Workload/standard` runs one replica of each of 40 ledgers with 1 million receipts. The 8-core
machine had a load average of 20 to 100, and one binary's time moved by 35% between runs. So the variants ran as processes on one core and
took turns after each round of blocks; they then differ by about 3% without cause. Counters in a temporary copy of package `table` gave
the operation counts. Times are µs of thread CPU per transfer on one replica of each ledger, without signature checks.

## One pending record, or routing through the issuer

Both designs include the short message forms below.

- **Pending record.** The destination stores the Export and its finished settlement plan in one record. The last confirmation settles from
  it. One sweep per second replaces the timers. Any other event turns the record into an ordinary waiting order, so the handlers for refusals,
  policy changes and issuers on earlier rules did not change, and orders that are open at an upgrade need no migration.
- **Routing** (`experiments/issuer-routing`). The source sends the Export only to the issuer, which forwards it as its confirmation. The source
  keeps a copy and a timer, to send it directly if the issuer is down.

| Standard mix, three runs | Before | Pending record | Routing |
|---|---|---|---|
| Execution | 15.8, 14.0, 18.7 | 13.2, 11.8, 15.6 | 12.7, 11.1, 15.1 |
| Busiest ledger | 3.22, 2.75, 3.80 | 2.76, 2.51, 3.15 | 2.64, 2.22, 3.11 |
| Parallel stage | 5.1, 4.4, 5.9 | 4.4, 3.9, 5.1 | 4.4, 3.7, 5.2 |
| Table writes; reads | 27.3; 21.8 | 23.2; 23.5 | 23.7; 20.0 |
| Bytes of requests, messages and events | 1,225 | 1,054 | 1,048 |
| Messages | 4.73 | 4.73 | 4.10 |
| Channels with an urgent message, per 50 ms at 70,000/s; each needs a delivery | about 1,145 | 1,142 | 1,038 |

Routing is 3 to 6% faster and needs 9% fewer deliveries; the difference in deliveries should be larger at lower rates. It was not run on a
real network. **We kept the pending record**, for reasons that follow from the design and were not measured:

- Routing does not replace it. Baskets and merged receipts have several issuers, and the prototype still uses the pending record for them.
- While the issuer is down, a pending order expires at its deadline and its input returns, whatever the source does. A routed order needs the
  source's timer. If the source is also down until the deadline, the destination must ignore the late Export, because it may have pruned
  its decision. The input then stays `OUTGOING` until the issuer is back, or for good if the issuer withholds it.
- The destination no longer holds the source's certified Export. Double-export evidence at a destination, the answer to a challenge and the
  recovery of a dead ledger's statements all rest on that copy. Forwarding the certificate too would cost about 700 bytes per batch.

## Short forms

An issuer can compute the outputs of a transfer or split from the Export. It now stores them under the order ID, sends one `ConfirmExport`
(35 bytes) per Export and gets a `SettleNotice` (33 bytes). The transit digest no longer enters the large registry. `SettleNotice` existed and
was already evidence against a `Return`, so no statement, proof or event changed, and `b3ceb6e` verifies all evidence.

We did not build replies that name a batch and carry a bitmap. They would save at most 85 more bytes, and need a two-part proof that `b3ceb6e` cannot verify.

## Each change by itself

One run, with one change removed at a time:

| Variant | Execution | Busiest ledger | Writes; reads |
|---|---|---|---|
| All changes | 10.98 | 2.26 | 23.2; 23.5 |
| Short forms only, without the pending record or the look-ahead below | 14.56 | 2.96 | 27.3; 27.9 |
| No look-ahead to the `ConfirmExport` that follows an issuer's own Export | 11.50 | 2.34 | 23.7; 24.3 |
| Prefetching the second-spend filter for every order, as before | 11.33 | 2.35 | the same |
| No check for a repeated version when the Export arrives (not kept) | 11.23 | 2.31 | 23.2; 22.5 |

So the pending record gains the execution time, and the short forms gain the bytes (14%) and the parallel stage (13%).

Followers also skip a quarter of the request signatures each, which leaves 3.25 checks of 4: an estimated 3 µs, not measured alone. The signature's
first byte selects the replica, so any two honest replicas cover a block without knowing who leads. An issuer's checks stay on all four
replicas. Their verdict changes execution, so skipping them needs a verdict bitmap in the block, for an estimated 2 to 3 µs.

On 32 cores, unprivileged, with 40 ledgers, 1.5 million receipts and runs of 10 s, alternating (`measure -rate 30000 steady`):

| | Before | After |
|---|---|---|
| CPU per transfer at 30,000/s, µs | 666, 661, 612 | 609, 592, 553 |
| p99, ms | 207, 221, 195 | 193, 190, 193 |
| Log bytes per transfer | 7,166, 7,181, 7,181 | 6,444, 6,468, 6,459 |
| CPU per basket of 10 at 3,000/s, µs | 3,505, 3,620, 3,384 | 3,191, 3,055, 2,996 |
| Log bytes per basket | 37,322, 37,486, 37,502 | 29,871, 29,938, 29,913 |

## Baskets

A basket from one source is now planned in the parallel stage, is pending like a single transfer, and gets one message per issuer each way.
For 10 receipts, one run gave 109 and then 79 µs of execution, 36 and 27 µs in the parallel stage, and 8,564 and 6,361 bytes.
A single transfer went from 13.4 to 10.5 µs and from 994 to 859 bytes.

**At the peak, a basket's receipt still costs 0.52 to 0.54 of a transfer, where the aim was a third.** A receipt in a basket needs the same
records, label and event as a single one; it shares only decisions, signatures and the client's call. And 3,000 baskets with about
five issuers each probably keep nearly as many blocks and channels busy as 30,000 transfers. Saturation at 40 ledgers was not measured. One pair of runs
with 4 ledgers on the overloaded 8-core machine, where blocks are large, gave 283 µs per transfer and 1,288 per basket, or 0.46.

## Merges

**Merges are not linear.** The figures are for a merge, three transfers of its output, its split and one other transfer (`-bench Workload/merges
-receipts 200000`, with `-rules 1` and `-rules 2`):

| Inputs | KB before | KB after | KB per input |
|---|---|---|---|
| 10 | 64.7 | 54.9 | 5.5 |
| 20 | 163.0 | 140.6 | 7.0 |
| 40 | 430.9 | 379.4 | 9.5 |

The gain is in the transfers and the split. The merge itself is unchanged: the order ID hashes an item's inputs as one string, so each source and
issuer needs all of them, at 81 bytes each, to check a signature. Only a Merkle tree over the inputs avoids that. We did not build it. It
would save an estimated 15 KB of 55 at ten inputs, or 7% of the standard mix's bytes. It changes what owners sign, and needs partial forms of the
request, `Export`, `Return`, `Decline` and `Settle`. A ledger on `b3ceb6e` takes any statement with such an item for evidence against its author, so
a client could sign one only after every ledger had upgraded.

## Wrong guesses

- **Fewer records mean half the operations.** Writes fell by 15% and reads rose: a message that names only an order needs one more lookup
  before its receipts can be prefetched.
- **The short `Settle` saves execution time.** The old one was already decoded off the serial thread, and the prepared record costs as many
  writes as the transit digest did.
- **Looking up the receipt's ID twice is expensive.** Omitting the first lookup gained nothing, and a replayed Export then waited for its deadline
  instead of being refused. A script caught that.

## What is left

The profile of execution is flat: table writes 25%, prefetching 18%, table reads 11%, and no codec above 3.5%. Pruning is 5%, so decisions
still have one record each and an entry in a timer batch; dropping them by deadline would need tables that can be discarded whole. Events are
unchanged, because released clients decode them. Reaching the floor needs receipts and orders addressed by slot instead of by hash, or
[parallel execution](parallel-execution.md).

[ledger-work.md](ledger-work.md) continues this work: it groups decisions, and measures the Merkle tree for merges.
