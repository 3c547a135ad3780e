# Random faults on real processes

## Problem and design

The simulator does not run the server, TLS, gRPC, the SDK or real files. `tessera-chaos` does, without root. Links
could be cut by a TCP proxy, but a proxy in front of a replica cannot tell which peer is inside a TLS connection, and one per
pair would need 25,440 listeners at full size. So replicas run in the tool's own binary, with wrappers on the host, file system
and clock. The cost: a partition drops frames on a live connection, and never separates a client. `pause` and `kill` cover
stalled and reset connections.

Orders get a 5 s deadline, shorter than most faults, so that refusals and restorations are common.

## Runs

All on one shared 8-core machine, as `tessera-chaos run` with these flags.

| Flags | Faults | Saved / refused orders | Result |
|---|---|---|---|
| `--ledgers 4 --seconds 300 --rate 300 --receipts 30000 --seed 2 --retention-size 128MiB` | 75 | 92,872 / 8,923 | passed |
| `--ledgers 3 --seconds 420 --rate 400 --receipts 30000 --seed 1 --retention-size 32MiB` | 106 | 172,230 / 31,402 | **602 failed operations** |
| `--ledgers 3 --seconds 400 --rate 200 --receipts 30000 --seed 3 --confirmed` | 93 | 82,544 / 17,532 | passed |
| `--ledgers 2 --seconds 400 --rate 150 --receipts 20000 --seed 4 --require-confirmed` | 98 | 61,855 / 17,038 | passed |
| `--ledgers 4 --seconds 1800 --rate 300 --receipts 60000 --seed 7 --retention-size 128MiB` (64771dc) | 440 | 554,213 / 119,460 | passed |
| `--ledgers 4 --seconds 780 --rate 400 --receipts 60000 --seed 8 --retention-size 32MiB` (dd3a901) | 185 | 320,737 / 54,064 | passed |

The 30-minute run checked 1,254,079 reads. The peaks of its 16 replicas in successive 5-minute periods were 1,443, 1,455,
1,489, 1,576, 1,571 and 1,561 MiB resident, and 546, 531, 522, 509, 504 and 508 open files.

## The bug that seed 1 found

An order that expires without a record is `REFUSED` only if the archive covers its longest possible lifetime. Once retention had
pruned the archive to a few minutes, an order that was seconds old got no outcome at all. Replicas now report the first height that
they searched, and the SDK compares it with the height that it had verified when it built the order. No clock is involved.

## A flood past the quota

`parked_step_flood` with 300,000 invented receipts, at 100 transfers/s, passed: every answer was right and the honest
receipt was confirmed. But honest transfers had p99 16 s over that 40 s run, 382 orders expired, and the 16 replicas, the liar's
included, peaked at 4,609 MiB. The machine was busy with other work, and the cause was not profiled.

The schedule `parked_step_flood` in the tests stays below the quota of 64 MiB. `TestParkedStepFloodPastQuota` lowers the quota to
256 KiB instead of raising the flood: 20,000 steps, with a peak of 1,258 MiB over 16 replicas. With the default quota it fails,
because nothing spills.

## The 30-minute run at `0410e28` failed

Seed 7, with the flags above: 440 faults, 554,213 saved and 101,687 refused orders, 1,231,182 reads and no violation. The peaks
per 5 minutes were 1,490, 1,651, 1,541, 1,707, 1,621 and 1,650 MiB, and 544, 525, 524, 508, 504 and 506 open files. But the final
read ended early, because one receipt's history got no answer from a ledger with four ready replicas. A restart did not help,
and 57 of the 60 busiest receipts had an unavailable ledger in their history.

A history needs two equal answers. All four differed, for two reasons:

1. Each replica prunes at its own segment boundaries. The archives started at heights 4,309, 4,910, 5,559 and 5,770.
2. Two replicas lacked a range of blocks inside a segment, each after a `corrupt_log` fault. An archive at its retention size does
   not fill such a gap, and the search returned the events on both sides of it.

Our first guess was the first reason alone. With only a client that skips to the second highest start, 52 of the 60 still failed.
With replicas that also search only above their highest gap, none did.

## The 30-minute runs after that fix

The same command passed twice, each time with 440 faults, 554,213 saved orders, no violation and no failed operation.

| Commit | Resident MiB, peak per 5 minutes | Open files |
|---|---|---|
| `5c680c3` | 1,614, 1,649, 1,599, 1,804, 1,881, 1,800 | 542, 528, 521, 498, 499, 510 |
| `03dd559` | 1,438, 1,542, 1,423, 1,656, 1,656, 1,590 | 542, 526, 519, 501, 492, 501 |
