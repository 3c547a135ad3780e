package server

import (
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
)

const (
	// handOverTimeout bounds the stop of a leader whose followers do not take over.
	handOverTimeout      = 500 * time.Millisecond
	handOverPollInterval = 5 * time.Millisecond
)

// stopAfterHandOver lets a leader pass its pending input to a successor before the event loop ends.
func (s *server) stopAfterHandOver() {
	defer s.loop.stop()
	var isComplete atomic.Bool
	for deadline := time.Now().Add(handOverTimeout); !isComplete.Load() && time.Now().Before(deadline); {
		s.loop.submit(func(clock.Reading) { isComplete.Store(s.machine.HandOver()) })
		time.Sleep(handOverPollInterval)
	}
}
