# Snapshots and state transfer

Problem: a replica with 5 million receipts must restart in 10 s and rebuild in 60 s, a peer may lie about a snapshot, and the
snapshots of 160 replicas must fit one small disk.

## When to take one

Peers can vouch for each other only if they select the same heights. These options were compared on paper.

- Every N blocks: block sizes differ by three orders of magnitude.
- After N bytes since the last snapshot: one skipped snapshot or changed setting shifts a replica's schedule for good. At a high
  rate it also writes the busiest ledger's state every few seconds.
- Chosen: the first block of a window, if the replicated byte total has crossed a multiple of the interval. It needs no memory
  of earlier snapshots, and it caps bandwidth. The price: at a high rate, replay covers a whole window, whatever its size.
  Windows had 30 s at first and have 15 s now; see [below](#restart-at-the-peak-rate).

## What certifies it

The starting design has a certified digest. Putting it in a header would make a block wait for the hashing, or need a later
request. Two equal offers prove as much to the only reader, a replica of the same ledger. The same rule covers archive entries,
whose index keys are in no header.

## Compression

The first format stored pages as they are, on the guess that hashes and keys do not compress. That was wrong.

| Input | Plain | S2 | CPU |
|---|---|---|---|
| Snapshot, 5 million imported receipts of one owner | 717 MB | 330 MB | 210 ms |
| Snapshot, standard workload with 2 ledgers and 50,000 receipts | 15.7 MB | 7.7 MB | 8 ms |
| Two log segments of that workload | 33.6, 33.7 MB | 20.3, 20.9 MB | 34, 49 ms |

Snapshots are now compressed. The log is not: it gains less, and the time would precede every vote.

## A failure

In `slow_state_transfer` each peer sends one chunk in 10 s. The first download halved its timeout on each response and repeated
four requests on each timeout, so the links filled with duplicates and 15 chunks took over 1,000 simulated seconds. The timeout
now follows the interval between responses, and only one request follows a timeout.

## Restart and rebuild

One replica of 5 million receipts was killed on a 2-ledger network at 3,000 transfers/s. The times are until it was ready.

| Conditions | Restart, s | Rebuild from an empty disk, s |
|---|---|---|
| Plain snapshots; 8 cores overloaded by other work | 8.7, 13.9, 5.8, 6.0 | 21.5, 13.2, 12.1 |
| Compressed; load average 44-74 on 8 cores | 18.6, 14.0, 12.5, 15.5 | 37.0, 22.5, 12.6 |

The rows had different competing load, so they do not show what compression costs.

## Pacing

With 20 million receipts at 30,000 transfers/s on 32 cores, the per-second p99 rose from about 220 ms to 400-500 ms during
snapshots, which reached the disk at 700 MB/s. The write is now spread over a third of a window, and the replicas of a ledger
start 0.25 s apart. Pages stay copy-on-write for longer.

The first pacing was a mistake: it wrote one chunk per background task, and so at most one per round of the event loop. On an
overloaded replica with 5 million receipts, writes planned for 10 s took 42 and 17 s. Copy-on-write, replay and the unpruned log
grew exactly when the replica was slowest. A task now writes every chunk that is due. On 32 cores at 30,000/s, set-up included,
twelve writes planned for 5 s took 4.6 to 5.7 s, the start delay included.

## Pipelined start

Reading, decompressing, decoding and verifying now run eight chunks or blocks ahead of the thread that applies them. On one
directory with a 64 MB snapshot and 495 blocks after it, timed alternately at a load average of 25 on 8 cores, load and replay
took 2.14, 2.39 and 2.75 s before, and 1.49, 1.68 and 2.06 s after. The table above predates this change.

## Restart at the peak rate

With 20 million receipts at 30,000/s, a follower of the busiest ledger needed 25 to 34 s until it was ready, on 32 cores without
IFMA. A profile of one start (5 million receipts, then 600,000 transfers) had 7.2 s of serial execution and 2.2 s of serial
snapshot load, of which 1.7 s built the hash indexes. Execution cannot be skipped or divided, so the log to replay had to shrink.

| Change | Its own effect |
|---|---|
| Windows of 15 s and writes of 5 s | At most 21 s of blocks to replay instead of 42 s, by construction. The busiest ledger writes twice the snapshots. To offset that, a small ledger waits for a log as large as its state, not half as large. |
| Indexes built in 16 partitions, and each mapping prefaulted in parallel | Load of 843 MB: 7.2, 4.7 and 3.8 s before; 5.6, 3.0 and 3.0 s after. The runs alternated, at a load average of 71 to 88 on 8 cores. |
| Catch-up decodes in replay's pipeline | Not measured alone. |

With these, and with a catch-up that requests the next blocks before it executes, one run on 32 cores with IFMA was ready after
**8.9 s**: 1.8 s to load, 3.4 s to replay 349 blocks, and the rest to start the process and catch up on 5 s of downtime. The kill
came just before a snapshot was complete, which is the worst moment. The machine differs from that of the first figures, and
execution became faster in between.

Rejected:

- **Incremental snapshots of pages**, on paper. A quarter of all transfers hit a random receipt, which dirties most 64 KiB pages
  within a window. Increments of records would be small, but a rebuilding peer needs a full snapshot and all later blocks, so
  pruning could not follow them.
- **Reading 32 chunks ahead instead of 8.** Loads took 6.2, 3.4 and 5.2 s against 7.2, 4.5 and 3.8 s, which is within the noise.

Shorter windows prune sooner. A lease protected the log only up to twice the retention size, so a rebuilding peer could have
found the next blocks pruned after each download. A lease now has the same bound as every other pin.

## Snapshots and the tail

We suspected that log syncs queue behind snapshot writes, or behind the discards of a deleted snapshot. That was mostly wrong. A
probe synced 64 KiB every 5 ms beside four threads that each handled a file of 430 MiB (ext4 with `discard`, two runs):

| The four threads | Sync p99, ms | Longest sync, ms |
|---|---|---|
| Idle | 7.6, 8.7 | 11, 12 |
| Write in 5 s (twice per run) | 8.0, 9.1, 12.5, 8.0 | 21, 32, 121, 15 |
| Overwrite in 5 s, as with a recycled file | 6.9, 8.0 | 14, 12 |
| Unlink | 35, 31 | 35, 31 |
| Truncate 4 MiB every 20 ms | 10.4, 9.9 | 12, 17 |

None of that explains a backlog of seconds, so files are neither recycled nor truncated gradually. Two costs did fall:

- **Copy-on-write.** A page is copied once its patches reach an eighth of it, not half. In one replay of each, capture allocated
  200 MB instead of 282 MB and took 0.21 s instead of 0.44 s of the executing thread.
- **Compression** writes into the file's buffer, which removes a copy that was 0.2% of the replicas' CPU time.

In the restart run above, which predates the change to copy-on-write, p99 was 209 ms over 60 s with four snapshots, and the worst
second had 274 ms. Disk use peaked at 15.1 GiB, against 20 GiB with 30 s windows. We did not reproduce the backlogs of the
machine without IFMA, so the slow write is their likely cause, not a proven one. [disk-congestion.md](disk-congestion.md) later found the causes.

## The overflow database on a full disk

Pebble retries a failed flush without end. The first design recorded the error and failed the next write, but a write that
already waited for that flush never returned, and the test showed that. Writes now run on another goroutine, which the caller
abandons at the first background error. A failed write of Pebble's manifest still ends the process, now with the path.
