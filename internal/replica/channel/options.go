// Package channel implements the reliable FIFO channels between ledgers. State
// is the replicated part, which blocks change. Endpoint is one replica's local
// part, which sends certified batches and queues received ones. It does no I/O.
package channel

import (
	"time"
)

// Options holds the timers and limits of channels.
type Options struct {
	// BatchBytes is the size at which a block starts another batch. Like the
	// next two fields, it affects replicated state and must be equal on all
	// replicas of a ledger.
	BatchBytes int
	// OutboxMemoryBytes is the size above which unacknowledged batches spill to disk.
	OutboxMemoryBytes int
	// UnresponsiveTimeout is how long a peer may acknowledge nothing.
	UnresponsiveTimeout time.Duration

	// HoldTime is how long batches that no client waits for are held, so that
	// they share a certificate and a wake-up. It grows to BusyHoldTime with the
	// number of batches that the ledger sends.
	HoldTime, BusyHoldTime time.Duration
	// AcknowledgeDelay is how long an acknowledgement waits, beyond the hold time, for a batch
	// to carry it. Its receiver then waits as long for another reason to propose a block.
	AcknowledgeDelay time.Duration
	// RetransmitTimeout must exceed twice the sum of HoldTime and AcknowledgeDelay, plus a round trip and two
	// commits. Hold times and slow acknowledgements extend it.
	RetransmitTimeout time.Duration
	// DeliveryBytes is the size at which a sender starts another delivery.
	DeliveryBytes int
	// WindowBytes limits the unacknowledged bytes in flight to one peer.
	WindowBytes int
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{
		BatchBytes:          128 << 10,
		OutboxMemoryBytes:   128 << 20,
		UnresponsiveTimeout: 10 * time.Second,
		HoldTime:            100 * time.Millisecond,
		BusyHoldTime:        400 * time.Millisecond,
		AcknowledgeDelay:    200 * time.Millisecond,
		RetransmitTimeout:   time.Second,
		DeliveryBytes:       256 << 10,
		WindowBytes:         8 << 20,
	}
}
