package ledger

import (
	"slices"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// signatureBatch collects signatures for one call of the verifier.
type signatureBatch struct {
	items []signing.Item
	valid []bool
	uses  []signatureUse
	// accounts has the items that message.BindItems must get, once their order IDs are known.
	accounts []accountItems
}

// itemRange selects the items of one signature: one, or the threshold of an account.
type itemRange struct{ start, end int32 }

type accountItems struct {
	itemRange
	key receipt.PublicKey
}

// signatureUse says that a request, or a step of a message, depends on a signature.
type signatureUse struct {
	itemRange
	inputIndex, stepIndex int
}

// addSignature takes a decoded signature on id.
func (b *signatureBatch) addSignature(signed *message.OwnerSignature, id *receipt.OrderID) itemRange {
	start := len(b.items)
	b.items = signed.AppendItems(b.items, id)
	added := itemRange{int32(start), int32(len(b.items))}
	if signed.Account != nil {
		b.accounts = append(b.accounts, accountItems{added, signed.Owner})
	}
	return added
}

// takeInvalidUses verifies and empties b. The range of each result starts at its first invalid item.
func (b *signatureBatch) takeInvalidUses(verifier signing.Verifier) (invalid []signatureUse) {
	if len(b.items) == 0 {
		return nil
	}
	b.valid = append(b.valid[:0], make([]bool, len(b.items))...)
	for _, account := range b.accounts {
		message.BindItems(account.key, b.items[account.start:account.end])
	}
	verifier.VerifyBatch(b.items, b.valid)
	for _, use := range b.uses {
		if offset := slices.Index(b.valid[use.start:use.end], false); offset >= 0 {
			use.start += int32(offset)
			invalid = append(invalid, use)
		}
	}
	b.items, b.uses, b.accounts = b.items[:0], b.uses[:0], b.accounts[:0]
	return invalid
}
