# B104: a leader on a slow host or uplink was not replaced

**Found by** runs on several machines.

**Symptom.** A real leader that ran for 8 ms in every 98 kept its view for about 20 s in two runs at 7,000 transfers/s, and p99 was 9 and 11 s.
In the simulator, a leader whose proposals each took 300 ms was never replaced.

**Causes.**

- A follower excuses a round by four of its round trips to the other followers. It measured those only in rounds that they did not excuse, so an estimate from an earlier
  load stayed. In a trace, one of 169 ms from a bulk issuance excused the slow leader for 16 s.
- A follower timed a round from the arrival of its proposal.

**Fix.** Every round that is over 200 ms late renews the estimate. A proposal also counts as late by how much older it is than the view's youngest, beyond 200 ms and 1 s per MiB.
The real leader was now replaced after 3 and 4 s, with a p99 of 1.3 and 1.7 s. Three runs that overloaded one core with honest replicas had no suspicion.

**Cost.** One view change if all four uplinks become that slow, or if the leader's clock steps back.

**What stays.** A leader that is less than about four times slower than its followers keeps its view, and so does one whose proposals are all equally late from its first.
Such a ledger keeps committing. A backlog that reaches the followers still replaces the second (`TestLeaderWithSlowUplinkAndBacklogIsReplaced`).

Neither can pass the bound of 11 s, which does not depend on the monitor. A review suspected that the allowance for a follower's own stall adds 1.9 s to it. That allowance postpones
only the view timer, from 8 to 9.9 s, and not the censorship timer: `TestLeaderOfAnyPaceDelaysAnInputByAtMostElevenSeconds`. Time in which the followers themselves are paused is not counted.
`TestLeaderWhoseUplinkIsSlowFromItsFirstProposalIsReplaced` is expected to fail. Its worst latency is 1.5 s.
`TestLeaderThatIsTwiceAsSlowAsItsFollowersIsReplaced` failed too, until [followers compared their peers](../leader-monitor.md#one-comparison-of-all-peers).

**Faults 15 s apart.** Each timeout doubles the ping timeout for 20 s, so that a busy host does not keep changing leaders. Three pauses in the simulator
cost 0.6, 1.0 and 1.0 s. That is unchanged (`TestSecondSilentLeaderIsReplacedWithinTwoSeconds`).

**Tests.** `TestRoundTripOfAnEarlierLoadIsMeasuredAgain`, `TestLeaderWithSlowUplinkIsReplaced`, `TestEquallySlowUplinksChangeTheViewOnce`, `TestClockOffsetAndDriftAreNoProposalDelay`.
