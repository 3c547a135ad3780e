# Speed of the main job

## Problem

The target is 100,000 saved transfers/s on 32 cores, and [the roofline](roofline.md) estimated 160 µs of CPU per transfer. The
first complete system needed 1,171 µs on 32 cores. On 8 cores it could not carry 5,000/s at all.

All runs used `tools/measure` with 40 ledgers, on a 32-vCPU AMD EPYC virtual machine with IFMA, or on 8 of its cores. The host
is shared: steal time ranged from 0 to 11%. **Each row on this page is one short run**, good for finding the next bottleneck and
for differences above about 10%. No run had a failed operation. [docs/performance.md](../docs/performance.md) has the final figures.

## To the baseline: 5,000/s offered on 8 cores

| Change | Receipts | Saved/s | p99 | µs per transfer |
|---|---|---|---|---|
| First version, library verifier | 0.3 M | about 1,400; stopped after 50 s | | |
| IFMA verifier | 0.3 M | 2,420 | 7.6 s | 3,203 |
| Block interval from a block's fixed cost ([pacing](pacing.md)) | 1 M | 3,460 | 5.0 s | 2,106 |
| The same with `GOMAXPROCS=1` alone | 1 M | 3,718 | 5.1 s | 1,689 |
| The same with 3 ms of timer slack alone | 1 M | 4,832 | 1.8 s | 1,536 |
| The same with both | 1 M | 4,792 | 2.6 s | 1,237 |

The last four ran at the same time on separate groups of 8 cores. The third row also has a larger hot set than the second, so
its gain is not that of pacing alone.

Our guess was that signatures were the problem. They were a quarter of the profile, and making them four times cheaper did not
stop the collapse. The cheapest large gain was in no profile of Go code: each process's `sysmon` thread polls every 20 µs after
every wake-up, and 160 processes wake up constantly. Timer slack stretches those sleeps.

**`baseline` is commit `ad068ad`**, which added the slack. With 1 million receipts for 60 s on 8 cores it saved all of the offered
5,075 transfers/s (reported as 4,990/s, because the report includes the last second's drain) at p50 479 ms and p99 705 ms, for
1,411 µs each. Its final digest equalled the one that a separate script computed from the trace.

## From the baseline, on 32 cores

| State | Receipts | Offered/s | Saved/s | p99 | µs per transfer |
|---|---|---|---|---|---|
| Before the baseline, with IFMA | 2 M | 30,000 | 20,675 | 2.7 s | 1,171 |
| Baseline, plus adaptive SDK batching and digest arenas | 4 M | 30,000 | 28,809 | 827 ms | 744 |
| The same | 4 M | 50,000 | 33,147 | 7.5 s | 652 |
| Fewer wake-ups, adaptive thread count, one scheduler group for all replicas, batch signing | 4 M | 50,000 | 48,806 | 438 ms | 448 |
| The same | 6 M | 80,000 | 34,420 | 17 s | 554 |
| Back-pressure on sources | 5 M | 70,000 | 52,243 | 5.4 s | 474 |
| Undo buffer kept between blocks, alone | 5 M | 70,000 | 68,780 | 737 ms | 376 |
| Blocks capped at 2 MiB of deliveries and 3,072 requests, alone (two runs) | 5 M | 70,000 | 68,763; 68,590 | 451; 397 ms | 386; 375 |
| Resolver throttled | 8 M | 90,000 | 61,292 | 8.2 s | 399 |
| Cheaper SDK scans, shorter block interval (two runs) | 4 M | 70,000 | 69,566; 69,144 | 471; 250 ms | 368; 367 |
| Huge pages for the replicas' Go heap, alone (two runs, alternating with those) | 4 M | 70,000 | 69,707; 69,442 | 213; 227 ms | 361; 359 |
| The same | 6 M | 90,000 | 79,850 | 1.5 s | 328 |

The rows that bundle several changes were not separated at this scale. [ledger-speed.md](ledger-speed.md), [transport.md](transport.md),
[sdk.md](sdk.md), [signatures.md](signatures.md) and [channels.md](channels.md) have smaller measurements of the parts.

Three cliffs made throughput *fall* under overload, and none showed in a benchmark of one package:

- **Hedged requests.** The SDK repeated a request to all four replicas after a fixed delay, so a slow network got up to four
  times the load. We inferred this from the code and did not measure it alone.
- **The resolver.** Honest steps stayed parked for over 0.8 s, and 160 resolvers read 900 MB/s of archive in search of a liar.
- **The undo buffer.** It was dropped when above 8 MiB. Once a backlog made blocks that large, regrowing it took a third of the
  busiest leader's thread, which made the next block larger.

## What did not help

| Attempt | Result |
|---|---|
| Profile-guided optimization, from profiles of the 50,000/s run | 617 against 619 µs at 30,000/s |
| `SCHED_BATCH` for all processes, so that wake-ups do not preempt the busiest ledger | 60,732/s at p99 1.9 s, against 68,590/s at 397 ms |

## Against the roofline

A system-wide profile with 90,000/s offered had the machine 84% busy. Its shares, applied to the 375 µs measured at 70,000/s:

| Part | Share of busy time | µs | Roofline, µs |
|---|---|---|---|
| Executing blocks, mostly table misses | 24% | 90 | 30 |
| Signature checks, certificates included | 12% | 45 | 50 |
| Decoding and hashing requests, messages and batches | about 12% | 45 | 34 |
| Load generator and SDK | about 16% | 60 | 27 |
| System calls and page faults | 15% | 55 | 20 |
| The rest: copies, scheduler, collector, snapshots, auditors | 21% | 80 | not estimated |

The roofline was right about signatures and wrong about memory. It priced a table operation at two 150 ns misses with everything
else in cache. With 160 processes nothing stays in cache, and under nested paging a random load costs 195 to 335 ns. The first
touch of a page costs up to 3.7 s per GiB on this machine, because the guest returns free pages to its host.

Two limits now lie close together, and both are below the target:

- **The busiest ledger's thread.** At about 75,000/s it needs 0.6 core, of which 0.37 is execution. It spends the rest of the time
  waiting for a core, for its parallel stages and for two vote rounds, because one block is in flight.
- **The machine.** 375 µs per transfer fills 32 cores at 85,000/s.

Reaching 100,000/s needs both a fifth less CPU and a shorter serial path. Not tried: decoding the next block's deliveries while
the current one executes, and executing a block in shards by receipt ID, with the issuer's registry as a separate shard.

## Second round: from 65,000/s towards 100,000/s

The released code saved only 53,421/s of 70,000/s offered on the first machine that we tried, with 6 cores idle. The busiest leader's
event loop was busy for 93% of the time and on a core for 51%. The kernel's `schedstat` showed why: its threads waited in run
queues for longer than they ran. The remaining limit was scheduling, and no profile of Go code could show it.

Runs below have 4 million receipts and last 11 to 12 s, so the saved rate includes a drain of up to a tenth of the run. Rows of
one group ran on one machine, in turn. Steal is in cores. **It moves the result more than most changes do.**

| Offered/s | Change, each by itself | Saved/s | p99, ms | µs | Steal |
|---|---|---|---|---|---|
| 70,000 | Released | 54,589; 56,745 | 4,784; 1,982 | 426; 409 | 2.0; 1.9 |
| | Busy replicas at a higher priority | 62,569; 65,308 | 1,130; 639 | 389; 371 | 1.8; 1.1 |
| | Replicas pinned to groups of 8 cores (lost) | 45,515 | 6,881 | 486 | 3.9 |
| | Priority, and small replicas pinned to one core (lost) | 51,323 | 5,046 | 437 | 3.7 |
| 75,000 | Priority, new verifier, prefetch pipeline | 70,780; 68,808 | 500; 672 | 349; 356 | 1.5; 2.1 |
| | Up to three times the threads (no gain) | 72,213; 68,400 | 369; 705 | 338; 354 | 0.6; 2.2 |
| | `GOGC=300` (no gain, 7 GiB more) | 70,503 | 524 | 349 | 1.3 |
| 95,000 | Also a cheaper load generator and batched hashing | 82,059 | 1,081 | 308 | 1.2 |
| | Messages prepared during execution, with that hour's other commits | 87,860 | 647 | 285 | 0.6 |
| | Then batches hashed together, and checks in parallel | 88,523 | 631 | 288 | 0.4 |
| | Then the leader verifies while it waits | 67,347 | 2,654 | 320 | 3.4 |
| 108,000 | Also the byte-level fast path | 100,796; 102,485 | 512; 336 | 243; 229 | 0.3; 0.0 |
| | Then a large block executed during its sync | 102,496; 97,933 | 401; 598 | 236; 246 | 0.2; 1.5 |
| | Then admission and large writes after the proposal | 103,062; 94,233 | 426; 762 | 241; 260 | 0.3; 1.6 |

The last three changes to the leader's path have no gain that these runs can separate from steal. We kept them because a trace at
20 million receipts had the loop blocked in syncs for 15% of the time and in admission for 8%. At 30,000/s without IFMA, three
alternating runs of the last two together gave p99 352, 549 and 426 ms against 332, 336 and 340, and read p99 53, 101 and 50 ms
against 66, 65 and 64. [ledger-speed.md](ledger-speed.md), [signatures.md](signatures.md), [hashing.md](hashing.md) and
[sdk.md](sdk.md) have the gains inside the bundles.

Profile-guided optimization again gave nothing: 297 and 269 µs against 275 and 255, with more steal.

### What limits the rate now

A profile at about 90,000/s with 20 million receipts had the replicas at 20.7 cores. Snapshots took 6% of that, and no single
function more than 5% of the machine's busy time. The busiest leader's thread spent 0.32 core in execution and 0.27 in everything else.

- **About 6 of 32 virtual cores stay idle at every rate**, while small replicas wait for a core several times as long as they run.
  Pinning made it worse. With 25 usable cores, 250 µs per transfer is 100,000/s, so each stolen core costs 4,000/s or more.
- **The busiest ledger has one execution thread.** A second thread for the registry would gain at most 1.3 times, and is not built.
- **Snapshots** of 20 million receipts every 15 s add about 300 MB/s of writes to 650 MB/s of log.

Without IFMA, the slow seconds at 30,000/s came with disk stalls in the one run that we instrumented: 56 s of summed write time
in one second, while 1.1 GB of old files were discarded. A ledger's replicas now start, and so delete, a second apart. We did not
measure that change alone.

## Third round: what the backlog at 100,000/s was

We expected a cliff about 25 s into a run, from expiring decisions or from copy-on-write. Neither exists: pruning is 6% of execution,
and page capture 0.6% of the replicas' CPU time. A timeline showed a backlog starting whenever a snapshot of the busiest ledger met 2 or
more stolen cores. **The same binary needed 249 µs per transfer on one host and 302 on the next**, with under a core of steal on both.
Within eight minutes, one host went from 268 to 321 µs. About 25 cores are usable, so 100,000/s holds on a quiet host and not on a busy one.

Timers around each stage of the busiest ledger, in ms per second, in one saturated run each on the slower host:

| Ledgers, saved/s | Leader: propose | Admit | Execute and sync | Commit | Follower: check | Execute and sync |
|---|---|---|---|---|---|---|
| 40, 83,427 | 87 | 146 | 463 | 39 | 136 | 476 |
| 4, 97,579 | 65 | 198 | 542 | 67 | 148 | 531 |

Admission overlaps the followers' check. The rest of each second goes to inputs, deliveries, answers and the wait for two vote rounds.

| Change, by itself | Result |
|---|---|
| No preemption signals (`asyncpreemptoff`), 90,000/s, 4 M receipts, five alternating pairs | 297, 290, 263, 260, 268 µs against 307, 305, 274, 269, 269. Kept. `asyncPreempt` was 3% of the profile. |
| Lazy release of the Go heap (`madvdontneed=0`) | 310, 299 µs against 307, 305. No gain. |
| The followers' check during execution, on paper | It hides about 90 ms per second but needs a second sync for the lock, about 40. Not built. |
| Execution in shards, built and measured ([parallel-execution.md](parallel-execution.md)) | The critical path falls by a quarter with 8 threads, at twice the CPU time. Not adopted. |
| Block interval limited by idle CPU time ([pacing.md](pacing.md)); 100,000/s offered, 8 M receipts | 94,282; 75,860; 89,381/s against 97,256; 76,500; 85,499. No effect here; its gain is at the peak. |
| Recycled files, in the same series | 69,826; 77,248; 90,093/s, and 3 GiB more disk. Not adopted. |

The idle cores are not caused by a lack of work. At 95,000/s offered, the kernel counted a median of 143 runnable threads and still
left 4.9 cores idle. It is configured to pack threads onto few virtual CPUs, which may be the reason; we left that setting alone.

### Other mixes

One run each of `scripts/generate_mixed_trace.py` on 40 ledgers, with 2 to 7 cores of steal. No operation failed, and we found no cliff.

| Trace | Completed per second | p99, ms |
|---|---|---|
| Baskets of up to 500 among single transfers | 83,000 receipts | 590 |
| Merges and splits of up to 16 | 2,100 merges, 2,100 splits, 19,000 transfers | 598; merges 860 |
| Mostly reads | 165,000 reads, 23,000 transfers | 504; reads 197 |
| Every operation, in one burst of 40,000 steps per second | 15,000 transfers; chains on its 100 hot receipts doubled the duration | 1,040 |
| The standard workload, in one burst per second | 31,000 transfers | 389 |

A receipt in a basket cost as much as a single transfer, because each issuer gets its own partial order with a Merkle proof. Growing
slices was 11% of that profile and a second decoding 3%. We removed most of both, and did not time the result.

### Label bytes at hop 500

An endorsed label has the same graph at hop 500 as at hop 5. It grows only by its `removed` set, a bitmap without trailing zero bytes:
1 byte for the 8 ledgers of the young receipts, and 5 for all 40. The promise to name every removed controller needs those 40 bits.
A fixed-width bitmap would meet the 10% target by making young labels larger, so we left the miss.

### Runs of the final code

[docs/performance.md](../docs/performance.md) has two series. The first host was quiet for one run (100,000/s at p99 565 ms, with the longer
snapshot interval that we then reverted) and busy from then on. We ended that series after the first leader kill, and repeated all of it on
another host. Earlier, at `4800a58`, a host that took 10 to 12 cores gave unrelated p99 434 ms with the leader killed and 934 ms with a ledger
down, and a restart of 10.2 s. On that host the taint demo's unrelated p99 was 1,166 ms over the whole run, and 396 ms after the lie.
