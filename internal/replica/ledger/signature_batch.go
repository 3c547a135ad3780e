package ledger

import (
	"github.com/tevora-clearing/tessera/signing"
)

// signatureBatch collects signatures for one call of the verifier.
type signatureBatch struct {
	items []signing.Item
	valid []bool
	uses  []signatureUse
}

// signatureUse says that a request, or a step of a message, depends on an item.
type signatureUse struct{ itemIndex, inputIndex, stepIndex int }

// takeInvalidUses verifies and empties b.
func (b *signatureBatch) takeInvalidUses(verifier signing.Verifier) (invalid []signatureUse) {
	if len(b.items) == 0 {
		return nil
	}
	b.valid = append(b.valid[:0], make([]bool, len(b.items))...)
	verifier.VerifyBatch(b.items, b.valid)
	for _, use := range b.uses {
		if !b.valid[use.itemIndex] {
			invalid = append(invalid, use)
		}
	}
	b.items, b.uses = b.items[:0], b.uses[:0]
	return invalid
}
