package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

// delayProposals models slow uplinks, on which only a proposal is large enough to queue.
func (s *busyScenario) delayProposals(isSlow func(*Node) bool) {
	s.delayPackets(func() time.Duration { return 300 * time.Millisecond }, func(p *Packet) bool { return carries[*consensus.Proposal](p) && isSlow(p.From) })
}

func TestLeaderWithSlowUplinkIsReplaced(t *testing.T) {
	t.Parallel()
	runWhileBusy(t, "source", func(s *busyScenario) {
		leader := s.FindLeader(source)
		s.delayProposals(func(node *Node) bool { return node == leader })
		s.measureWorstLatency(20 * time.Second)
		s.expectViewChanges(1)
	})
}

// Followers cannot tell a constant delay of the proposals from an offset of the leader's clock.
func TestLeaderWhoseUplinkIsSlowFromItsFirstProposalIsReplaced(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the slow successor is still the leader", func(t *testing.T) {
		runWhileBusy(t, "source", func(s *busyScenario) {
			leader := s.FindLeader(source)
			successor := s.Replicas(source)[leader.ID.Index+1]
			s.delayProposals(func(node *Node) bool { return node == successor })
			leader.Kill()
			s.measureWorstLatency(time.Second)
			leader.Start()
			worst := s.measureWorstLatency(20 * time.Second)
			s.expect(worst <= 11*time.Second, "the worst latency is %v, expected at most 11s", worst)
			s.expect(s.FindLeader(source) != successor, "the slow successor is still the leader; the worst latency is %v", worst)
		})
	})
}

// The followers' own round trips excuse this leader's rounds, so only the comparison of links finds it.
func TestLeaderThatIsTwiceAsSlowAsItsFollowersIsReplaced(t *testing.T) {
	t.Parallel()
	for _, linkDelay := range []time.Duration{39 * time.Millisecond, 40 * time.Millisecond, 41 * time.Millisecond} {
		runWhileBusy(t, linkDelay.String(), func(s *busyScenario) {
			s.delayPackets(func() time.Duration { return linkDelay }, func(p *Packet) bool {
				return p.Frame != nil && p.From.ID.Ledger == source && p.To.ID.Ledger == source
			})
			s.measureWorstLatency(5 * time.Second)
			s.delayLink(s.FindLeader(source), linkDelay)
			s.measureWorstLatency(6 * time.Second)
			s.expectViewChanges(1)
			s.measureWorstLatency(20 * time.Second)
			s.expectViewChanges(1)
		})
	}
}

func TestSuccessorThatHasBeenSilentIsSkipped(t *testing.T) {
	t.Parallel()
	runWhileBusy(t, "source", func(s *busyScenario) {
		replicas := s.Replicas(source)
		replicas[1].Pause()
		s.measureWorstLatency(12 * time.Second)
		replicas[0].SyncDuration = 60 * time.Millisecond
		worst := s.measureWorstLatency(6 * time.Second)
		s.expect(worst <= 600*time.Millisecond, "the worst latency is %v, expected at most 600ms", worst)
		s.expectViewChanges(2)
		s.expect(replicas[2].Status().Consensus.SilentLeaderSuspicions == 0, "replica 2 has waited for the silent successor")
	})
}

func TestEquallySlowUplinksChangeTheViewOnce(t *testing.T) {
	t.Parallel()
	runWhileBusy(t, "source", func(s *busyScenario) {
		s.delayProposals(func(node *Node) bool { return node.ID.Ledger == source })
		s.measureWorstLatency(10 * time.Second)
		// One prompt proposal shows the followers that the next leader's are late too.
		rules := s.rules
		s.rules = nil
		s.measureWorstLatency(400 * time.Millisecond)
		s.rules = rules
		s.measureWorstLatency(30 * time.Second)
		s.expectViewChanges(1)
	})
}

func TestSecondSilentLeaderIsReplacedWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	runWhileBusy(t, "source", func(s *busyScenario) {
		for range 3 {
			leader := s.FindLeader(source)
			leader.Pause()
			worst := s.measureWorstLatency(4 * time.Second)
			s.expect(worst <= 2*time.Second, "the worst latency is %v, expected at most 2s", worst)
			leader.Resume()
			s.measureWorstLatency(11 * time.Second)
		}
		s.expectViewChanges(3)
	})
}
