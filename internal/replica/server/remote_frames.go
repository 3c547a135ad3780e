package server

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/transport"
)

// followerReadInterval is the least time between a follower's reads from other ledgers. They
// bring it only gossip and retransmissions, and in a large network hundreds of frames a second.
const followerReadInterval = 50 * time.Millisecond

// remoteFrames schedules the reads from other ledgers. Only the event loop uses it.
type remoteFrames struct {
	// collectAt is when to read the deferred frames, or clock.Never.
	collectAt, lastFrameAt clock.Instant
	frames                 []transport.Frame
}

func (s *server) submitRemoteFrames() { s.loop.submit(s.handleRemoteFrames) }

func (s *server) handleRemoteFrames(now clock.Reading) {
	s.remote.frames, s.remote.lastFrameAt = s.transport.RemoteReads.TakeFrames(s.remote.frames), now.Monotonic
	for _, frame := range s.remote.frames {
		s.machine.HandlePeerMessage(s.loop.readClock(), frame.From, frame.Content)
	}
	clear(s.remote.frames)
}

// scheduleCollection defers the frames while the replica is a leader that may not
// propose yet, or a follower that has just read some. It returns when to collect them.
func (s *server) scheduleCollection(now clock.Instant) clock.Instant {
	collectAt := s.machine.NextProposalTime()
	if collectAt == clock.Never {
		collectAt = s.remote.lastFrameAt.Add(followerReadInterval)
	}
	if collectAt <= now {
		collectAt = clock.Never
	}
	s.remote.collectAt = collectAt
	s.transport.RemoteReads.SetDeferred(collectAt != clock.Never)
	return collectAt
}

func (s *server) maybeCollectFrames(now clock.Reading) {
	if now.Monotonic >= s.remote.collectAt {
		s.remote.collectAt = clock.Never
		s.transport.RemoteReads.CollectFrames()
	}
}
