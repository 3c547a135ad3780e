package issuer

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/receipt"
)

// outputList holds the states that one order registers. They stay encoded, as the entries and the event's hash need them.
type outputList struct {
	encoded []byte
	outputs []listedOutput
	buffer  receipt.State
}

type listedOutput struct {
	size     int
	hasNewID bool
}

func (l *outputList) reset() { l.encoded, l.outputs = l.encoded[:0], l.outputs[:0] }

func (l *outputList) addState(encoded []byte, hasNewID bool) {
	l.encoded, l.outputs = append(l.encoded, encoded...), append(l.outputs, listedOutput{len(encoded), hasNewID})
}

func (l *outputList) addStates(encoded []byte) {
	for len(encoded) > 0 {
		size := decodeOutput(&l.buffer, encoded)
		l.addState(encoded[:size], l.buffer.Version == 0)
		encoded = encoded[size:]
	}
}

func (l *outputList) iterateStates(yield func(encoded []byte, hasNewID bool) bool) {
	remaining := l.encoded
	for _, output := range l.outputs {
		if !yield(remaining[:output.size], output.hasNewID) {
			return
		}
		remaining = remaining[output.size:]
	}
}

// decodeOutput reads the first of the states that this ledger has encoded.
func decodeOutput(output *receipt.State, encoded []byte) (size int) {
	size, err := output.DecodeAt(encoded, 0)
	state.CheckStoredValue("reserved output", err)
	return size
}
