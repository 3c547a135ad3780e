package issuer

import (
	"bytes"

	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// entryPhase is the flags of an entry.
type entryPhase byte

const (
	// entryResting is at its state's controller.
	entryResting entryPhase = iota
	// entryExported is an input of a reservation, which has its inputPhase.
	entryExported
	// entryStranded was on its way back when a retirement ended its order. Only a Reclaim consumes it.
	entryStranded
)

// entry is the one unconsumed state of a receipt ID that carries this issuer's backing.
type entry struct {
	phase entryPhase
	state receipt.State
	// encoded is the encoding of state. head is valid until the next write of an entry.
	encoded, head []byte
}

func (e *entry) computeDigest() receipt.Digest { return preimage.HashEncodedState(e.encoded) }

func (r *Registry) loadEntry(id *receipt.ID, destination *entry) bool {
	head, found := r.entries.Heads.Get(id[:])
	if found {
		r.decodeEntry(id[:], head, destination)
	}
	return found
}

func (r *Registry) decodeEntry(key, head []byte, destination *entry) {
	encoded := r.entries.AppendBody(append(destination.encoded[:0], key...), key, head)
	end, err := destination.state.DecodeAt(encoded, 0)
	state.CheckStoredValue("registry entry", err)
	destination.phase, destination.encoded, destination.head = entryPhase(state.GetFlags(head)), encoded[:end], head
}

// matchesEntry reports whether the entry of encodedState's ID, whose head is head, has that state. It overwrites r.valueBuffer.
func (r *Rules) matchesEntry(head, encodedState []byte) bool {
	r.valueBuffer = r.entries.AppendBody(r.valueBuffer[:0], encodedState[:state.IDSize], head)
	return bytes.HasPrefix(r.valueBuffer, encodedState[state.IDSize:]) // No state's encoding is a prefix of another's.
}

func (r *Registry) hasEntry(id *receipt.ID) bool { return state.HasKey(r.entries.Heads, id[:]) }

func (r *Registry) putEntry(phase entryPhase, encodedState []byte) {
	r.entries.PutRecord(encodedState[:state.IDSize], byte(phase), encodedState[state.IDSize:])
}

// setEntryPhase follows the loading of loaded.
func (r *Registry) setEntryPhase(loaded *entry, phase entryPhase) {
	r.entries.ReplaceFlags(loaded.state.ID[:], loaded.head, byte(phase))
}

// registerState makes value the resting state of its ID, and queues the steps that are parked on it.
func (r *Rules) registerState(value *receipt.State) {
	r.valueBuffer = value.AppendTo(r.valueBuffer[:0])
	r.registerEncodedState(r.valueBuffer, value.Controller)
}

func (r *Rules) registerEncodedState(encoded []byte, controller label.LedgerID) {
	if controller == r.ID {
		r.entries.DeleteRecord(encoded[:state.IDSize])
	} else {
		r.putEntry(entryResting, encoded)
	}
	if !r.stepWaiters.IsEmpty() {
		r.wakeSteps(preimage.HashEncodedState(encoded))
	}
}

// hasDigest reports whether a step could consume digest, which belongs to id. buffer is overwritten.
func (r *Registry) hasDigest(id *receipt.ID, digest *receipt.Digest, buffer *entry) bool {
	return state.HasKey(r.digests, digest[:]) || r.loadEntry(id, buffer) && buffer.phase == entryResting && buffer.computeDigest() == *digest
}
