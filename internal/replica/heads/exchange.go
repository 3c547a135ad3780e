package heads

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/proof"
)

// The byte after the frame prefix.
const (
	kindRequest byte = iota
	kindResponse
)

// Exchange gets a starting replica the heads in the blocks that it has lost or never executed.
// It asks all three peers, since one may lie and another may lack them too. Only the event loop calls it.
type Exchange struct {
	loop        *eventloop.Loop
	set         *Set
	keyring     *proof.Keyring
	framePrefix []byte

	// answered has the peers whose heads are in set.
	answered proof.SignerSet
	// requested has those with an outstanding request. It bounds the verifications that a liar can cause.
	requested proof.SignerSet
}

// NewExchange returns an Exchange that has asked no peer yet.
func NewExchange(loop *eventloop.Loop, set *Set, keyring *proof.Keyring, framePrefix []byte) *Exchange {
	return &Exchange{loop: loop, set: set, keyring: keyring, framePrefix: framePrefix}
}

// Restart asks all peers again.
func (e *Exchange) Restart() {
	e.answered = 0
	e.SendRequests()
}

// SendRequests asks the peers that have not answered.
func (e *Exchange) SendRequests() {
	for index := range uint8(proof.ReplicaCount) {
		if index != e.loop.ID().Index && !e.answered.Contains(index) {
			e.requested |= 1 << index
			e.loop.SendToPeer(index, slices.Concat(e.framePrefix, []byte{kindRequest}))
		}
	}
}

// HandleMessage handles a frame without its prefix.
func (e *Exchange) HandleMessage(from proof.ReplicaID, body []byte) {
	switch {
	case from.Ledger != e.loop.ID().Ledger || len(body) == 0:
	case body[0] == kindRequest:
		encoded, _ := e.set.encodeHeads()
		e.loop.SendToPeer(from.Index, slices.Concat(e.framePrefix, []byte{kindResponse}, encoded))
	case body[0] == kindResponse && e.requested.Contains(from.Index):
		e.requested &^= 1 << from.Index
		if e.mergeHeads(parseHeads(body[1:])) {
			e.answered |= 1 << from.Index
		}
	}
}

// mergeHeads records and saves the later heads that verify. It reports false if one needs keys that the keyring has yet to learn.
func (e *Exchange) mergeHeads(heads []proof.CertifiedHeader) (isComplete bool) {
	isComplete, isChanged := true, false
	for _, certified := range heads {
		if own := e.set.GetHead(certified.Header.Ledger); !isLater(&certified.Header, &own.Header) {
			continue
		}
		switch err := e.keyring.VerifyCertificate(&certified); {
		case err == nil:
			e.set.recordHead(&certified)
			isChanged = true
		case errors.Is(err, proof.ErrUnknownEpoch) || errors.Is(err, proof.ErrUnknownLedger):
			isComplete = false
		}
	}
	if errors.Is(e.set.loadError, fs.ErrNotExist) {
		encoded, _ := e.set.encodeHeads()
		e.set.loadError, isChanged = nil, len(encoded) > 0
	}
	if e.set.loadError != nil {
		e.loop.Logger().Warn("the file of other ledgers' certificates is damaged; replacing it", "error", e.set.loadError)
		e.set.loadError, isChanged = nil, true
	}
	if isChanged {
		var err error
		e.loop.RunInBackground(func() { err = e.set.Save() }, func() {
			if err != nil {
				e.loop.Logger().Warn("could not save other ledgers' certificates; the next snapshot retries", "error", err)
			}
		})
	}
	return isComplete
}
