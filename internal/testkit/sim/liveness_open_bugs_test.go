package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

// TestThreeHealthyReplicasKeepTheirSpeed has the same limit. Here the followers' own round trips excuse the leader.
// At about one delay in six the leader is replaced by chance, so the test has several.
func TestLeaderThatIsTwiceAsSlowAsItsFollowersIsReplaced(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the slow leader is kept", func(t *testing.T) {
		for _, linkDelay := range []time.Duration{39 * time.Millisecond, 40 * time.Millisecond, 41 * time.Millisecond} {
			runWhileBusy(t, linkDelay.String(), func(s *busyScenario) {
				s.delayPackets(func() time.Duration { return linkDelay }, func(p *Packet) bool {
					return p.Frame != nil && p.From.ID.Ledger == source && p.To.ID.Ledger == source
				})
				normal := s.measureWorstLatency(5 * time.Second)
				leader := s.FindLeader(source)
				s.delayLink(leader, linkDelay)
				worst := s.measureWorstLatency(20 * time.Second)
				s.expect(s.FindLeader(source) != leader, "the slow leader is kept; the worst latency rose from %v to %v", normal, worst)
			})
		}
	})
}

// The view timeout adapts only after a slow commit. The late votes model the execution of a first large block.
func TestFirstSlowBlockChangesNoView(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected no view change", func(t *testing.T) {
		runScenario(t, DefaultOptions(1), func(s scenario) {
			s.issueReceipt(source)
			s.AddRule(func(p *Packet) {
				if carries[*consensus.Vote](p) {
					p.Delay += 1500 * time.Millisecond
				}
			})
			s.issueReceipt(source)
			s.RunFor(10 * time.Second)
			view := s.FindLeader(source).Status().View
			s.expect(view == 0, "view is %d although all replicas are equally slow, expected no view change", view)
		})
	})
}

func TestInputCommitsOnLinksThatNeedOverFiveSecondsForIt(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the input is not committed", func(t *testing.T) {
		runWithLeader(t, "2000", 1, 0, func(s scenario) {
			restoreBandwidth := s.LimitBandwidth(2_000, matchAll)
			s.submitPadding(1, s.Nodes...)
			s.expect(s.RunUntil(5*time.Minute, func() bool { return s.Nodes[1].Status().PayloadBytesCommitted > 1<<10 }), "the input is not committed after 5m")
			restoreBandwidth()
		})
	})
}
