package state

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/message"
)

// DecisionState is how far a ledger has taken a request.
type DecisionState uint8

// The decision states.
const (
	// DecisionNone means that replicated state has no record. Records are pruned after the deadline.
	DecisionNone DecisionState = iota
	// DecisionExported means that this source exported the order. It has no outcome event so far.
	DecisionExported
	// DecisionRejected has an EventRejected.
	DecisionRejected
	// DecisionCompleted has the outcome event of a request that is not an order, or an EventRegistered.
	DecisionCompleted
	// DecisionSettled has an EventSettled.
	DecisionSettled
	// DecisionRefused has an EventRefused.
	DecisionRefused
)

// Decision is one role's decision on a request, in the block at Height.
type Decision struct {
	State DecisionState
	// Reason is kept only by an individual record, which every refusal has.
	Reason message.Reason
	Height uint64
}

// appendTo appends decisionSize bytes.
func (d Decision) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, byte(d.State), byte(d.Reason)), d.Height)
}

func decodeDecision(value []byte) Decision {
	return Decision{DecisionState(value[0]), message.Reason(value[1]), binary.BigEndian.Uint64(value[2:])}
}
