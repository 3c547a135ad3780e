# Replacing a silent or slow leader

## Problem

At `b3ceb6e`, SIGSTOP of the busiest leader gave a network-wide p99 of 2.2 s, and a leader with 400 ms syncs was never replaced.
Clients and other ledgers send only to the leader. Its followers learned of waiting input from a retransmission, after about 1 s, and
only then started a view timer of at least 1 s. That timer adapts to slow commits, so it excused a slow leader.

## Options

Only the last was built. The others were rejected on paper.

- **A shorter view timeout.** It still starts late. Timeouts are also permanent, so two false ones on different days change the view.
- **Heartbeats.** At 100 ms, 40 ledgers send 1,200 more frames per second, also while idle.
- **A learned baseline of the commit latency.** It misses a leader that is slow from the start or degrades gradually, and every ledger
  changes its view when the host gets busy.
- **Comparing the leader with the followers.** The leader needs only its two fastest followers. So if two followers both wait longer than
  their own work and their round trip to each other explain, the leader is the cause. This needs no message while all is well.

## What each part gains

`scenario_leader_test.go` keeps three simulated ledgers busy, at a normal worst latency of 200 ms. Each of the silence monitor, the
round monitor, the watcher sample and the round-trip allowance has a planted bug that removes it.

## Wrong guesses

- **Replacing the leader is enough.** A slow *follower* gave 0.3 to 1.4 s, because the SDK watches one follower and its timeouts adapt to it.
  It now sends one watch in each 500 ms to a second follower. Part of that figure was the simulator's client, which starts half of its
  requests at a random replica; these scenarios turn that off.
- **Five slow rounds are soon enough.** With 200 ms on the leader's link a round takes 0.85 s, and p99 was still 2.0 s after 3 s on real
  processes. A round now counts with its delay, up to half of the period.
- **The ping timeout should follow the slowest recent commit**, as the view timeout does. A pause shortly after a bulk issuance then had a
  worst second of 1.5 s on a loaded machine, and we took that memory of 20 s for the cause. The timeout now follows the block interval.
- **A backoff of 20 s after each timeout costs nothing.** In a series of five leader faults 17 s apart on 32 cores, the slow disk and the slow link came
  third and fourth. Their p99 after 3 s was 213, 1,966, 1,851 and 190, 2,753, 3,932 ms. 64 fast rounds now end the backoff for slow rounds.
- **A hand-over is always harmless.** With one replica already down, the successor proposed a block that could never commit, and its state
  queries waited behind it. A leader now hands over only if the other three are reachable.

## Left

A leader whose *outgoing* bandwidth is low delays the proposal, before a follower starts timing the round. It is replaced only once that
looks like silence, or delays the lock and the certificate too.

## A slow disk, and a shared one

With 400 ms syncs, one of three runs still had p99 1,753 ms after 3 s. Such a block takes about as long as the silence monitor waits, so after any
earlier timeout only the round monitor acts.

- First guess: one slow round reset the count of 64 fast ones, so a busy host never left the backoff. A simulator trace confirmed that for one
  follower, and the count is now fast rounds minus slow ones. That was not enough: on 32 cores, p99 after 3 s was 967, 205 and 369 ms.
- Three rounds of just under 400 ms fall short of the 1.2 s, so it took four. A round that exceeds 300 ms and twice the follower's own
  stalls now counts for half of the period, if the ledger was busy before.
- That cut the worst second from 2.2 to 1.5 s, but the target is still missed. With pauses and slow disks alternating 15 s apart, and 0.9 cores of steal,
  p99 after 3 s was 565, 352 and 2,228 ms, and the second pause had a worst second of 2,359 ms. Untested suspects are the ping timeout's backoff, which
  only time ends, and the allowance for own stalls below, which the previous slow leader carries for 10 s.

Full-size runs had 1 to 9 view changes without a fault, on a host that throttles all writes. Their causes were not recorded. The simulator shows
one way: if a shared stall begins after the followers' sync and before the leader's, the followers are idle and see a silent leader (3 view changes
for 2 stalls). Longer timeouts would miss the target for a silent leader, and past sync times do not predict a stall. So a replica syncs its own disk
100 ms before a deadline, and then allows twice its longest recent stall (no view change). A first version synced at the deadline, which delayed
every timeout and failed the consensus scripts.

Three overloads of 60 s on that host then had 0, 0 and 2 view changes, none from the monitor. The two came from the view timer, for an unknown cause.

The allowance also delays the censorship timeout, so the planted bug `no_follower_quota` survived its backlog of 7.7 s. A second case, with links of half the speed, catches it.

## A leader on a slower machine

The first rule timed the wait between a follower's vote and the certificate. On a cluster it kept a leader for 48 s whose execution took 2.6 and 3.7 times as long as that of two followers.
That wait is an indirect measure. It is short at the slower of the two voters, it was switched off at a follower without idle CPU time, and the follower's own execution time was cut off at 100 ms.
We did not establish which of these kept the second follower from agreeing.

All replicas execute the same blocks, so they now compare their execute stages directly, through one counter in the status. The followers judge the same broadcast, so their suspicions coincide without
a longer lifetime. A leader can understate its time, and is then only bound by the monitors of rounds and of progress, as before the first rule.

The first version relied on the backoff alone. An independent check showed that it changes the leader every 14 s for good if leading itself halves the speed, so followers now learn that ratio in one rotation.

On a cluster, the rule was not enough where the host took half of the leader's machine: one leader stayed for 19 s at 5 blocks a second. Its execute stage was mostly waiting for blocks, which suggests that its
link, whose tunnel needs the same cores, was the limit. With one replica cut off and another slow too, only one follower could have judged it.

Not built: letting the leader decide and hand over, which needs its own backoff, and one detector for all kinds of slowness. Silence, slow rounds, late proposals and a slowly served backlog have
different evidence, and each has a fault test that the others miss.

## One comparison of all peers

An independent review of the rule above found these faults:

| Fault | Effect |
|---|---|
| Its samples were the statuses, 2 s apart, and one fast sample restarted the period. | It needed 4 to 6 s at best, and 9 s on a cluster. |
| Any earlier timeout doubled the period. | The successor of a cut-off leader was kept twice as long. |
| One fast sample also erased the learned cost of leading. | The endless rotation could return with any noise. |
| That cost was learned at the moment of a suspicion, and had no other expiry. | Three leaders that had each been slow once raised the tolerance for the fourth. |
| It compared times, and not times for the same blocks. | A follower that was falling behind took itself for fast, and was the second voice for a liar. |
| A ratio of 1.7 was tolerated for good. | A leader near its limit then has a growing backlog. |

The pings that measure distances now carry the comparison, for execution and for round trips, and for all three peers. One sum of the excess over 1.5 replaces the threshold, the period and its backoff.

| Case in the tests | Before | Now |
|---|---|---|
| The leader executes at half the speed | Replaced within 7 s | Within 3.5 s |
| So does its successor | A further 6 s or more | Skipped at once |
| The leader's links take twice as long as the others | Kept | Replaced within 6 s, of which up to 2 are the wait for a ping |
| Leading itself halves the speed | 4 view changes | 3, also with 3 fast seconds in every 20 |

A liar cannot cause a change alone, and cannot hide slow execution of another replica. It can hide a slow link by answering as late, which makes it a second slow replica: then no leader would be faster.

We rejected a single measure without reports, "the ledger has a backlog while my stages are idle". It would also cover admission and bandwidth. But it is true under any leader when distance, a full
channel or an overloaded shared machine limits the ledger, so each of those would cost view changes at the worst moment.

## Two faults that the default pacing and the new rule exposed

The busy scenarios had a fixed interval of 50 ms. They now also run with the default pacing.

- **A change from a live leader often took two views.** The old leader certified one more block after its successor had proposed the locked chain, so the reports had to be renewed. By then the old leader's own report had
  arrived, with a longer chain, and the successor selected that one. It could not justify its proposal any more, and the view timed out after 1 s. It now selects the reports that fit its proposal.
  A killed leader cannot cause this, which is why the fault runs never showed it.
- **A shared stall that ended up to 100 ms after a deadline changed the view.** The probe of the disk begins 100 ms early, and only its lateness beyond the deadline counted as a stall. That was 3 of 140 stalls between
  0.3 and 1.7 s, and is now none. We found it while looking for the cause of another failure, which was in the test: its stall lasted twice as long at replicas with two syncs.

## The comparison on real processes

Two ledgers ran at 28,000/s on 8 cores, and the busiest leader ran for 35% of the time from about second 6.5. In three alternating pairs, it was replaced between seconds 10 and 12 at `c2ea3af0`, and is now replaced between 8 and 10.
At 32,000/s, with the cores nearly full, one run took about 4 s, and p99 stayed near 2 s for the rest of the fault. Eighteen loads that saturated 32 cores had no view change.

In 10 minutes at 300,000/s on a cluster, the busiest leader's execute stage took 0.8 to 1.1 times as long as those of followers on equal machines. So 1.5 has a margin. There were 14 view changes, none because of a link:

| Reason | Changes | The leader's machine |
|---|---|---|
| `silent_leader` | 7 | Five waited for their disk. The other two were on one machine, in the same second. |
| `slow_rounds` | 4 | Two waited for their disk, and one lost 4.4 cores. The samples show no cause for the fourth. |
| `slow_execution` | 3 | Two lost 2.3 and 3.4 cores. The third led the busiest ledger, and its execute stage was 85 to 98% busy, against about 55% at two followers. |

The first of the busiest ledger's two changes followed a stall of its leader's disk of about 1 s, and p99 was above 1 s for 4 s. The second cost two seconds with a p99 of 1.3 s.
The first successor was no slower at that moment, but became the slowest replica later. For 30 s only one follower was 1.5 times as fast, so it was kept until a second one was.

## One slow link while a replica is away

At 260,000/s on a cluster, a paused leader was replaced in 0.6 s, but p99 took 33 s to return below 1 s. The link from its successor to one follower carried 24 to 39 MB/s, and the ledger needed 42. The successor's other links carried 53.
Each quorum needed that follower until the paused replica had caught up, so all stages were less than half busy. The other follower suspected the leader after 2.7 s, alone.
The one behind the slow link could not: its rounds begin when a proposal has arrived, and it allows that a second per MiB, because all links may be that slow.

| Option | Result in `TestSlowLinkToANeededFollower` |
|---|---|
| Followers compare their round trips to the leader | Built first, and no change. The link is idle between blocks, so the samples were 204, 191 and 6 ms. |
| One follower's suspicion is enough while another is absent | It changes the view for a follower's slow disk, which no leader can help. |
| **The needed follower confirms it, unless its own work explains the delay** | The view changes 1.2 s after the link has slowed. It does not for that disk, for equally slow links, or while all four replicas vote. |

The view still changes without a gain if all links to that follower are slow, as often as the backoff permits. The backlog of the first 3 s remains, so we expect 6 to 10 s at that rate, not 5.
