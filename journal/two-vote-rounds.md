# Two vote rounds, one sync

## Problem

Forty ledgers share the machine, so the fixed cost of a block matters more than the cost of its contents.

## Options

These figures come from the prototypes and models that preceded the code.

| Option | Result |
|---|---|
| CometBFT v0.40.1 | 2.1 cores for one ledger's share of the peak, and 0.22-0.67 cores idle. About 11 syncs per block. |
| One vote round (possible with four replicas) | An exhaustive check of one height passed, which was misleading: with several heights and restarts, 8,086 of 20,000 schedules failed and 439 forked. Ten fixes gave 0 of 1,000,000, but made two syncs serial, and one equivocation with one lost disk could halt a ledger for good. |
| Two rounds, prepares not synced | The first text failed 2,809 of 50,000 schedules, and its forks showed only in scripted ones. The fixed text failed 0 of 2,000,000. Chosen. |

Each defect of those models is a script in `internal/consensus/testdata/scripts`. `TestPlantedBugs` puts 21 defects back,
and the matching script fails for each.

## What a block costs

The script `normal_case` counts one sync per replica and 16 verified signatures per block, over four replicas. Verifying
every signature in every message would take 27: 3 in proposals, 6 at the leader, and 18 in locks and certificates.

| Change | Verifications saved |
|---|---|
| The proposal carries no prepare. TLS authenticates it, and the leader's prepare arrives in the lock. | 3 |
| The leader verifies only once a quorum is possible, and only two signatures. | 2 |
| A follower replaces one signature of a lock or certificate with its own. | 6 |

Rejected: trusting the leader's signature in a lock because the lock came from the leader. The follower would be safe, but
its report could then hold a lock that no other replica accepts.

## Deviations from the starting design

- **Timeouts are durable and unsigned**, where the design signed them and relayed the three that started a view. A replica
  syncs its timeout and repeats it in each status, and joins two peers. So if one honest replica sees three, all do. This
  removes timeout certificates, and the question of which key epoch signs them. It costs one sync per timeout.
- **Receiving only records; `Tick` acts.** A slow follower that finds a block and its certificate in one burst skips the
  signature checks and the sync of that block.
- **A leader's own timeout is enough.** It could force the view change by silence anyway. A restarted or wiped leader is
  replaced without waiting for a timer.
- **The timeout adapts** to three times the slowest recent commit, and ignores time in which the process did not run.
  Censorship has its own timer, so a leader that crawls to lengthen the timeout is still replaced.
- **A broken connection to the leader is a timeout.** The adaptive timeout is longest at the peak, which is when a killed
  leader must be replaced fastest. It takes two replicas, so one bad link changes nothing.
- **The leader prefers reports with locks.** Otherwise a replica with a minority lock would hold its reads on an idle ledger.
- **The first start has no prepare limit**, so a new ledger stays in view 0.
- The Core calls small interfaces, and does not return effects. It can then send the prepare before it executes the block,
  and the lock before its own sync.

## Failures

- Random schedules with two processes under one key reported a fork in 4 of 20,000 seeds. The wrong guess was a hole in the
  report rule. The liar had been given a copied disk with a lock of the current round. It voted for that block, proposed
  another, and attached the first block's votes to the second header, in its own log only. The prepare limit keeps an honest
  replica out of that state; a replica now also refuses to prepare in a round whose lock it holds.
- The models had no key epochs. In the simulator, three replicas restarted with new keys while the certificate of the key
  change was in nobody's synced log. The old keys were needed to certify it again, so the ledger stopped. That commit is
  now synced at once.
- The censorship timer took a backlog for censorship. On 12 machines, a ledger that was draining 15 s of input in full blocks
  changed view 8 times in 50 s. Blocks of 512 KiB or more now postpone that timer, by at most 30 s, which is therefore how much
  longer a leader that pads its blocks can censor. `censorship-and-slow-links.md` has what replaced this.
