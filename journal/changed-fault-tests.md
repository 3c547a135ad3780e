# Fault tests that changed after b3ceb6e

A reviewer who wrote none of the changes compared each fault test with its version at `b3ceb6e`. The sources were the authors' own
lists, a token-level `git diff -M b3ceb6e` of the simulator, chaos, end-to-end, promisecheck, consensus, storage, state transfer, gossip and
channel tests, and the list of test names that disappeared. No timeout was raised, no seed or seed count changed, and each removed
fault test has a successor. The verdicts come from reading, unless a run is named.

## Weaker, and restored

Three losses had one cause. `require_confirmed` became the default, so tests that used the default stopped covering the fast path,
which every ledger created with the old default still runs.

| Test | Loss | Now |
|---|---|---|
| Simulator scenarios | Each draws one policy, so half no longer ran under `fast`. Nothing ran `-swap-policy`. | CI runs both. Both passed. |
| Chaos `process_faults`, `unreachable_peer_ledger`, `lying_replicas`, `parked_step_flood` (unlisted) | Only `require_confirmed` | Both; the four new cases passed. |
| Steps `expired_transfer` (unlisted) | Only `require_confirmed`, where the issuer prepares the Settle | `fast` again, and a new `expired_confirmed_transfer` |
| Channel `network_test.go` (unlisted) | One endpoint verified each block, and it now skips every fourth delivery. | Two endpoints, which cover all |

## Changed workload or expectation, accepted

| Test | Change | Why it is as strict |
|---|---|---|
| `TestSnapshotRemovesDecidedRequests` | The follower is cut off from the client, and padding waits for a snapshot. | Both establish the precondition. With `RemoveDecided` deleted, it still fails (run). |
| `TestBacklogs/congested_links/channels` | 4 baskets instead of 3 | More load under the same limits |
| `corrupt_synced_log` (storage, simulator), `TestDamageIsFoundWithoutARead` | Damage to an old record no longer requires a recovery. | The behavior changed. The storage test now requires a logged error, the lock and every block after the repair. Damage to the last vote still requires a recovery. |
| `TestDiscardNeverExposesOlderState` | Replaced by `TestInterruptedRepairLosesNothingMore` | `DiscardFrom` is gone. |
| Stale disks, rollbacks and duplicate processes (`"undetectable"`) | The mark is rolled back or removed too. | Otherwise the mark would stop the fault before the code under test saw it. The same holds for `truncateLogs`. |
| `AllowUnavailable`, `TestUserCommandsWhileLedgerIsDown`, the two web tests with a dead ledger | The SDK no longer sends to a dead ledger. | The flag keeps the old export. The web tests reach `PENDING` through a dead issuer. |
| Clock steps in consensus, gossip and `TestRetransmissionAfterClockCorrection` | Only the wall clock steps. | That is what a real step does; still 24 h and 3 s. |
| Step cases and the simulator's `Finish` | The history checker replaces two control models. | `checker/control_test.go` has all six violations of the old table, and the planted bugs remain. The checker replays the events. |
| "Exported twice" in `random_test.go` | Per variant | It follows the new evidence rule. The soundness check of genuine states is unchanged. |
| Merge step cases; end-to-end faults, including `key_rotation_during_outage` (unlisted) | The new default policy only | Same assertions. A merge waits for its issuers under both policies. The end-to-end faults no longer run under `fast`; the chaos schedules and the simulator cover it. |
| `TestArchiveQueryLimitIsPerCertificate` | A query waits instead of failing. | The behavior changed, and another test has the rejection. |
| `dishonest_observer.go` (retirement seed 5006) | It records each batch, not a count. | It used to skip a batch that a later one overtook. It now checks a superset of the statements. |
| The history checker's `SHED` outcome | An order that fails with `ErrOverloaded` needs no final outcome. | It must have no effect, which `PENDING` did not require, and it counts as unfinished for isolation. |
| The SDK's search and holdings tests (unlisted) | They connect before the timed call. | The limits and lies are the same; only the handshake is no longer timed. |
| `Node.stopWithError`, `DamageHeight`, `checkSafety` | Exemptions for a damaged data file, a compacted height and an uncommitted Reclaim | Each needs a state that `b3ceb6e` did not have. |

New draws (challenges, policy changes, forged variants, the SDK's state machine) give old seeds other traces. A seed therefore no longer
reproduces the run that it did, so the planted bugs are the evidence that the seeds still find faults. The simulator kept all of them.

## Stricter, or mechanical

Stricter: the failed-sync model of `memfs`, data files in every storage fault, derived index keys, compaction faults,
`TestRulesUpgradeWaitsForReplicas`, `TestVersionGaps`, and promisecheck's final retirement.

Mechanical: moved planted substitutions, the short message forms in scripts, breakpoints and `WithholdFrom`, `DisputeNotice` lines,
the `owner_address` column, the field path of `silent_state_divergence`, the fault reports of the fake in
`TestFaultyControllerCannotHideItsTaint`, and the new segment sizes.

## The reviewer's own change

After its timed part, the load generator read up to 256 histories at once. On a saturated machine
they waited for the new query budget until one timed out, which failed an upgrade run. It now reads the same histories, 8 at a time.
A second reviewer accepted that: the same 256 samples reach the checker, and a failed read still fails the run.

## A gap in the fixtures

The pinned result digests of the ledger tests use rules version 0, and the data directory fixtures have no evidence or admission. So a
change of execution under version 1 could pass them. `TestRecordedBlocks` now replays the scripts and five random schedules that
`b3ceb6e` executed; its recorder was added to that commit's `network_test.go` with `go test -overlay`.

A larger replay ran once. Of 1,046 ledgers from that commit's ledger tests (71,370 blocks), one differed, because its test sets the
height by hand. All 1,648 chains of honest ledgers from its simulator reproduced their certified headers. 57 of them first failed, and
passed with the 512-byte batches that their seeds had drawn.

## Changes after 2bbb9f7

The second reviewer wrote none of these either, and read the diff of every changed test in `internal/testkit` and `tools/promisecheck`.

One check was weaker. A certified read no longer has the open order's ID, so promisecheck matched an `OUTGOING` view by its destination. That also accepted
a stale view of an earlier, refused order to the same destination. The view must now have the version that the saved order consumed, which only one order
can export. A new altered record passes the weaker check and fails this one (run).

| Test | Change | Why it is as strict |
|---|---|---|
| Chaos `hasHaltedOnOwnFork` (earlier) | `ErrForked` explains an exit, beside `ErrDiverged`. | Only at a dishonest ledger, and only as the last log line. Both are the required halt on the ledger's own fork; the height of the conflicting header selects one. |
| End-to-end `TestRetirement` | The claim is the proof that the buyer's CLI kept. The forker's receipt is split and merged first. | The faults, their order and every earlier assertion remain, and four are new. |
| Simulator's check for a recovery without a cause | It runs after the replica's step, at the same simulated time. | A recovery needs a committed block to end, so it is still visible. |
| `WithColdFiles` | It also sets `MaxLogBytes`. | That keeps the old checkpoint interval of 8 KiB. |
| `WithFrequentCompactions`, `DamageHeight` | 64 KiB of recent commits; the bit flips in the compressed form. | Compaction reads both memory and the log. A field that is not found still fails the run. |
| Channel `network_test.go`, and the test of forged deliveries | One endpoint checks a block again; four must reject instead of three. | Stricter. Each endpoint now checks every delivery that it is given. |
| `TestEarlierViewChangesDoNotDelayTheReplacementOfASlowLeader` | A second case delays 10% of the packets. | The first case is the old test. |
| `TestOneIssuerCannotFillAnotherLedgersMemory` | The announcements of a memory shortage are dropped. | An honest source now sheds before the quota applies, and a dishonest one would not. The assertions remain. |
| `TestLaggingReplicaHaltsAtAFork`, `TestRestartedAuditorFindsIssuerDoubleSpend`, promisecheck's `archive_returns_adjacent_block` | Helpers were extracted, and the substitution moved. | Mechanical |

The second reviewer changed one test. Promisecheck's old-disk phase killed a ledger, and required each replica's own backup to
reach the height that all four had reported. A replica that commits a block without voting syncs it later, so `replica adopt` rightly refused one backup.
One replica may now take a peer's backup, as the manual says. The height and the timing are the same, and a second refusal still fails the run.
A third reader, who wrote neither change, accepted it, and also `checkRecoveryHasCause`, which makes the same test of the same replica at the same simulated time, after its step.

## The two changes of 9872a4d

A fourth reviewer, who wrote neither the tests nor the system, judged these.

**`TestOldDisks/four_old_directories`: the old test was wrong, and its replacement was weaker in one respect.** The old test required replica 0 to refuse
`replica adopt --height 0`. Under load, that replica once had not voted for the transfer. Its old directory then reached its mark, and was adopted.

That is safe. Such a directory holds everything that its replica signed, and the three voters' marks still refuse theirs, so no quorum forms. In a temporary test,
replica 0 was down during the transfer, and a copy of its directory was adopted at height 1. The other three adoptions were refused, and a second sale got no answer for 12 s (run).

The replacement checked three or four refusals instead of one, but took the voters from the replicas' own logs. With a planted bug that freezes the mark of replica 0,
the old test failed and the replacement passed (run). The reviewer added that every signer of the transfer's certificate must refuse. That implies the quorum, and fails with the bug (run).
[A fifth reviewer](bugs/b113-changed-tests.md) added a case with fixed signers.

**The simulator's `StartDuplicate`: as strict.** It now copies `mayHaveDamagedFile` with the disk. Without the change, seed 212 of `TestCheckpointSeeds` fails when
the duplicate of replica 1/0 rejects the file that the simulator had damaged 0.6 s earlier (run). That is the required behavior. The flag excuses only `ErrDamagedFile`,
and only on a disk with injected damage. The seed, the schedule and the other checks are the same.

`TestBackupOfAReplicaThatPrunes` failed once without a snapshot in its log. The checkpoint interval now follows the state's size, so its four segments need not
make one due. It now keeps issuing 1,000 receipts at a time while it waits for the pruning. The assertions are the same. [A fifth reviewer](bugs/b113-changed-tests.md) accepted it.

## Changes with rules version 3

The fifth reviewer wrote none of these, and read the diff of every test, script and simulator file that changed between `9fe2ba7` and `0ff5fab`.
Four were weaker, and are restored. Nobody else has reviewed the restorations, which remove no check.

| Test | Loss | Now |
|---|---|---|
| `TestRandomSchedulesUnderRequireConfirmed` | Half of the seeds that upgraded from rules version 1 started on version 2 instead. | Each odd seed runs from both. |
| `TestPendingOrdersAreBounded` | It delivered one `Export` per block, because a burst now fills only 11 of the 32 MiB. | The burst runs too, and must stay within the limit. |
| `TestReleasedNetworks` | The retry hides no mismatch. But the upgrade now turns the policy on, so no test was sure to see the warning of `status`. | `TestPolicyChange` requires it. |
| Planted bug `no_pace_timeout` | The new substitution disables two timers, so nothing was planted in the pace check alone. | Consensus plants the old one, and `TestBacklogPace` catches it (run). |

| Test | Change | Why it is as strict |
|---|---|---|
| Planted bug `no_follower_quota` | A further case of `TestBacklogs` | The other cases are unchanged, and this one catches it (run). |
| Planted bug `replayed_report_after_wipe` | It removes both guards of a wiped disk. | It is caught, and `two_lost_replicas` catches the old substitution (runs). |
| Eight other planted bugs of the ledger and the client | The substitution or the expected output follows the code. | Each is caught (run). |
| `TestRetirementIgnoresSettleThatArrivesAfterCollection` | The inputs come from other ledgers. | A local swap now waits for its issuers, so it had no `Settle` to ignore. It catches `messages_after_seal` (run). |
| `TestRetirementInRandomSchedules`, `TestRetirementDoesNotHalfApplyAProvenTrade` | They repeat the command without a claim that it cannot apply. | That order still counts as recorded, and the final checks are the same. |
| End-to-end `TestRetirement` | The claimed sale comes from a client that does not wait for the issuer. | No other client gets that proof. The faults and assertions remain. |
| `TestOverloadIsRejectedAndDrains` | It sends a batch if none is open. | The old loop hung in that state. |
| Promisecheck's overload | It fills the client's window before the last ten calls. | That establishes the shedding that the rule needs. It no longer shows that the burst alone is shed. |
| `TestPowerLossKeepsMarkBound` | The mark must survive, instead of not being synced. | The behavior changed (B88). |
| `TestBackupDuringACompactionIsComplete` | The compaction runs at each of the first callbacks, instead of at every third. | The number of cases now follows the files. |
| Script `outgoing_id_blocks_order` | The issuer's channel is blocked at first. | Its expected output is unchanged. |
| `TestOnlyUnreportedExpiryIsRenewed`, `TestOnlyUndecidedRequestIsReplaced` | Replaced | They required the renewal that caused B18. |
| The simulator's exemption for a retired honest ledger, and its comparison of archives without outlines | New | Only the new seeds use the first. Earlier entries had no outlines. |
| Six more lies in the catalog | Each old lie is drawn 27% less often. | All ten dishonest planted bugs are still caught in their 300 seeds (run). Two were caught only past the 30 seeds of CI. |

`TestFaultScenarios/key_proof`, `TestVersionGaps` and `TestSearchWhileAnEarlierControllerIsDown` are stricter. The other changes add cases or follow new signatures and flags.

## Six later changes

A model that wrote none of them checked these. Nobody else has reviewed its three repairs.

| Test | Verdict | Evidence or repair |
|---|---|---|
| Promisecheck accepts a refused proof of the dishonest ledger | Weaker, and correct: the old rule rejected the documented refusal. | An honest ledger's refused proof and any exported proof that does not verify still fail. Without `IsMalformed`, its test fails (run). |
| 60 dishonest seeds instead of 30 | Stricter | They catch 11 of the 12 planted bugs. `challenge_never_overdue` needs seed 104, but `TestUnansweredChallenge` catches it in CI (runs). |
| The expected output of `return_is_no_arrival` | **Weaker.** No planted bug reached the check for overdue challenges of honest ledgers. | Seed 9 still does, but earlier seeds ended the run. It now continues, and expects the old output (run). |
| `TestAdoptionIsStoppedByACertificateThatOnlyAcknowledged` | **It passed without its fix,** unless `-swap-policy` was set. | Under `require_confirmed`, the later block also delivers the `Settle`. It and its twin for images now use fast ledgers, and all four cases fail without the fix (run). |
| `TestTwoRetiredLedgersDoNotConfirmEachOther` | **It skipped** any `SAVED` after 300 ms. | It extends the client's grace periods instead, and fails 10 of 10 runs without the fix. |
| The grace periods of `TestFindReceipts` | As strict | It fails if the search does not wait. `TestSearchWaitsForSlowLedger` keeps the real period, and fails with one of 100 ms (runs). |
