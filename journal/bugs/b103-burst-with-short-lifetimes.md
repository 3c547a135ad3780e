# B103: a backlog drained very slowly

**Found by** overload runs, and runs with repeated power losses.

**Symptom.** Three ledgers on one core got 200,000 transfers with a lifetime of 2 s. They did drain, but in 60 to 98 s instead of about 23 s, with 135,000 to 197,000 expired attempts.

**Cause.** The SDK's window has no limit until outcomes are late, and ignored the lifetime. So it admitted orders that expired in the queue. Their refusals
caused more expiries: in one profile, a third of the replicas' CPU time went to archive searches for expired orders.

**Fix.** An order with at most 12 s left is admitted only if the measured throughput drains the queue ahead of it in a third of that time.

| Lifetime | Time to drain, s | Expired attempts |
|---|---|---|
| 3 s | 24 | 11,000 |
| 2 s | 29; 75 | 18,000; 93,000 |
| 1 s | 56 | 37,000 |

Each is one run, on a machine with a load average of 45 to 70. A stall longer than the lifetime still expires what was admitted.

The script later exceeded its limit in its set-up, because [issuance had become slow](new-slow-look-alike-spellings.md).

**Cost.** A client with short lifetimes starts with 256 unfinished orders per ledger, and is shed for about a second until it has measured more.

**Repeated outages.** The same network got 2,000 transfers/s, and all replicas were killed three times, 30 s apart. Backlogs of 24,000, 22,000 and 42,000 orders drained
within 5 s of the first outcomes in bulk, and none failed. On one 32-core machine, 40 ledgers with 2 million receipts then got 30,000 transfers/s for 240 s. All 160 replicas were killed three times, 70 s apart, and were down for 15 s.
Each backlog drained within about 30 s, no operation failed, and the run averaged 30,181/s. In the original runs, the busiest ledger was 66 to 90% busy, and at 90% a backlog takes nine times the outage to drain, which exceeds the 70 s between their cuts.

**Power loss.** At commit `7e94a48`, a virtual machine with ten ledgers lost power four times at 15,000 transfers/s, with `buffered_io`. The replicas were ready within 3 s. No output of the
1,193,101 recorded saved orders was missing or older, none was still `OUTGOING` after 35 s, and `reconcile` was exact. The client lost power too, so it left no backlog.

**The script on a slower machine.** Its control took 57 s there, and 49 s with `9fe2ba7`, so neither meets the default limit. With the short lifetime, one run took about 70 s, and another had saved 149,000 of 200,000
after 80 s; `9fe2ba7` had saved 144,000. A third had not finished after 100 s. The fix does not reliably shorten the burst there.

**Two more causes.** A profile there showed 30% of the replicas' time in archive searches. One search answers all watches of its block, but the others stayed
queued, and each read that block again. Those of closed streams stayed too, outside any quota. A replica now drops the lookups of ended watches.
Also, compaction and snapshots made the throughput so uneven that a third of the lifetime was too long a queue. After a late outcome, the client now admits an eighth, for a minute.

| Code, four networks at a time | Time to drain, s | Expired attempts |
|---|---|---|
| Control with a long lifetime | 32 to 35 | 0 |
| Before both fixes | 50 to over 75 | at least 28,000 |
| Failed attempt: count overtaken orders as queued | 60 to 73 | 49,000 to 73,000 |
| Lookups dropped | 42 to 69 | 34,000 to 76,000 |
| Both fixes, eight runs | 35 to 39 | 300 to 3,900 |

The unchanged script then finished twice, but only a few seconds before its limit of 45 s. The cost: after a stall, a client with short lifetimes has fewer orders in flight for a minute.

**Tests.** `TestBurstIsAdmittedOnlyWithinAShortLifetime`, `TestSustainableLoadWithShortLifetimeIsShedOnlyAtItsStart`,
`TestLateOutcomeShortensTheQueueForAShortLifetime`, `TestEndedWatchesDelayNoSearch`, `TestSweepFreesTheLookupsOfEndedWatches`.

**Open.** The fix itself limits the throughput once the latency is a large part of the lifetime. In the limiter's model, at a latency of 0.9 s, it admits 25,000 orders with a lifetime
of 2 s in 10 s, against 51,000 with 30 s. `TestBurstWithShortLifetimeKeepsGoodput` is expected to fail.

**A lifetime of 500 ms at 12,000/s.** On 8 idle cores with 10 ledgers, three runs had no expiry, and a p99 of 385, 156 and 217 ms. On a busy host, five runs had 0 to 5,795 expiries of 119,719 orders.
After one late outcome, the limiter permits an eighth of the lifetime, 62 ms, which is less than four blocks take. In its model, a stall of 300 ms then sheds half of a sustainable load for a minute.

| Attempt | Result |
|---|---|
| Add the lowest recent mean latency | That estimate creeps up under overload: a p99 of 630 ms in the model, against a limit of 500 |
| Use the window's latency floor | It is never set for a client that is shed from its start. |
| Permit 250 ms, up to half of the lifetime | It fixes the model. Idle cores: no expiry, p99 150, 190 and 195 ms. Busy host: 7,964, 2,981 and 9,143 expiries, against 5,795, 0 and 68 in the alternate runs. |

The host's load varied a lot between those runs, but an expiry costs more than a shed attempt, so the last is only `experiments/sdkoverload/short-lifetime-floor.patch`.
