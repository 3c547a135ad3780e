# The CometBFT peer

## Problem

Tessera has its own consensus because CometBFT was expected to cost too much with 40 ledgers. A
comparison supports that only if the peer is tuned as well as we can tune it. `bench/README.md` describes
the method and what favours the peer.

## Tuning

All variants verify each owner signature once per node in parallel batches, with the transaction index,
recheck and bandwidth limits off. One run each on 32 cores, with 1 million receipts for 10 s. The base
has no mempool, a commit timeout of 30 ms and a gossip sleep of 10 ms.

| Variant | 4 ledgers, 30,000/s: p50, p99 ms | Cores | 40 ledgers, 10,000/s: p50, p99 ms | Cores |
|---|---|---|---|---|
| Standard mempool with gossip | 1,153, 2,627 | 21.5 | 1,166, 3,166 | 21.4 |
| Standard mempool, submitted to all four nodes | 602, 1,311 | 15.5 | 649, 2,469 | 19.5 |
| Base | 208, 366 | 11.0 | 518, 2,346 | 14.1 |
| Commit timeout 5 ms | 196, 327 | 11.5 | 502, 832 | 15.2 |
| Commit timeout 100 ms | 309, 446 | 8.5 | 433, 647 | 14.5 |
| Commit timeout 150 ms, gossip sleep 30 ms | 483, 705 | 6.2 | 411, 636 | 12.2 |
| Base with Tessera's verifier | 171, 246 | 8.2 | 547, 874 | 13.9 |

The defaults are the variants with the lowest p99 that use CometBFT's own verifier: 5 ms for up to ten
ledgers, and 150 ms with 30 ms above that.

## A wrong guess

The estimate before the code, 11,100-15,900 transactions per second for one ledger on 8 cores, suggested
a much weaker peer. Half of the CPU time at 4 ledgers is the mempool and its gossip, which an
application can bypass. The comparison uses that stronger peer, although it lowers Tessera's ratio.

A later review found that the peer could panic at shutdown, when a CometBFT goroutine read a closed database. That lost the report and
counted as a failed trial, which could understate the peer's rate. Its databases now stay open until the process exits.

One comparison at 40 ledgers on 32 cores was stopped before Tessera's half. CometBFT passed at 21,600/s offered (21,051/s,
p99 727 ms) and failed at 23,063, 24,627 and 28,080/s. There is no ratio from a single run yet.

At 4 ledgers, in one run, the ratio is 1.6. Four ledgers give the peer few of the per-block costs that Tessera avoids, and half of
all steps pass through the one execution thread of Tessera's busiest ledger.

## What limits the ratio

A profile at 4 ledgers, with 160,000/s offered on 32 cores with IFMA: Tessera saved about 135,000/s while 13 cores were idle. The busiest
leader's event loop was busy for 91% of the time: 54% in execution, 18% in admission and 8% in commits. Three limits stand before five times the peer:

- **That thread.** Execution alone takes 3.7 µs of it per transfer of the network, which allows 270,000/s. Sharded execution, the redesign
  that we built, shortens it by a quarter ([parallel-execution.md](parallel-execution.md)).
- **CPU.** That run took 149 µs per transfer, and [the roofline](roofline.md) has 140 µs. 32 cores then carry at most 230,000/s.
- **The workload.** With 1 million receipts, 20,000 get three quarters of the transfers, and each moves one hop at a time.
  At 300,000/s a hop of two synced blocks would have 89 ms.

The peer also does less. Tessera verifies each owner's signature eight times instead of four, because the issuer checks it too, and it
verifies certificates where the peer trusts its relayer.

## The peer is twice as fast at 40 ledgers as we first measured

Without IFMA it passes at 45,330/s. The first of three searches stopped at 19,178/s, because its first trial had p99 1,051 ms, and
reported a ratio of 4.0. That figure is wrong, and so probably was the earlier 21,051/s. The second search met 3 cores of steal
and gave 1.06. The third gave 1.96. After these runs we made the search repeat a trial that fails before any has passed.

## Trials under `require_confirmed`

These are all trials behind [the ratio of 2.1 to 2.5](figures-of-877c948.md#against-cometbft), as the offered rate and, in parentheses, p99 in ms.
Each row ran from left to right. The release's `devnet up` got `--require-confirmed` from a wrapper script given as `--binary`.

| Run | `b3ceb6e` | CometBFT | `5b756df` |
|---|---|---|---|
| 1 | 55,000 (532) | 42,000 (2,096, failed); 42,000 (839) | 88,000 (918, failed); 88,000 (688) |
| 2 | 59,950 (385); 65,645 (451) | 42,000 (870); 45,990 (1,409, failed) | 88,000 (664); 96,360 (680) |
| 3 | 71,553 (414); 78,350 (496) | 42,000 (808); 45,990 (1,016, failed) | 105,032 (795, failed); 105,032 (696) |

Tessera's two failed trials saved 76,996 and 98,536/s in their second halves, which is less than 95% of the offered rate.
