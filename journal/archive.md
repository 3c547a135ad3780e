# A compact archive behind a short log

## Problem

A transfer kept 7.6 KB over all replicas, 0.8 TB an hour at the peak, and nothing may be deleted. The target was 2 KB: 500 bytes
over one replica of each ledger, 50 of them for the index, at 4 µs of CPU. Bytes and times below are per transfer and replica set.

## Codecs

`go run ./experiments/archivecodec DIRECTORY` reads the log tails of 8 of 40 ledgers at 30,000/s with `require_confirmed`, and
interpolates the others. Times are thread CPU on an idle 32-core EPYC, and include decoding for the round-trip check.

| Form | Messages of `b3ceb6e`, bytes | With `ConfirmExport`, bytes | µs |
|---|---|---|---|
| Blocks, events and headers | 1,707 | 1,571 | |
| Implied proofs set to zero (input of the rows below) | 1,567 | 1,429 | 2.2 |
| S2, 1 MiB frames | 783 | 733 | 2.2 to 2.6 |
| S2 better, 1 MiB | 711 | 675 | 5.1 |
| zstd fastest, 1 MiB; 4 MiB | 703 | 656 | 7.1 |
| zstd default, 1 MiB; 4 MiB | 667 | 610 | 9.6 |
| Our LZ77 with separate streams, 1 MiB | 685 | | |
| Fields, one stream of operations and plain text, 4 MiB | 534 | | |
| Fields with predicted tokens (`tokens.patch`), 4 MiB | 533 | | |
| Fields, 256 KiB; 1 MiB; 2 MiB | 634; 564; 541 | 588; 516; 490 | 10.4; 8.6; 8.3 |
| **Fields, 64 plain streams, 4 MiB** | **523** | **471** | **8.2 to 9.2** |

We expected a library to reach about 500, from the ratios of single transfers at 10 ledgers. It stops at 610: merges add a
quarter, labels are richer at 40 ledgers, and the order ID is 24 incompressible bytes in each of 2.5 ledgers. The field codec derives
those IDs and refers to repeated fields. Only its encoder knows the layouts, so a new message form costs space and not correctness.

We also guessed that it would be faster than a library, because it searches no random bytes. It is four times slower than S2:
a transfer has about 55 operations, and the check repeats them. Predicted tokens lost because half of the tokens were mispredicted.

**Both targets are missed.** With the index and 4 MiB frames, a transfer keeps 516 bytes, or 2.06 KB, and compaction takes 10.5 µs. S2 would meet
the CPU target and keep 3.1 KB. We chose the bytes, which are paid for permanently. Of what remains, signatures are 176 bytes, receipt IDs,
origins and input digests about 125, headers and proofs 43, and owner keys about 30. Sending the owner's signature only to the issuer would save
over 60. Decoding takes 3.8 µs, so a 4 MiB frame takes 11 ms; 1 MiB frames would make a lookup four times cheaper for 10% more bytes.

At 2.06 KB, two minutes at 100,000/s need 25 GB for history alone, so that run needs a retention size on a 23 GiB disk.

## Delivery proofs

Proofs were about 400 bytes. Replicas close segments at different heights, so the compact form depends on fixed windows of 64 heights instead.
A peer that has not compacted a block computes the same form on request, and backfill still needs only two equal digests.

A receiver never checks that a delivery continues the previous one. Hashing all messages again would show it. Verifying the earlier
delivery's proof from the later one's `Previous` shows the same with about eight hashes. A sender can also pad a proof to the step limit, which would make
every proof that inherits it too long, so such a delivery is a break too.

Compaction runs backwards, which needs one pass and no window in memory. The price is that each delivery keeps its `Previous`, about 17 bytes.

## Pacing

40 ledgers, 1 million receipts, 30,000/s for 42 s on 32 cores, alternating. About 60% of the log was compacted within the run.

| Variant | Transfer p99, ms | Read p99, ms | Replica CPU, µs over all replicas | Log and archive at the end, GB |
|---|---|---|---|---|
| No compaction | 227; 191; 191 | 54; 39; 39 | 641; 613; 591 | 9.0 |
| Compaction at full speed | 520; 348; 340 | 135; 76; 73 | 664; 657; 653 | 3.6 and 1.4 |

All replicas had started together, so all compacted at about the same time. A compaction now pauses for a third of the time that its
blocks took, and for less behind a backlog. A later commit, on another 32-core machine:

| Variant | Transfer p99, ms | Read p99, ms | Replica CPU, µs |
|---|---|---|---|
| No compaction (one run) | 176 | 34 | 547 |
| Pauses | 231; 291 | 53; 72 | 657; 648 |
| Pauses, no spare thread during them, S2 when short of CPU (one run) | 303 | 70 | 646 |

**Pauses did not remove the cost.** Compaction adds 45 to 110 µs in these runs, of which its own thread explains about 25. We guessed
that a sleeping task, which makes a replica run a second thread, caused the rest. The last row shows no such gain.

A profile of 3 ledgers on a busy 8-core machine (21 s, S2, a compaction per 32 blocks, one run each) points at memory. Page faults took
2.7% of 2,899 samples without compaction, 12.5% of 4,301 with 4 MiB frames, and 5.7% of 3,109 with 1 MiB frames. A frame is therefore a quarter of a
segment: 1 MiB on quiet ledgers and 4 MiB on busy ones. The size is then between the 471 and 516 bytes above. This has not run at 40 ledgers.

With `shared_machine`, a frame uses S2 while under a quarter of CPU time is idle, because CPU then limits the rate. By the first table that saves
25 µs over four replicas. The archive's size shows that the last run hardly used it, and it has not been measured at saturation.

## What went wrong

The first version stopped the replica when the round trip failed. A decoder bug then stopped the replicas of a ledger together, since they
compact the same blocks. The check had saved the data; now it also leaves the replica running, with those blocks in the log.

[The steady state](steady-state.md) has the later work on pacing, memory and segment files. [Log bytes](log-bytes.md) replaced both codecs and the reading of the log.
