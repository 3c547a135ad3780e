# Snapshots and state transfer

Problem: a replica with 5 million receipts must restart in 10 s and rebuild in 60 s, a peer may lie about a snapshot, and the
snapshots of 160 replicas must fit one small disk.

## When to take one

Peers can vouch for each other only if they select the same heights. These options were compared on paper.

- Every N blocks: block sizes differ by three orders of magnitude.
- After N bytes since the last snapshot: one skipped snapshot or changed setting shifts a replica's schedule for good. At a high
  rate it also writes the busiest ledger's state every few seconds.
- Chosen: the first block of a 30 s window, if the replicated byte total has crossed a multiple of the interval. It needs no memory
  of earlier snapshots, and it caps bandwidth. The price: at a high rate, replay covers up to 30 s of blocks, whatever their size.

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
snapshots, which reached the disk at 700 MB/s. A snapshot is now written one chunk per background task over up to 10 s, and the
replicas of a ledger start 0.5 s apart. Pages stay copy-on-write for longer.

## Pipelined start

Reading, decompressing, decoding and verifying now run eight chunks or blocks ahead of the thread that applies them. On one
directory with a 64 MB snapshot and 495 blocks after it, timed alternately at a load average of 25 on 8 cores, load and replay
took 2.14, 2.39 and 2.75 s before, and 1.49, 1.68 and 2.06 s after. The table above predates this change.
