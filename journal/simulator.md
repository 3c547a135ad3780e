# The simulator

## Problem

The models behind the design covered neither the code, nor snapshots, key epochs, channels, execution or torn writes.
Real processes are too slow to search schedules, and do not replay a failure.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| What runs? | The production replica and storage, on an in-memory file system | A model of storage: torn writes and repair were the unmodelled part |
| Signatures | Symbolic: the key followed by the digest | Ed25519, which adds cost and no schedules |
| Liars | A wrapper that alters a production replica's inputs and outputs, and a second process with the same key | A separate adversary that executes blocks. It would need a second replica implementation, and could not run in `tessera-chaos` |
| Two controllers or none | Merge the ledgers' event lists in causal order after the run | Checking in order of observation: a replica can send a certificate and lose power before its commit is observed |
| Promises | The checker of `tessera check`, fed by the simulated client | A second checker |
| Planted bugs | Source substitutions with `go test -overlay` | Switches in production types |

Checks close to the cause matter more than seeds. A missing sync needs a rare schedule to become a fork, but the replica
soon sees its own forgotten vote. With the checks "recovers only after an injected loss" and "signs once per round", each
of the 11 planted bugs that random seeds must catch failed within the first 25 seeds. The twelfth, a read that ignores the
replica's last vote, has a scripted scenario.

## Cost

A seed makes about 160 blocks and 640 commits. The aim was tens of milliseconds, and was missed: 2,500 seeds without
snapshots took 135 ms of CPU each, and 1,500 with them 149 ms, on a busy 8-core machine. About 60% is in the replicas' own
`Advance`, so a faster event queue would gain little. On 32 cores, 20,000 seeds took 164 s.

## The large run

At commit 00246fe, 99,999 of 100,000 seeds passed on 32 cores, and all 70 counters were reached. Seed 21359 failed because
porcupine's search timed out: that limit was on the wall clock, and the process had been suspended for minutes. The seed
passes in 0.2 s when replayed at that commit. The simulator now runs the search without a time limit.

## What it found

- A ledger stopped when its replicas restarted with new keys before the key change's certificate was synced
  (`two-vote-rounds.md`).
- In 1 of 20,000 seeds, a client waited for good. Its order's refusal was pruned, while a later export of the same order by
  the same ledger was still in the archive, so the replica waited for a refusal that had already happened.
- A replica answered with a retryable error, without end, for a decision whose block was pruned.
- After the large run, a new rule made a replica wait for another ledger to confirm a forward step of its clock. In 2 of
  3,000 seeds it waited for good, because it asks only replicas of its own index and all of those were silent. Two replicas
  of its own ledger can now confirm the step. Then 6,000 seeds and 3,000 with dishonest ledgers passed, at commit 7e4e806.

## Errors in the simulator itself

- The final read ran once no event left a receipt `OUTGOING`. A source's tombstone has no event, so the read could come too early.
- The simulated operator installed a new replica key only after the outcome of the key change. With a silent liar, the ledger
  had no quorum until then, and one seed needed another block for that outcome. It now acts on the verified epoch chain.
- After the large run, a change to the fault budget counted every liar as recovering, so no honest replica lost its disk,
  in the run at 7e4e806 too. All counters stayed above zero; only the planted bug "a wiped replica votes" showed it, by
  surviving 2,000 seeds. Wipes of honest replicas now have their own counter.
  With that fixed, 1,600 seeds and 800 with dishonest ledgers passed at commit 9a66e61.
- The first 100,000 seeds with dishonest ledgers, at commit 4b8cb9a, had 7 failures: a 3-hour time skip expired the simulated
  auditor's evidence request, and it did not resubmit as the real one does. An independent check confirmed that the fix alone
  makes those seeds pass, and that a planted bug fails the same 24 of 60 seeds with and without it. That check also found that
  the real auditor stopped once *any* ledger had the evidence, even a colluding one. It now continues until all have it; no test
  covers that case yet. All 100,000 seeds then passed at commit 61a989c.
- The simulated operator read the new epoch from the responding replica's memory when the outcome arrived. In seed 70038 that
  replica had just restarted on an old disk, so the key was never installed. It now uses the outcome's proof (`key-change.md`).
- With a retention size of 32 KiB, an outcome can be pruned before the client has it. The client then takes the outcome from
  the observed blocks, because the checker needs one. A real client is told that the history is pruned.

## The final large runs

At `03dd559`, 100,000 seeds passed with all 72 counters reached, and so did 100,000 with dishonest ledgers. Each set ran as four processes
of 25,000 seeds. At `7c51735`, 3,000 slow-link and 3,000 large-block seeds passed, and every planted simulator and consensus bug was caught.

With the replica code of `5212619`, 53,750 honest and 53,750 dishonest seeds passed before the time ran out, at about 45 seeds/s on 8 cores.
They ran in batches of 250, so no batch required every counter. One of 500 checkpoint seeds failed, because a duplicate process did not inherit the simulator's record of injected damage.
