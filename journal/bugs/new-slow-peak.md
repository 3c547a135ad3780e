# The peak is slow on a slow host

**Found by** timing commit `dcd5a10` against `9fe2ba7`. **Open as a cost of the wait for issuers.** It has no expected failure, because it depends on the host.

**Symptom.** One of three runs had a p99 of 1,540 ms and fell 12 s behind its schedule. An earlier run with 20 million receipts had a p50 of 2.1 s.
On a host that took half of the machine's CPU time, commit `10a3342` saved 5,400 transfers/s, and `9fe2ba7` 17,300, in one run each. No operation failed.

**Search for a collapse.** We suspected that the client's checks of a sale prolong an overload. Commit `0a7e1c0` therefore got 30,000 transfers/s for 30 s on 40 ledgers with less CPU time.

| One 32-core machine | Transfers/s | With `9fe2ba7` | CPU per transfer, µs | With `9fe2ba7` |
|---|---|---|---|---|
| Undisturbed, two runs | 29,124; 28,688 | 30,174; 30,187 | 583; 623 | 493; 484 |
| Real-time processes take half of each core | 17,882 | 27,084 | 539 | 390 |
| All processes on 8 cores | 12,388 | 16,945 | 566 | 422 |

The work per transfer did not grow with the overload, and every backlog drained. On a slower host, commit `7b75f20` needed 783 µs undisturbed and 987 µs on 8 cores, where it saved 6,919/s.
The threefold difference was not reproduced; the host's share may have differed between those two runs.

**Cause, as far as known.** A sale waits for one more commit and for the client's polls, so its latency more than doubles. The trace has chains of dependent operations,
which we take to be why it falls behind while the machine is half idle. The client's checks took 14% of its CPU time. Nothing was tuned.
