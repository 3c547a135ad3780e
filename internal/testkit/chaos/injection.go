package chaos

import (
	"context"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// maxDelayedFrames limits the queue of one delayed link. Past it, frames are dropped.
	maxDelayedFrames = 1024
	// healPollInterval is how soon a blocked call notices that its fault has ended.
	healPollInterval = 50 * time.Millisecond
)

type delayedFrame struct {
	frame []byte
	due   time.Time
}

// faultyHost drops and delays the frames that a replica sends.
type faultyHost struct {
	replica.Host
	ctx         context.Context
	conditions  *conditionsFile
	delayQueues map[proof.ReplicaID]chan delayedFrame
}

func newFaultyHost(ctx context.Context, host replica.Host, current *conditionsFile) *faultyHost {
	return &faultyHost{Host: host, ctx: ctx, conditions: current, delayQueues: map[proof.ReplicaID]chan delayedFrame{}}
}

func (h *faultyHost) Send(to proof.ReplicaID, frame []byte) {
	link := h.conditions.Load().Links[getLinkKey(to)]
	if rand.IntN(100) < link.LossPercent {
		return
	}
	if link.Delay == 0 {
		h.Host.Send(to, frame)
		return
	}
	if h.delayQueues[to] == nil {
		h.delayQueues[to] = make(chan delayedFrame, maxDelayedFrames)
		go h.sendDelayedFrames(to, h.delayQueues[to])
	}
	select {
	case h.delayQueues[to] <- delayedFrame{frame: frame, due: time.Now().Add(link.Delay)}:
	default:
	}
}

func (h *faultyHost) sendDelayedFrames(to proof.ReplicaID, queue <-chan delayedFrame) {
	for {
		select {
		case <-h.ctx.Done():
			return
		case next := <-queue:
			time.Sleep(time.Until(next.due))
			h.Host.Send(to, next.frame)
		}
	}
}

// sleepWhileActive sleeps for the duration that getDelay returns, and ends early if that shrinks.
func sleepWhileActive(getDelay func() time.Duration) {
	for start := time.Now(); time.Since(start) < getDelay(); {
		time.Sleep(min(getDelay()-time.Since(start), healPollInterval))
	}
}

// throttledMachine consumes frames slowly, so that the senders' socket buffers and queues fill.
type throttledMachine struct {
	server.Machine
	conditions *conditionsFile
}

func (m throttledMachine) HandlePeerMessage(now clock.Reading, from proof.ReplicaID, frame []byte) {
	sleepWhileActive(func() time.Duration {
		if rate := m.conditions.Load().ReceiveBytesPerSecond; rate > 0 {
			return time.Duration(len(frame)) * time.Second / time.Duration(rate)
		}
		return 0
	})
	m.Machine.HandlePeerMessage(now, from, frame)
}

// faultyFS delays syncs and fails writes.
type faultyFS struct {
	storage.FS
	conditions *conditionsFile
}

func (f faultyFS) Open(name string, mode storage.OpenMode) (storage.File, error) {
	file, err := f.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return faultyFile{File: file, name: name, conditions: f.conditions}, nil
}

type faultyFile struct {
	storage.File
	name       string
	conditions *conditionsFile
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.conditions.Load().IsDiskFull {
		return 0, &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
	}
	return f.File.WriteAt(data, offset)
}

func (f faultyFile) Sync() error {
	sleepWhileActive(func() time.Duration { return f.conditions.Load().SyncDelay })
	return f.File.Sync()
}
