package tracking

import (
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

// A slow follower does not delay its ledger, but it delays every outcome of a client that
// watches it, and the timeouts adapt to that. So a few watches also go to a second follower.
const (
	minWatchesPerSample = 8
	minSampleInterval   = 500 * time.Millisecond
	// maxWatcherLag is how long after the second follower the watcher may answer.
	maxWatcherLag = 25 * time.Millisecond
)

type watcherSample struct {
	watchCount int // since sentAt
	sentAt     time.Duration
	// tag is 0 once watcher has answered or was judged.
	tag     uint64
	watcher uint8
	// answeredAt is when another replica had the outcome, or 0.
	answeredAt time.Duration
}

func (m *Machine) maybeSampleWatch(t *tracker) {
	m.maybeSuspectWatcher()
	m.sample.watchCount++
	if m.sample.watchCount < minWatchesPerSample || m.now-m.sample.sentAt < minSampleInterval {
		return
	}
	m.sample = watcherSample{sentAt: m.now, tag: t.tag, watcher: m.GetWatcher()}
	for replica := range uint8(proof.ReplicaCount) {
		if replica != m.GetLeader() && replica != m.GetSpare() && !t.sent.Contains(replica) {
			m.sendTracker(t, replica)
			return
		}
	}
}

func (m *Machine) recordSampleOutcome(replica uint8) {
	m.maybeSuspectWatcher()
	if replica == m.sample.watcher {
		m.sample.tag = 0
	} else if m.sample.answeredAt == 0 {
		m.sample.answeredAt = m.now
	}
}

func (m *Machine) maybeSuspectWatcher() {
	if sample := &m.sample; sample.tag != 0 && sample.answeredAt != 0 && m.now-sample.answeredAt > maxWatcherLag {
		m.Suspect, sample.tag = sample.watcher, 0
	}
}
