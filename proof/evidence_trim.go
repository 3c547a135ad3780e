package proof

import (
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/message"
)

// EncodeAccusation returns the request payload for accusation. It omits the key changes and
// hash links that verification does not need: anyone can add them, and every ledger would
// store and forward them. A ledger accepts no other encoding.
func EncodeAccusation(accusation Accusation) []byte {
	evidence, isEvidence := accusation.(*Evidence)
	if !isEvidence {
		return accusation.AppendTo(nil)
	}
	trimmed := *evidence
	for index, certified := range trimmed.Certificates() {
		trimmed.EpochChains[index] = trimEpochChain(trimmed.EpochChains[index], &certified.Header)
	}
	if trimmed.Kind == EvidenceFork {
		trimmed.Fork.trimLinks()
	}
	return trimmed.AppendTo(nil)
}

// CheckAccusationLimits returns an error if no request can carry accusation. A dishonest
// ledger chooses the size of the evidence against it, so a valid one can fail this.
func CheckAccusationLimits(accusation Accusation) error {
	payload := EncodeAccusation(accusation)
	if len(payload) > message.MaxPayloadSize {
		return fmt.Errorf("the %s accusation has %d bytes, limit is %d", accusation.KindName(), len(payload), message.MaxPayloadSize)
	}
	_, err := ParseAccusation(accusation.RequestKind(), payload)
	return err
}

// trimEpochChain returns the changes in chain that lead from epoch 0 to the epoch of header.
func trimEpochChain(chain []byte, header *Header) (trimmed []byte) {
	var change EpochChange
	reader := codec.NewReader(chain)
	for epoch := uint32(0); epoch < header.Epoch && reader.Len() > 0; {
		change.decode(&reader)
		if reader.Err() != nil {
			break
		}
		if changed := &change.Certified.Header; changed.Ledger == header.Ledger && changed.Epoch == epoch {
			trimmed = change.AppendTo(trimmed)
			epoch++
		}
	}
	return trimmed
}

// trimLinks removes the links below the height of f.Low.
func (f *Fork) trimLinks() {
	high := &f.High.Header
	baseHeight := f.Links.BaseHeight(high)
	if f.Low.Header.Height <= baseHeight {
		return
	}
	unusedCount := f.Low.Header.Height - baseHeight
	if unusedCount >= uint64(len(f.Links.Bodies)) {
		f.Links = Links{}
		return
	}
	f.Links = Links{Base: f.Links.AppendHashes(nil, high)[unusedCount], Bodies: f.Links.Bodies[unusedCount:]}
}
