package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
)

func TestLockedBlockCommitsOnLinksSlowerThanMaxViewTimeout(t *testing.T) {
	t.Parallel()
	for _, bytesPerSecond := range []int{10_000, 6_000} {
		runWithLeader(t, fmt.Sprint(bytesPerSecond), 1, 0, func(s scenario) {
			restoreVotes := s.DropPackets(carries[*consensus.Vote])
			s.submitPadding(128<<10, s.Nodes[0])
			s.RunFor(10 * time.Second)
			restoreBandwidth := s.LimitBandwidth(bytesPerSecond, matchAll)
			s.RunFor(10 * time.Second)
			restoreVotes()
			duration := s.measure(func() { s.RunUntil(9*time.Minute, func() bool { return s.Height(issuer) > 0 }) })
			s.t.Logf("height %d after %s, in view %d", s.Height(issuer), duration, s.Nodes[0].Status().View)
			s.expect(s.Height(issuer) > 0, "expected the locked block to commit")
			restoreBandwidth()
		})
	}
}

// The two replicas without the lock are enough to end a view, so their timeouts must grow too.
func TestBlockLockedByTwoReplicasCommitsOnSlowLinks(t *testing.T) {
	t.Parallel()
	runWithLeader(t, "6000", 1, 0, func(s scenario) {
		restoreLocks := s.DropPackets(func(p *Packet) bool { return carries[*consensus.Lock](p) && p.To.ID.Index >= 2 })
		s.submitPadding(128<<10, s.Nodes[0])
		s.RunFor(500 * time.Millisecond)
		restoreBandwidth := s.LimitBandwidth(6_000, matchAll)
		s.RunFor(10 * time.Second)
		restoreLocks()
		s.submitPadding(1, s.Nodes...) // Only a replica with work times out.
		s.expect(s.RunUntil(4*time.Minute, func() bool { return s.Height(issuer) > 0 }), "expected the locked block to commit within 4m")
		restoreBandwidth()
	})
}

func TestLeaderWithSlowUplinkAndBacklogIsReplaced(t *testing.T) {
	t.Parallel()
	for _, bytesPerSecond := range []int{20_000, 200_000, 1_000_000} {
		runWithLeader(t, fmt.Sprint(bytesPerSecond), 1, 0, func(s scenario) {
			s.LimitBandwidth(bytesPerSecond, func(p *Packet) bool { return p.From == s.Nodes[0] })
			s.submitPadding(16<<20, s.Nodes...)
			s.expectDrain(20*time.Second, 1, func() bool { return s.Nodes[1].Status().PayloadBytesCommitted >= 16<<20 })
		})
	}
}

// While replica 3 is paused, each quorum needs replica 2. A load of 20 MB/s exceeds the slow links' 6.
func TestSlowLinkToANeededFollower(t *testing.T) {
	t.Parallel()
	const syncDuration = 55 * time.Millisecond // Such work excuses most of the wait for a lock, as that on large blocks does.
	isFirstLink := func(p *Packet) bool { return p.From.ID.Index == 0 && p.To.ID.Index == 2 }
	for name, test := range map[string]struct {
		isSlow       func(*Packet) bool
		syncDuration time.Duration
		isPaused     bool
		expectedView uint64
	}{
		"one_link":          {isFirstLink, syncDuration, true, 1},
		"all_links":         {matchAll, syncDuration, true, 0},
		"its_slow_disk":     {func(*Packet) bool { return false }, 4 * syncDuration, true, 0},
		"unneeded_follower": {isFirstLink, syncDuration, false, 0},
	} {
		runWithLeader(t, name, 1, 0, func(s scenario) {
			sendLoad := func(duration time.Duration) {
				for range duration / (50 * time.Millisecond) {
					if leader := s.FindLeader(issuer); leader.Status().PendingBytes < 2<<20 { // More would be shed.
						s.submitPadding(1<<20, leader)
					}
					s.RunFor(50 * time.Millisecond)
				}
			}
			ApplyToNodes(s.Nodes, func(node *Node) { node.SyncDuration = syncDuration })
			if test.isPaused {
				s.Nodes[3].Pause()
			}
			sendLoad(5 * time.Second)
			s.Nodes[2].SyncDuration = test.syncDuration
			remove := s.LimitBandwidth(6_000_000, func(p *Packet) bool { return p.Frame != nil && test.isSlow(p) })
			sendLoad(4 * time.Second)
			view := s.Nodes[1].Status().View
			s.expect(view == test.expectedView, "the view is %d, expected %d", view, test.expectedView)
			remove()
			s.Nodes[3].Resume()
		})
	}
}
