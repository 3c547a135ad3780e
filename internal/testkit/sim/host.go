package sim

import (
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/proof"
)

// maxInboxLength models the transport's bounded queues: later packets are dropped.
const maxInboxLength = 1024

// maxBackgroundDelay bounds the time before a background task, and that until its result.
const maxBackgroundDelay = 20 * time.Millisecond

// host implements replica.Host.
type host struct{ *Node }

func (h host) Send(to proof.ReplicaID, frame []byte) {
	if h.beginEffect() {
		h.simulation.observeFrame(h.Node, frame)
		h.simulation.SendFrame(h.Node, to, frame)
	}
}

func (h host) Respond(_ session.ClientID, batch *api.ResponseBatch) {
	if h.beginEffect() {
		h.simulation.Client.transmitOnStream(h.Node, &Packet{From: h.Node}, func() { h.simulation.Client.handleResponses(h.Node, batch) })
	}
}

func (h host) RunParallel(count int, work func(index int)) {
	if count == 1 {
		work(0)
		return
	}
	var workers sync.WaitGroup
	for index := range count {
		workers.Go(func() { work(index) })
	}
	workers.Wait()
}

// RunParallelFirst is RunParallel.
func (h host) RunParallelFirst(count int, work func(index int)) { h.RunParallel(count, work) }

// RunInBackground runs work and done at two later times, between calls of the replica.
func (h host) RunInBackground(work func(), done func(now clock.Reading)) {
	h.scheduleTask(0, maxBackgroundDelay, work, done)
}

// RunOnStage is RunInBackground with delays near the network's, so that a task can end before or after any
// message of its round. The log stage waits for its sync first, and the node can lose power at that sync.
func (h host) RunOnStage(stage eventloop.Stage, work func(), done func(now clock.Reading)) {
	var duration time.Duration
	if stage == eventloop.LogStage {
		duration = h.SyncDuration
	}
	h.simulation.Coverage["stage."+stage.String()]++
	h.scheduleTask(duration, drawElement(h.simulation.Random, time.Millisecond, 4*time.Millisecond, maxBackgroundDelay), func() {
		h.isInCall, h.isInStage = true, true
		work()
		h.isInCall, h.isInStage = false, false
		if h.deferredStop != nil {
			h.deferredStop()
		}
	}, done)
}

func (h host) scheduleTask(duration, maxDelay time.Duration, work func(), done func(now clock.Reading)) {
	s, startCount := h.simulation, h.startCount
	scheduleInProcess := func(minDelay time.Duration, action func()) {
		s.Schedule(minDelay+s.DrawDuration(0, maxDelay), func() {
			if h.IsRunning() && h.startCount == startCount {
				action()
			}
		})
	}
	scheduleInProcess(duration, func() {
		work()
		scheduleInProcess(0, func() {
			h.inbox = append(h.inbox, done)
			h.requestWakeup(0)
		})
	})
}

// beginEffect reports whether the node still has power for its next send or sync.
func (n *Node) beginEffect() bool {
	if n.simulation.OnEffect != nil && n.isInCall && n.deferredStop == nil {
		n.simulation.OnEffect(n)
	}
	return n.deferredStop == nil
}

// timedFS makes the syncs of the replica's thread take time.
type timedFS struct {
	storage.FS
	node *Node
}

func (f timedFS) Open(name string, mode storage.OpenMode) (storage.File, error) {
	if mode&storage.ModeTruncate != 0 && f.node.onCreateFile != nil {
		f.node.onCreateFile(name)
	}
	file, err := f.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return timedFile{file, f.node}, nil
}

type timedFile struct {
	storage.File
	node *Node
}

func (f timedFile) Sync() error {
	if n := f.node; n.isInCall && n.beginEffect() && !n.isInStage {
		n.busyUntil = max(max(n.busyUntil, n.simulation.elapsed)+n.SyncDuration, n.diskStalledUntil)
	}
	return f.File.Sync()
}
