package tracking

import "time"

// A read needs three replicas. It omits the leader, whose event loop limits the ledger, unless a follower is slow or wrong.
const (
	// readProbeInterval is how often an avoided replica gets a read again, beside the other three.
	readProbeInterval = 2 * time.Second
	// A replica is slow if, in maxLateReadCount consecutive reads, it answers last, after twice the
	// latency of the previous answer and over maxWatcherLag later.
	maxLateReadCount = 3
)

type readerState struct {
	// avoided is empty or has the replica that reads omit instead of the leader.
	avoided  ReplicaSet
	probedAt time.Duration
	// lateReplica has been late in the last lateCount reads.
	lateReplica uint8
	lateCount   int
}

// GetReadSpare returns the replica that gets a read only when another one fails.
func (m *Machine) GetReadSpare() uint8 {
	if m.readers.avoided != 0 {
		return m.selectSpare(m.readers.avoided.First())
	}
	return m.selectSpare(m.GetLeader())
}

func (m *Machine) avoidReader(replica uint8) {
	m.readers = readerState{avoided: 1 << replica, probedAt: m.now}
}

// TakeReadProbe reports whether a new read goes to all replicas, to find out if the avoided one has recovered.
func (m *Machine) TakeReadProbe() bool {
	isDue := m.readers.avoided != 0 && m.now-m.readers.probedAt >= readProbeInterval
	if isDue {
		m.readers.probedAt = m.now
	}
	return isDue
}

// RecordReadQuorum takes the replica whose answer has completed a quorum, its latency and that of the previous answer.
func (m *Machine) RecordReadQuorum(replica uint8, latency, previousLatency time.Duration) {
	readers := &m.readers
	if readers.avoided != 0 || latency-previousLatency <= max(previousLatency, maxWatcherLag) {
		readers.lateCount = 0
		return
	}
	if replica != readers.lateReplica {
		readers.lateReplica, readers.lateCount = replica, 0
	}
	readers.lateCount++
	if readers.lateCount == maxLateReadCount {
		m.avoidReader(replica)
	}
}

// RecordOmittedReader takes the replica that was not in the quorum of a read that all were sent. In a
// probe, one of four correct replicas is simply the last, so that is no reason for suspicion.
func (m *Machine) RecordOmittedReader(replica uint8, isProbe bool) {
	switch {
	case replica == m.GetReadSpare():
	case isProbe:
		m.readers.avoided = 0
	default:
		m.SuspectReplica(replica)
	}
}
