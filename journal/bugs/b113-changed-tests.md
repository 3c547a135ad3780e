# B113: fault tests changed without an independent check

**Found by** a review of the journal. A reviewer who wrote none of the changes judged them. The verdicts come from reading, unless a run is named.
Changes after `9fe2ba7` are in [changed-fault-tests.md](../changed-fault-tests.md#changes-with-rules-version-3).

| Change | Verdict | Evidence or action |
|---|---|---|
| `TestRetriedBacklogDrainsAfterOutage`: 15 s instead of 13 s | **Weaker.** The commit that slowed the drain also raised the limit, for both latencies. | At 0.1 s the limit is 13 s again, and the drain takes 8.9 s. At 0.7 s it took 13.9 s, which `TestLongLatencyDoesNotProlongTheDrain` showed with the old limit. That is [fixed](new-shedding-after-outage.md). |
| `scripts/test_upgrade.sh`: one ledger after another, with pauses | **Different coverage.** It gained upgraded ledgers beside old ones. It lost restarts without a pause, and several mixed ledgers at once. | `SCHEDULE=by_index` restores the old order. It passed from `b3ceb6e` and from `9fe2ba7`, with the old 100 s of load (one run each). |
| `TestOldDisks/four_old_directories`: every signer must refuse | **Correct, but weaker than the first version.** Timing decides whether replica 0 signs. | With that replica's mark frozen, it failed in 3 of 4 runs. The new `three_old_signers` fixes the signers, and failed in 3 of 3. |
| `TestBackupOfAReplicaThatPrunes`: more issuances | As strict. They only bring about the pruning that the test needs. | It fails if the backup reopens its files by name (run). |
| The longer censorship timeout, and a slower case for `no_follower_quota` | As strict. The old case and its limits remain. | A third case now catches that bug (run). `TestLeaderOfAnyPaceDelaysAnInputByAtMostElevenSeconds` now measures the manual's 11 s. |
| Promisecheck's version check of an `OUTGOING` view | Stricter. Only one order exports a version. | An altered record tests it. |
| End-to-end faults only under `require_confirmed` | Less coverage, as recorded. Chaos and the simulator run both policies. | `TestFaultScenarios` and `TestRollingRestartFailsNoOrder` passed under `fast` (one run). CI does not repeat that. |
| 8 concurrent histories, untimed handshakes, `SHED`, `ErrForked`, `StartDuplicate` | The earlier reviews stand. | Only their arguments were read again. |
