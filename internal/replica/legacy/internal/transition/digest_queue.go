package transition

import (
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// DigestQueue computes the digests of one order's states together. Each target is
// undefined until Flush. The zero value is ready for use.
type DigestQueue struct{ hashing.Queue }

// AddState sets *target to state.Digest().
func (q *DigestQueue) AddState(target *receipt.Digest, state *receipt.State) {
	q.AddMessage((*[32]byte)(target), state.AppendTo(q.StartMessage(preimage.StateTag)))
}

// addTransit sets *target to receipt.TransitDigest of the other arguments.
func (q *DigestQueue) addTransit(target, stateDigest *receipt.Digest, orderID *receipt.OrderID, position receipt.Position) {
	prefix := preimage.AppendTransitPrefix(q.StartMessage(""), stateDigest[:], orderID[:])
	q.AddMessage((*[32]byte)(target), preimage.AppendPosition(prefix, position.Item, position.Index))
}

// HashStates sets the zero Digest that decoding without hashing leaves in each input that has a state.
func (q *DigestQueue) HashStates(decoded *message.Message) {
	states := decoded.States
	for _, input := range decoded.Order.Order.Inputs {
		if len(states) > 0 && states[0].ID == input.ID {
			if input.Digest == (receipt.Digest{}) {
				q.AddState(&input.Digest, &states[0])
			}
			states = states[1:]
		}
	}
	q.Flush()
}
