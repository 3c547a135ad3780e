package server

import (
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/proof"
)

// Send implements replica.Host. Like Respond, it is safe for concurrent use.
func (s *server) Send(to proof.ReplicaID, frame []byte) { s.transport.Send(to, frame) }

// Respond implements replica.Host.
func (s *server) Respond(client session.ClientID, batch *api.ResponseBatch) {
	if queue := s.streams.findQueue(client); queue != nil {
		queue.push(batch)
	}
}

// RunInBackground implements replica.Host. The replica bounds the number of tasks.
func (s *server) RunInBackground(work func(), done func(now clock.Reading)) {
	s.tuner.AddTasks(1)
	s.backgroundTasks.Go(func() {
		work()
		s.loop.submit(func(now clock.Reading) {
			s.tuner.AddTasks(-1)
			done(now)
		})
	})
}

// RunOnStage implements replica.Host.
func (s *server) RunOnStage(stage eventloop.Stage, work func(), done func(now clock.Reading)) {
	s.RunInBackground(func() {
		startTime := time.Now()
		work()
		s.stageNanoseconds[stage].Add(time.Since(startTime).Nanoseconds())
	}, done)
}

func (s *server) receiveFrame(from proof.ReplicaID, frame []byte) {
	s.loop.submitFrom(&s.peerQuotas[from.Ledger][from.Index], len(frame), func(now clock.Reading) {
		s.machine.HandlePeerMessage(now, from, frame)
	})
}

func (s *server) handleDisconnect(peer proof.ReplicaID) {
	if peer.Ledger == s.identity.ID.Ledger {
		s.loop.submitFrom(&s.peerQuotas[peer.Ledger][peer.Index], 0, func(clock.Reading) { s.machine.HandlePeerDisconnect(peer) })
	}
}
