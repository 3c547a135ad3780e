# The independent check

## Problem

The simulator, the load generator and `tessera check` were written with the system, so they could share its blind spots. The promises in
`docs/guarantees.md` needed a check by someone who had written none of it.

## Design

`tools/promisecheck` reuses the fault injection of `tessera-chaos` and nothing of its workload or checker. Both checkers run at once.

Adding rules to the existing checker would have been less code, but its workload rarely reaches the refusal paths. In the first run, the
standard load had 3,491 saved and 235 refused orders. The new clients got 6,312 `SAVED`, 3,460 `REFUSED` and 470 `PENDING` answers to
submissions, counting repeats. A third of their deadlines are under 400 ms, and a quarter of their steps send two conflicting orders.

No linearizability search is needed: version and status order the steps of a receipt, so one sorted pass checks freshness.

Three bugs planted in production code were each caught on real processes: a timeout reported as a refusal, a read from one replica,
and a settlement that drops its inputs' labels. Each of the nine rules also catches an altered record.

## Runs

One shared 8-core machine, 32 clients unless stated. The runs span several commits.

| Flags | Calls | Result |
|---|---|---|
| `-schedule every_fault.jsonl` | 34,666 | 343 violations. The 20 printed were the checker's error: an `OUTGOING` label rightly names the destination. |
| the same with `-require-confirmed` | 33,644 | passed |
| `-ledgers 5 -seed 2 -seconds 70 -double-spend` | 24,717 | passed |
| `-ledgers 6 -seed 11 -seconds 120 -double-spend` | 51,410 | passed |
| `-ledgers 3 -seed 3 -seconds 150 -rate 250 -receipts 300000 -retention-size 8MiB` | 76,366 | findings 1 and 2 |
| the same, after the first fix | 102,279 | finding 2 |
| the same, after both | 105,723 | passed |
| 8 clients; one ledger partitioned, with its clocks a day ahead for 6 s | | finding 3; passed after the fix |
| `-ledgers 5 -double-spend -schedule every_fault.jsonl`, after fixes 1 to 7 | 43,196 | passed |
| the same with `-manual-endorsement -seed 21` | 125,951 | finding 11; passed after the fix, with 42,123 calls |
| the same with `-seed 538`, at commit 232241b, after fixes 8 to 14 | 42,251 | passed |
| `-ledgers 6 -seed 539 -seconds 70 -double-spend`, at that commit | 37,144 | passed |

No run showed a lost saved order, two controllers, a stale read or an incomplete label.

## Findings

| | Defect | Found by | Fix |
|---|---|---|---|
| 1 | With a pruned archive, 31 orders that expired during an outage never got an outcome. | a run | The SDK remembers a certified height from before the order existed. |
| 2 | `GetOutcome` waited without an error for one saved order at the edge of a pruned archive. | a run | It reports that the request is pruned. |
| 3 | A partitioned ledger whose clocks jumped a day ahead stopped settling, also after the correction. The clock check gave up after 2 s without a reply, and block time never decreases. | reading, then a run | The check has no timeout after a jump. The cost: a replica that was paused for over a minute needs to reach one other ledger. |
| 4 | `exposure` listed 300 receipts where 200 were moving. | a test written for missing receipts | It applies the events between two certified heights. |
| 5 | A lying and a lagging replica together hid holdings. | reading, then a test | The union of three lists, not two. |
| 6 | Any ledger could make `show` report a receipt in transit as `REDEEMED`. | the same | A live record outranks a tombstone. |
| 7 | A faulty controller could show its receipts as untainted. | the same | `FindReceipts` also asks the issuers, which adds one round trip. |

## Wrong guesses

- I expected defects in the restart rules, the read quorum and the race between a deadline and a settlement. Reading and the runs found
  none. Most findings are in queries that combine several ledgers' answers.
- The first fix of finding 4 still counted twice in one of two test runs. A receipt could settle before its destination's scan began and
  yet be scanned as `ACTIVE` at its source. The source's `Exported` events now mark it.
- My checker first excused every "pruned" answer, so only `tessera check` reported finding 1. It now requires one final outcome per order.

## The second pass

A second checker reviewed fixes 3 to 7, ran the documented commands as a script would, and covered what the runs above did not.
`tools/promisecheck` gained swaps, `Endorse` requests and `-manual-endorsement`.

A throwaway Python client used the HTTP API from 16 threads, on 4 ledgers with the `manual` policy. The gateway was killed every 1 to 4 s
while replicas were killed, paused and wiped. The client then repeated every operation under its idempotency key, compared each owner's resumed
feed with a fresh one and with the saved orders, checked labels and holdings, and verified the proofs exported along the way.

| Duration | Operations | Saved swaps | Gateway kills | Key changes (with a peer ledger killed) | Feed events | Proofs | Violations |
|---|---|---|---|---|---|---|---|
| 70 s | 2,624 | 279 | 29 | 8 (5) | 5,824 | 237 | 0 |
| 120 s | 4,821 | 513 | 48 | 8 (4) | 11,053 | 472 | 0 |
| 70 s, after fix 13 | 2,204 | 198 | 27 | 5 (1) | 4,727 | 219 | 0 |

It caught two planted bugs: an ignored idempotency key, and a feed cursor that skips a block. A participant was denied another owner's
holdings and feed, and a revoked certificate was refused. With fix 3, a network whose replicas were all paused for 64 s settled again at once.

| | Defect | Fix |
|---|---|---|
| 8 | Fix 6 was incomplete. A ledger could invent an `OUTGOING` record with a high version, and then a tombstone as its successor. | `FindReceipts` follows every `OUTGOING` record until one ends live. |
| 9 | Spending a spent receipt was an input error, with no outcome and exit code 1. | The order is built from the archived last state, and the ledger refuses it. A local `REFUSED` would have had no certificate. |
| 10 | A malformed receipt ID, quantity or deadline exited with 1, and a malformed order ID with 2. | All exit with 2. |
| 11 | The first run with `-manual-endorsement -double-spend` failed. The lie's script expected an untainted first copy, which needs an endorsement. | The script was wrong. It now endorses that copy, and keeps its assertions. |
| 12 | Fix 7 let a dishonest issuer add an honest ledger to the `tainted_by` that `show` prints. | The SDK verifies the evidence. |
| 13 | The gateway's holdings pages omitted a receipt that moved between them, as the SDK's author pointed out. | All pages come from one listing. The first page now takes as long as all of it, and a cursor does not survive a restart. |
| 14 | After fix 12, `show` exited with 1 if only the controller answered, although an `OUTGOING` receipt must stay readable. | It warns and sets `taint_unverified`. The gateway still returns 503. |

### Review of changed fault tests

| Change | Verdict |
|---|---|
| The demo's partitioned ledger is also split in half, and its height must not change. | As strict: a ledger that commits nothing commits no evidence. |
| A dishonest ledger's replica may exit on its own fork. | As strict for honest ledgers, and only that error is excused. |
| The simulator loses no disk until all four replicas have joined. | **Narrower.** With the earlier rule put back, 14 of 1,000 seeds halt, and none gives a wrong answer. A replica that first starts late now counts as a lost disk, so one real loss in that window needs a rebuild. That buys safety for a recreated disk, and `docs/guarantees.md` states the limit. |

## The third pass

A third checker listed the promises of the documents before reading the tool. The tool lacked the command line, the gateway, listings and
histories of moving receipts, feeds, reconciliation, proofs, order terms, transient disputes, the time from which a taint must show, and
first starts. It now has 17 rules. Each of 43 altered records fails the check that it aims at, and seven bugs planted in production code
are caught on real processes. The new ones are a listing without events, a history without sources, a feed that repeats a block and an
ignored idempotency key.

| Flags | Calls | Result |
|---|---|---|
| 5 ledgers, `every_fault.jsonl -late-start -double-spend` | 33,794 | 1,697 violations from two errors of the checker: a repeated outcome may add a taint, and `reconcile` exits with 1 on the liar's copy. |
| 5 ledgers, 70 s, `-seed 1 -double-spend` | 32,837 | passed |
| the same with `-seed 2 -manual-endorsement` and no liar | 22,203 | passed |
| the same with `-seed 3 -rate 1000 -retention-size 8MiB`, default policy | 46,864 | 43 `progress` violations: the checker did not read the order ID from a `pruned` error. See the limit below. |
| 4 ledgers, `every_fault.jsonl -rate 1500 -retention-size 8MiB` | 31,928 | passed, with 56 snapshots written and 33 loaded |
| the same with `catch_up.jsonl` | 35,338 | passed, with one state transfer |
| 40 ledgers on 32 cores, `every_fault.jsonl -late-start -double-spend -workers 96 -rate 2000`, at 381e9b0 | 142,542 | passed, beside 127,050 saved orders of the background load |

| | Defect | Found by | Fix |
|---|---|---|---|
| 15 | `holdings` and `exposure` could list an ID twice among honest ledgers. The receipt left the selection and returned in three hops, between the reads of two ledgers' events. | reading, then a test; no run hit it | A new duplicate causes one more round of events. |
| 16 | The documents said that a recreated disk signs twice only with a liar. Two recreated disks and a replica that never ran do so without one, in the first release too. | a script | The documents. The case is indistinguishable from a new ledger. |
| 17 | The documents said that an older binary halts on an upgraded ledger. It opened a snapshot of rules version 1, and replayed five blocks before it halted. | a rolling upgrade | The documents. |

A limit showed too: with under two hours of archive, a gateway's retry of an expired order can end as `pruned` and never as `REFUSED`.
Only the client that built the order knows a height from before it, and the idempotency file does not store that height.

### Attempts that found nothing

| Target | Method | Size |
|---|---|---|
| Ed25519 verifiers | IFMA, AVX2 and the library against a separate ZIP-215 implementation, with extreme scalars and encodings, batches of up to 512 and long-lived key caches | 1,095,386 signatures each |
| Signer and arithmetic | The existing fuzz tests, 150 s each | 356,884 signatures; 2.5 million arithmetic cases |
| Fast paths | Mutated and misrouted messages, against the general path and the first release's code | 2,428,929 blocks with equal digests |
| First start | A liar's random join records with crashes, with an empty disk, and with a recreated disk | 1,500 seeds each. A planted join on one denial fails 32. |
| Execution during a sync | This check under the race detector, with the thresholds for parallel work lowered to 2 KiB and 4 messages | 3,006 calls |
| Rules upgrade | Under 1,000 transfers/s of the released client: one ledger upgraded replica by replica, one left mixed, one left old | 78,036 saved orders |

`FuzzVerify` made only 191 executions in its 150 s, so the seeded comparison replaced it. My first liar omitted its certificate but kept
its height. A replica answers each such status with a probe, and the liar's two processes doubled them without end.

### Review of changed fault tests

| Change | Verdict |
|---|---|
| The simulator loses disks during first starts again. | Restored: the rule and its monitor equal those before 1341196, and one check is new. |
| Random seeds reject any dispute; taint during a flood is due in 2 s, not 5; padding no longer postpones the censorship timeout. | Stricter. |
| The lie scripts and the demo use `ReadClaims`. | As strict. `Read` would now add the client's own evidence. |
| Bandwidth limit, chunked final reads, the liar's queue of withheld messages, patterns of planted bugs | As strict: the same parameters, and the same bugs. |
| A step's leader falls silent, and ignores other ledgers' heads. | As strict: a case still fails unless the records show its phase. |
| `normal_case` has three more syncs at the first start, `late_first_start` one more empty block, and a lease pins more of the log. | New behaviour, asserted as exactly as the old. |
| `withheld_statement` waits 64 s for a dispute, not 4. | **A weaker promise**, tested as exactly: a liar that silences its channel delays a dispute to 60 s. In exchange, a backlog causes none. |
| A status carries the complement of its unjoined set. | No test changed, but the simulator's liar inverts single bits and so can no longer lie about that set. `TestFalseJoinRecords` does. |

## The fourth pass

A fourth checker compared the promises with the tool, and found four without a rule:

| Promise | Rule | Planted bug that it catches on real processes |
|---|---|---|
| Unrelated receipts keep moving during an outage. `progress` looked only at the end of a run. | `isolation` | A search waits for an earlier controller. |
| `show` returns the controller's record. | `search` | It returns the first answer. |
| An answer that could not be verified says so. | `unverified` | A search hides the unavailable ledgers; a fault report never expires. |
| `require_confirmed` saves nothing unconfirmed. | `order_terms` | The policy is ignored. |

The record has no times of scheduled faults, so the tool now adds two outages of its own. All 12 planted bugs are caught. The one for
`isolation` survived at first: my client moved the receipt before it searched, which replaced the tombstone that named the killed ledger.

One 8-core machine, shared with a soak. Each run passed both checkers. 2f15760 has the production code of 03dd559, with some functions
moved between files. The runs at 03dd559 overloaded the machine, and had the weaker `isolation` client.

| Commit | Flags | Calls | Saved background orders |
|---|---|---|---|
| a2aa3a3 | 5 ledgers, `degraded.jsonl -seed 901 -workers 24 -double-spend` | 17,186 | |
| 03dd559 | 40 ledgers, `every_fault.jsonl -seed 911 -rate 100 -late-start -require-confirmed -double-spend` | 16,576 | 6,588 |
| 03dd559 | 40 ledgers, `catch_up.jsonl -seed 912 -seconds 70 -rate 600 -receipts 1000000 -retention-size 8MiB -workers 24` | 41,161 | 64,031 |
| 2f15760 | as seed 911, with `-seed 913` | 27,785 | 6,588 |
| 2f15760 | as seed 912, with `-seed 914 -workers 32`; 84 snapshots written, 53 loaded, one state transfer | 60,708 | 64,029 |
| 2f15760 | 40 ledgers, `degraded.jsonl -seed 915 -rate 200 -workers 48 -double-spend` | 44,531 | 12,728 |

In both runs under `require_confirmed`, the honest ledgers saved 0 of 39 copies of a sold receipt, and 1 of 39 copies of one that the liar held.

| | Defect | Found by | Fix |
|---|---|---|---|
| 18 | A longer snapshot interval halted a ledger in a rolling upgrade. With one replica down and one lagging, an old and a new peer offered the snapshots of heights 228 and 617, and a transfer needs two equal offers. An issuance was `PENDING` after 30 s. Four old replicas recovered. | reading, then a run | Reverted before its release. The lagging replica then installed a snapshot from the mixed peers. A test pins the schedule. |
| 19 | The first and second release differ in the same way. In one run, the heights were 818 and 1,212. That replica still caught up, probably from an unpruned log. | the same | None; `docs/guarantees.md` states the limit. |
| 20 | For a redeemed ID, `show` returns a liar's planted `ACTIVE` record without a mark, although all ledgers answer. The code treats a consumed ID alike. | reading, then a test | The documents. The label names the liar, which could as well invent a new ID. |

### Attempts that found nothing

| Target | Method | Size |
|---|---|---|
| One set of handlers instead of a fast path | Digests of messages, events, writes and snapshots against the second release, on new seeds with liars and mutated messages | 2,500 seeds with 1,642,367 blocks; workloads on 2, 40, 70 and 200 ledgers |
| The same | Two old and two new replicas per ledger, an old and a new client, baskets, merges, three issuers per hot receipt, and restarts on the other version's data | 156,780 saved orders |
| Backpressure, a faulty ledger's quota, history pages | Reading only | |

### Review of changed fault tests

| Change | Verdict |
|---|---|
| `withheld_statement` drops one statement instead of blocking the channel, and `silent_source` has the blocked channel. | The original was wrong: its 3 s rule fails `TestCensoringLeaderCausesNoDispute`, `issuer_restart` and `slow_channel`. The replacements are as exact: a delay of 4.5 s fails, and so do timeouts of 54 s and 66 s. But the new liar answers probes, so **the promise stays weaker** for a silent one. Of the simulator's tests against false disputes, only `source_restart` needs more than 12 s. |
| `backlogged_issuer` blocks the probe. | **Weaker**: it passes without the backlog rule. `TestLiarPostponesDisputeUpToTimeout` and the new `backlog_restarts_silence_timeout` do not. |
| `no_dominant_sender` has four small senders instead of one large one. | The old input is a flood by two ledgers, so its result had to change. The new one is stricter: it fails with a threshold of 70%. |
| Planted bugs of the fast path are now in the common handlers. | As strict: all 17 have a counterpart, three are new, and all are caught. The first release's digests replace the second implementation as the reference, so new inputs have none. |
| The other planted bugs have new patterns, and the key proof test has a start without the proof. | As strict: the same bugs, and the old assertion remains. |

### As a new user

At 35c6470, with empty module and build caches, all of these worked: `go run ./cmd/tessera demo` (51 s) and `go test ./...` (178 s) in a clone;
every command of the tutorial; `demo` from a linux/amd64 release archive and from `go install` with a local git URL; and `examples/transfer` as a separate module.

## The fifth pass

A fifth checker covered the release with compaction, checkpoints, policies, shedding and retirement. Earlier passes ran at up to 2,000
transfers/s, and excused every "pruned" answer that had an outcome. The tool now counts its checks, and has a rule for each of these promises:

| Promise | Rule | Planted bug |
|---|---|---|
| A policy change applies from its block on, and any client can read it. | `policy`, `order_terms` | A change keeps `require_confirmed`. |
| One old disk recovers by itself; with two to four the ledger waits, and the documented recovery loses nothing. | `old_disk` | Every directory counts as proven. |
| A shed order has no effect. | `overload` | The SDK sends it anyway. |
| All history is kept, also on rebuilt replicas. | `retention` | A rebuilt replica copies no history. |
| Compact files serve outcomes, histories, endorsements and feeds. | `compaction`, `complete_label` | The archive returns the adjacent block. |

The full-size runs had 40 ledgers on 32 cores, unprivileged, with `peak.jsonl`, policy changes on every ledger, 30,000/s offered, a burst of another
80,000/s, the old disks and a retirement. The disk of 23 GiB and a limit of 7 minutes allowed only 1.8 million receipts and 2 million consumed IDs.
No ledger lied in them, and the outages, the final reads and the retirement follow the peak load.

| Run | Calls | Result |
|---|---|---|
| 3 ledgers, random faults, `-seed 5101 -rate 2500` | 22,149 | Finding 23. The final read of the background load also timed out, while the recorded scans shared its certificate's budget. |
| 4 ledgers, `every_fault.jsonl -seed 5103 -policy-changes` | 18,084 | Finding 22. |
| 3 ledgers, aged, policy changes, old disks; once with an overload | 9,802; 8,055 | passed |
| Full size, `-seed 5201` | 186,365 | Findings 24 and 25, with 990 violations of `no_dispute`. The peak load averaged 7,760/s. Cut off in its final phase. |
| The same after fix 24 | 118,730 | No violation and no challenge, but it **failed** on finding 26. The peak load averaged 25,378/s through all faults, 3.7 million transfers. |

The last run checked `history` 467,303 times, `single_control` 431,059, `listing` 388,532, `fresh_read` 273,965, `complete_label` 232,774,
`progress` 197,690, `interface` 117,731, `no_dispute` 107,724, `taint` 106,549, `bounded_label` 106,392, `feed` 73,568, `atomicity` 68,392,
`final_outcome` 60,895, `compaction` 24,523, `retention` 17,998, `order_terms` 12,942, `idempotency` 6,857, `policy` 5,625, `reconcile` 1,679,
`search` 787, `unique_warrant` 541, `overload` 108, `unverified` 35, `retirement` 24, `isolation` 15 and `old_disk` 7.

| | Defect | Found by | Fix |
|---|---|---|---|
| 21 | A replica on a new disk was ready before it had the archive, and nothing showed the gap. Replacing the disks in turn, as documented, lost the history for good. | reading, then the simulator | `/ready` waits for the copy; a status line, metrics and an alert. |
| 22 | A replica exited with `EINVAL` just after a restart. `os.File.ReadAt` continues a short direct read at an unaligned offset, which fails if the log has grown meanwhile. | a run | That read ends at the unaligned size. |
| 23 | `tessera check` took each shed order for one without an outcome: 45,347 violations. | a run | The outcome `SHED`, which must explain no state. |
| 24 | After outages of 15 to 25 s, the network stayed saturated for over four minutes, until I stopped the auditors. Their lagging feeds broke the paths of honest receipts. The searches for those took 56% of the machine, mostly to restore compacted proofs, and shared four archive slots with the feeds. Three honest ledgers missed challenges and were disputed. | full size, with a profile | One search at a time per certificate. While any feed lags, investigations are spaced by the receipt's number of moves. |
| 25 | A few receipts were `OUTGOING` or at a later version than the load generator expected. By reading: an order that is shed until its deadline ends with `ErrOverloaded` on the destination's proof alone, so its source may have exported it. | full size | **A weaker promise**: the outcome has the reason `expired`, and the caller reads the inputs again. Waiting for the source's proof would add searches to an overload, and block while the source is down. A bounded wait has since [restored the promise](admission-control.md#what-erroverloaded-promises). |
| 26 | Two orders ended with `ErrPruned` without a retention size. By the logs, three rebuilt replicas in turn had not yet copied the block of their export, and the SDK never asks again. | full size | Such a replica answers `UNAVAILABLE`. |

My first fix of 21 failed its own test: it took a lack of compact blocks for a lack of all, but peers have that form only once a window
of 64 heights is complete. The planted bug for `retention` survived at first, presumably because the rebuilt ledger was small enough to be replayed from block 1.

Not fixed:

- A search of a receipt's moves is charged 2 ms, whatever it reads. Twelve seconds without CPU time for an answer still dispute an honest ledger.
- An auditor challenges, and alerts about, an honest exporter that is merely unreachable.
- After an order's deadline, a replica that is copying history still answers "not covered". With another replica down, that can give `ErrPruned`.
- By reading: a lying replica can renew a snapshot lease without end, which stops its peers' compaction.

### Two more full-size runs, both failed

The run at `eb68060` was cut off after 380 s, in its final phase. Before that it had 70 violations of `no_dispute`. Auditors had challenged ledger 3 while its four
old disks were being recovered, and after its return it was disputed for 14 s. We guessed that its archive searches were too slow on the saturated
machine. A replica now signs after 4 s that it cannot read the blocks; a simulator test shows that case, but not that it was the cause.

The run at `fd64274`, with that change, was worse. The last disk was replaced after 3.5 minutes, and the peak load had still not finished when the run
was stopped at 9. The auditors had logged 922 challenges, all of honest ledgers, and 254,527 orders had met an unresponsive destination. Whether
any ledger was disputed is unknown, because no rule was evaluated and the logs were not kept. It resembles finding 24, in which the auditors' searches
sustain the overload that causes them; a ledger that never recovered would fit too. In both runs the disk briefly fell to the 2 GiB at which replicas shed orders.

## The final runs

A sixth checker, who wrote none of the system, made the last two of these runs. All had one machine with 32 cores, IFMA, 63 GiB of memory and 23 GiB of disk, and ran unprivileged:

```sh
promisecheck -ledgers 40 -seconds 45 -schedule peak.jsonl -seed 5201 -rate 200 -receipts 20000 -workers 32 \
  -peak-rate 30000 -peak-receipts 1000000 -consumed-ids 2000000 -overload-rate 80000 -policy-changes -old-disks -compaction -keep
```

| Commit | Settings | Result |
|---|---|---|
| `2bbb9f7` | default | **Failed** `no_dispute` 68 times; see [the cause](challenges.md#honest-ledgers-were-disputed-at-full-size). Its time limit then cut it off, so its other 43,036 violations come from an incomplete record. |
| `e2a6a76` | default | **Failed**: no dispute, but over 300 challenges, and the machine ran [out of memory](memory.md). No rule was evaluated. |
| `6fc3311` | `GOGC=50` | Passed. An auditor challenged ledger 3 once, while it was stopped for the copy of its disks. |
| `9872a4d` | default | Passed in 7 min 39 s. |
| `9872a4d` | `-seed 5202 -require-confirmed=false` | Passed in 8 min 1 s. |

These were the only two runs at `9872a4d`, and neither was cut off. The three passing runs had no violation in either checker, and no failed operation in any load.

| | `6fc3311`, `GOGC=50` | `9872a4d`, default | `9872a4d`, seed 5202 |
|---|---|---|---|
| Recorded calls | 113,750 | 111,730 | 124,075 |
| Challenges in the auditors' logs | 1 | 0 | 0 |
| Disputes in the replicas' logs | 0 | 0 | 0 |
| Peak load: transfers/s, of 30,000 offered | 18,865 over 205 s | 18,607 over 216 s | 19,952 over 246 s |
| Peak load: p50 and p99 | 442 ms, 25.4 s | 475 ms, 26.5 s | 447 ms, 23.1 s |
| Burst: transfers saved and dropped | 456,017; 400,479 | 413,805; 515,955 | 549,777; 443,878 |
| Replicas' peak resident memory before the burst, GiB | 29.8 | 34.3 | 37.5 |
| Least available memory, sampled every 10 s, GiB | 12.5 | 9.9 | 10.1 |
| Least free disk space, GiB | 5.4 | 6.7 | 4.8 |

Each of the 26 rules was checked this often:

| Rule | `6fc3311`, `GOGC=50` | `9872a4d`, default | `9872a4d`, seed 5202 |
|---|---|---|---|
| `atomicity` | 58,395 | 53,653 | 57,293 |
| `bounded_label` | 107,731 | 111,365 | 120,599 |
| `compaction` | 19,521 | 16,741 | 18,287 |
| `complete_label` | 244,346 | 256,020 | 282,411 |
| `feed` | 64,166 | 59,694 | 63,696 |
| `final_outcome` | 56,873 | 55,658 | 61,301 |
| `fresh_read` | 231,002 | 221,351 | 236,230 |
| `history` | 290,064 | 269,188 | 334,049 |
| `idempotency` | 6,379 | 6,446 | 7,108 |
| `interface` | 112,814 | 110,785 | 123,034 |
| `isolation` | 10 | 15 | 10 |
| `listing` | 453,385 | 505,015 | 545,426 |
| `no_dispute` | 108,951 | 112,600 | 121,987 |
| `old_disk` | 7 | 7 | 7 |
| `order_terms` | 11,291 | 9,690 | 6,872 |
| `overload` | 122 | 104 | 99 |
| `policy` | 7,722 | 8,106 | 9,387 |
| `progress` | 173,807 | 168,626 | 182,272 |
| `reconcile` | 1,678 | 1,880 | 1,678 |
| `retention` | 16,679 | 16,267 | 17,902 |
| `retirement` | 24 | 24 | 24 |
| `search` | 737 | 676 | 820 |
| `single_control` | 378,986 | 366,487 | 397,323 |
| `taint` | 107,887 | 111,536 | 120,790 |
| `unique_warrant` | 513 | 499 | 491 |
| `unverified` | 24 | 26 | 20 |

At `9872a4d`, every logged error came from the injected log damage or the full disk. In the default run, 31 retries of the peak load were refused as `input_not_active` or
`input_mismatch`, and succeeded later. The generator allows that, because a source may export an attempt that its destination has refused. That load has no record, so the cause is unconfirmed.

What these runs do not show:

- A sustained 30,000/s. The averages include the kill of all 160 replicas, the burst, the stopped ledgers and the drain of the backlog.
- A network of 20 million receipts or of real age. It had 1.8 million receipts, and ledger 0 was aged by 2 million consumed IDs.
- A dishonest ledger. Three replicas lied, but `-double-spend` and `-policy-changes` exclude each other.
- One policy throughout. `-require-confirmed` sets only the initial policy, which then changes every few seconds.
- The two outages, the final reads and the retirement under the peak load, which ends before them.
- That honest ledgers are never challenged. An auditor still challenges an unreachable exporter.

## Left as limits

A ledger that starts with clocks far ahead and reaches no other ledger still commits that time: waiting would keep a network's first
ledger from starting. The other limits are in `docs/guarantees.md`.
