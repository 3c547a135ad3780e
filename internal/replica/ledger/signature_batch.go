package ledger

import (
	"github.com/tevora-clearing/tessera/proof"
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

// noReplica is a replica index that skips no signature.
const noReplica = proof.ReplicaCount

// removeSkippedItems removes the signatures that the replica leaves to the others. The choice
// depends on the signature alone, so all replicas agree on it. Each item must have one use.
func (b *signatureBatch) removeSkippedItems(replicaIndex uint8) {
	keptCount := 0
	for index := range b.items {
		if b.items[index].Signature[0]%proof.ReplicaCount != replicaIndex {
			b.items[keptCount], b.uses[keptCount] = b.items[index], signatureUse{itemIndex: keptCount, inputIndex: b.uses[index].inputIndex}
			keptCount++
		}
	}
	b.items, b.uses = b.items[:keptCount], b.uses[:keptCount]
}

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
