package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/proof"
)

// runAtDistance puts each ledger's replicas in four sites with round trips of 10 to 30 ms, by their index.
func runAtDistance(t *testing.T, name string, body func(*busyScenario)) {
	roundTrips := [proof.ReplicaCount][proof.ReplicaCount]time.Duration{{0, 10, 20, 30}, {10, 0, 15, 25}, {20, 15, 0, 20}, {30, 25, 20, 0}}
	options := DefaultOptions(1)
	options.Replica.Consensus.PartialCheckBytes, options.MaxLinkLatency = 1, 100*time.Microsecond
	options.ConfigureReplica = func(_ *Node, config *replica.Config, host replica.Host) replica.Host {
		config.GetIdleCPURatio = func() float64 { return 1 }
		return host
	}
	runWhileBusyWithOptions(t, name, options, func(s *busyScenario) {
		s.AddRule(func(p *Packet) {
			if p.Frame != nil {
				p.Delay += roundTrips[p.From.ID.Index][p.To.ID.Index] * time.Millisecond / 2
			}
		})
		worst := s.measureWorstLatency(3 * time.Second)
		s.expect(worst <= 600*time.Millisecond, "the worst latency is %v, expected at most 600ms", worst)
		s.expectViewChanges(0)
		body(s)
	})
}

func TestDistantReplicasDoNotWaitForPartialLocks(t *testing.T) {
	t.Parallel()
	runAtDistance(t, "nearest_follower", func(s *busyScenario) {
		s.measureWorstLatency(4 * time.Second) // The estimate of the distance rises in steps.
		follower := s.Replicas(source)[1]
		before := follower.Status().Consensus
		worst := s.measureWorstLatency(3 * time.Second)
		after := follower.Status().Consensus
		waitCount := after.PartialPrepareTimeouts + after.VotesWithPartialLock - before.PartialPrepareTimeouts - before.VotesWithPartialLock
		s.t.Logf("worst latency %v in %d blocks", worst, after.BlocksCommitted-before.BlocksCommitted)
		s.expect(waitCount == 0, "the follower waited for %d partial locks, expected 0", waitCount)
	})
}

func TestDistantReplicasWaitForThePartialLockOfALargeBlock(t *testing.T) {
	t.Parallel()
	runAtDistance(t, "large_blocks", func(s *busyScenario) {
		s.measureWorstLatency(4 * time.Second) // The estimate of the distance rises in steps.
		follower := s.Nodes[1]
		before := follower.Status().Consensus.VotesWithPartialLock
		for range 64 { // Followers try partial checks again at every 16th height.
			s.submitPadding(3<<19, s.Nodes[0])
			s.RunFor(60 * time.Millisecond)
		}
		s.expect(follower.Status().Consensus.VotesWithPartialLock > before, "no large block had a partial lock")
	})
}

// Site 0 has the leaders of all ledgers.
func TestLossOfADistantSite(t *testing.T) {
	t.Parallel()
	for site := range proof.ReplicaCount {
		runAtDistance(t, fmt.Sprint(site), func(s *busyScenario) {
			for ledger := range s.Ledgers().All() {
				s.Replicas(ledger)[site].Pause()
			}
			worst := s.measureWorstLatency(3 * time.Second)
			later := s.measureWorstLatency(3 * time.Second)
			s.t.Logf("worst latency %v, and %v after 3s", worst, later)
			s.expect(worst <= 2*time.Second && later <= 600*time.Millisecond, "the worst latency is %v, and %v after 3s, expected at most 2s and 600ms", worst, later)
		})
	}
}

// The third follower's partial prepare arrives 11 ms after the others, as on a machine that is short of CPU time.
func TestBusyReplicasWaitForALatePartialPrepare(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(1)
	options.Replica.Consensus.PartialCheckBytes, options.MaxLinkLatency = 1, 100*time.Microsecond
	options.ConfigureReplica = func(_ *Node, config *replica.Config, host replica.Host) replica.Host {
		config.GetIdleCPURatio = func() float64 { return 0.3 }
		return host
	}
	runWhileBusyWithOptions(t, "late_follower", options, func(s *busyScenario) {
		follower, late := s.Replicas(source)[1], s.Replicas(source)[3]
		s.AddRule(func(p *Packet) {
			p.Delay += 2 * time.Millisecond
			if p.From == late {
				p.Delay += 11 * time.Millisecond
			}
		})
		s.measureWorstLatency(10 * time.Second) // The estimate of the distance rises in steps.
		before := follower.Status().Consensus
		s.measureWorstLatency(3 * time.Second)
		after := follower.Status().Consensus
		blockCount, lockCount := after.BlocksCommitted-before.BlocksCommitted, after.VotesWithPartialLock-before.VotesWithPartialLock
		s.expect(lockCount > blockCount*9/10, "%d of %d blocks had a partial lock, expected 90%%", lockCount, blockCount)
		s.expectViewChanges(0)
	})
}
