package client

import (
	"slices"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Sign adds the signature of a named signer to an order, that of the owner, the lock's holder
// or the operator to a redemption, or that of its Signer to a cancellation.
func (r *Request) Sign(signer Signer) {
	r.addSignature(message.OwnerSignature{Owner: signer.PublicKey(), Signature: signer.Sign(r.ID)})
}

func (r *Request) addSignature(signed message.OwnerSignature) {
	if r.Kind != message.RequestOrder {
		isOperator, isHolder := r.operatorKey != nil && signed.Owner == *r.operatorKey, r.HasHolder() && signed.Owner == r.Holder
		if isOperator {
			r.OperatorSignature = signed.Signature
		}
		if isHolder {
			r.HolderSignature = signed.Signature
		}
		if !isOperator && !isHolder || signed.Owner == r.Input.Owner {
			r.OwnerSignature = signed.Signature
		}
	} else if index := message.FindSignature(r.Signatures, &signed.Owner); index >= 0 {
		r.Signatures[index] = signed
	} else {
		r.Signatures = append(r.Signatures, signed)
	}
}

// ListMissingSigners returns who has yet to sign: the named signers of an order's
// inputs, or the owner, the lock's holder and the operator of a redemption.
func (r *Request) ListMissingSigners() []receipt.PublicKey {
	signers, signatures := r.Order.AppendSigners([]receipt.PublicKey{}), r.listSignatures()
	for _, required := range r.listRedemptionSigners() {
		signers = append(signers, required.Owner)
	}
	return slices.DeleteFunc(signers, func(signer receipt.PublicKey) bool { return message.FindSignature(signatures, &signer) >= 0 })
}

// listSignatures returns the signatures of an order or a redemption. The result is never nil.
func (r *Request) listSignatures() []message.OwnerSignature {
	signers := r.Order.AppendSigners(nil)
	// A file with the signature of a key that no input names would not verify.
	signatures := slices.DeleteFunc(append([]message.OwnerSignature{}, r.Signatures...),
		func(signed message.OwnerSignature) bool { return !slices.Contains(signers, signed.Owner) })
	for _, required := range r.listRedemptionSigners() {
		if required.Signature != (receipt.Signature{}) {
			signatures = append(signatures, required)
		}
	}
	return signatures
}

// listRedemptionSigners returns each distinct signer with its signature, which is zero if it is missing.
func (r *Request) listRedemptionSigners() []message.OwnerSignature {
	if r.Kind != message.RequestRedeem {
		return nil
	}
	signers := []message.OwnerSignature{{Owner: r.Input.Owner, Signature: r.OwnerSignature}}
	if r.HasHolder() && r.Holder != r.Input.Owner {
		signers = append(signers, message.OwnerSignature{Owner: r.Holder, Signature: r.HolderSignature})
	}
	if r.operatorKey != nil && message.FindSignature(signers, r.operatorKey) < 0 {
		signers = append(signers, message.OwnerSignature{Owner: *r.operatorKey, Signature: r.OperatorSignature})
	}
	return signers
}

// ListSigners returns the distinct keys whose signatures r needs.
func (r *Request) ListSigners(manifest *proof.Manifest) []receipt.PublicKey {
	signers := r.Order.AppendSigners(nil)
	addSigner := func(key receipt.PublicKey) {
		if !slices.Contains(signers, key) {
			signers = append(signers, key)
		}
	}
	if r.Kind == message.RequestRedeem {
		addSigner(r.Input.Owner)
	}
	if r.HasHolder() {
		addSigner(r.Holder)
	}
	if r.Kind.NeedsOperatorSignature() && manifest.HasLedger(r.Ledger) {
		addSigner(manifest.Ledgers[r.Ledger].OperatorKey)
	}
	return signers
}

// ListCancelSigners returns the distinct keys that may cancel an order: its named signers, and then the authority's.
func (r *Request) ListCancelSigners(manifest *proof.Manifest) (signers []receipt.PublicKey) {
	for key := range r.Order.Signers {
		if !slices.Contains(signers, *key) && *key != manifest.AuthorityKey {
			signers = append(signers, *key)
		}
	}
	return append(signers, manifest.AuthorityKey)
}
