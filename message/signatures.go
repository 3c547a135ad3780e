package message

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// OwnerSignature is the signature of an input's named signer, normally its owner, on an order ID.
type OwnerSignature struct {
	Owner     receipt.PublicKey `json:"owner"`
	Signature receipt.Signature `json:"signature,omitzero"`
	// Account replaces Signature if Owner is the key of an account.
	Account *AccountSignature `json:"account,omitempty"`
}

// AccountSignerOffset is added to the encoded number of a signer that is an account.
const AccountSignerOffset = receipt.MaxOrderSigners

// IsComplete is false for an account of which too few members have signed. An encoding omits such a signature.
func (s *OwnerSignature) IsComplete() bool { return s.Account == nil || s.Account.CountMissing() == 0 }

// AppendItems appends what must all verify for s to be a signature on id. Each item has id as
// its Digest until BindItems is called, so that a caller can compute id later.
func (s *OwnerSignature) AppendItems(items []signing.Item, id *receipt.OrderID) []signing.Item {
	if s.Account == nil {
		return append(items, signing.Item{PublicKey: s.Owner, Digest: *id, Signature: s.Signature})
	}
	for _, signed := range s.Account.Signatures {
		items = append(items, signing.Item{PublicKey: signed.Member, Digest: *id, Signature: signed.Signature})
	}
	return items
}

// BindItems takes the items that AppendItems has appended for the account with accountKey, and gives them the digest that its members sign.
func BindItems(accountKey receipt.PublicKey, items []signing.Item) {
	if len(items) > 0 {
		digest := receipt.ComputeMemberDigest(accountKey, items[0].Digest)
		for index := range items {
			items[index].Digest = digest
		}
	}
}

// AppendBoundItems is AppendItems and, for an account, BindItems.
func (s *OwnerSignature) AppendBoundItems(items []signing.Item, id *receipt.OrderID) []signing.Item {
	extended := s.AppendItems(items, id)
	if s.Account != nil {
		BindItems(s.Owner, extended[len(items):])
	}
	return extended
}

// FindSignature returns the index of the first signature by owner, or -1.
func FindSignature(signatures []OwnerSignature, owner *receipt.PublicKey) int {
	for index := range signatures {
		if signatures[index].Owner == *owner {
			return index
		}
	}
	return -1
}

// appendSignatures encodes each key as the index of its first occurrence among the order's named signers. It omits other keys.
func appendSignatures(buffer []byte, order *receipt.Order, signatures []OwnerSignature) []byte {
	for index := range signatures {
		signed := &signatures[index]
		if signerIndex := findSigner(order, &signed.Owner); signerIndex >= 0 && signed.Account == nil {
			buffer = append(codec.AppendCount(buffer, signerIndex+1), signed.Signature[:]...)
		} else if signerIndex >= 0 && signed.IsComplete() {
			buffer = signed.Account.appendTo(codec.AppendCount(buffer, AccountSignerOffset+signerIndex+1))
		}
	}
	return append(buffer, 0)
}

func decodeSignatures(reader *codec.Reader, order *receipt.Order, signatures []OwnerSignature) []OwnerSignature {
	// Most orders have one input and its owner's signature: the number 1, the signature, and the final 0.
	const soleSize = 1 + len(receipt.Signature{}) + 1
	data, offset := reader.Position()
	if unread := data[offset:]; len(unread) >= soleSize && unread[0] == 1 && unread[soleSize-1] == 0 && order.IsSingleTransfer() && order.Items[0].Inputs[0].Authorization == nil {
		signatures = codec.Resize(signatures, 1)
		signature := &signatures[0]
		signature.Owner, signature.Signature, signature.Account = order.Items[0].Inputs[0].Owner, receipt.Signature(reader.ReadFixed(soleSize)[1:]), nil
		return signatures
	}
	signatures = signatures[:0]
	signerCount := order.CountSigners()
	for memberCount := 0; ; {
		signerIndex := int(reader.ReadBounded("signer's number", 2*AccountSignerOffset)) - 1
		if signerIndex < 0 {
			return signatures
		}
		// What an earlier release could not decode must stay malformed in its blocks.
		isAccount := signerIndex >= AccountSignerOffset && order.Header.NamesIssuers()
		if isAccount {
			signerIndex -= AccountSignerOffset
		}
		if signerIndex >= signerCount {
			reader.Failf("signer's number is %d, limit is %d", signerIndex+1, signerCount)
			return signatures
		}
		key := getSigner(order, signerIndex)
		// The limit bounds the quadratic work of these functions.
		if signerCount > receipt.MaxOrderSigners || (signerIndex > 0 && findSigner(order, key) != signerIndex) || FindSignature(signatures, key) >= 0 {
			reader.Failf("signature of signer %d of %d repeats a key, or the signers exceed %d", signerIndex, signerCount, receipt.MaxOrderSigners)
		}
		signatures = codec.Resize(signatures, len(signatures)+1)
		signature := &signatures[len(signatures)-1]
		if !isAccount {
			signature.Owner, signature.Account = *key, nil
			reader.ReadInto(signature.Signature[:])
			continue
		}
		*signature = decodeAccountSignature(reader)
		if signature.Owner != *key {
			reader.Failf("the definition of account %v is given for signer %v", signature.Owner.Address(), key.Address())
		}
		memberCount += len(signature.Account.Members)
		if memberCount > MaxOrderMembers {
			reader.Failf("the accounts that sign the order have over %d members in total", MaxOrderMembers)
		}
	}
}

func getSigner(order *receipt.Order, index int) *receipt.PublicKey {
	for key := range order.Signers {
		if index == 0 {
			return key
		}
		index--
	}
	return nil
}

func findSigner(order *receipt.Order, signer *receipt.PublicKey) int {
	index := 0
	for key := range order.Signers {
		if *key == *signer {
			return index
		}
		index++
	}
	return -1
}
