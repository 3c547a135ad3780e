package client

import (
	"slices"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Sign adds the signature of an input's owner to an order, that of the owner
// or the operator to a redemption, or that of its Signer to a cancellation.
func (r *Request) Sign(signer Signer) {
	r.addSignature(message.OwnerSignature{Owner: signer.PublicKey(), Signature: signer.Sign(r.ID)})
}

func (r *Request) addSignature(signed message.OwnerSignature) {
	if r.Kind != message.RequestOrder {
		isOperator := r.operatorKey != nil && signed.Owner == *r.operatorKey
		if isOperator {
			r.OperatorSignature = signed.Signature
		}
		if !isOperator || signed.Owner == r.Input.Owner {
			r.OwnerSignature = signed.Signature
		}
	} else if index := message.FindSignature(r.Signatures, &signed.Owner); index >= 0 {
		r.Signatures[index] = signed
	} else {
		r.Signatures = append(r.Signatures, signed)
	}
}

// ListMissingSigners returns who has yet to sign: the owners of an order's
// inputs, or the owner and then the operator of a redemption.
func (r *Request) ListMissingSigners() []receipt.PublicKey {
	signers, signatures := r.Order.AppendOwners([]receipt.PublicKey{}), r.listSignatures()
	for _, required := range r.listRedemptionSigners() {
		signers = append(signers, required.Owner)
	}
	return slices.DeleteFunc(signers, func(signer receipt.PublicKey) bool { return message.FindSignature(signatures, &signer) >= 0 })
}

// listSignatures returns the signatures of an order or a redemption. The result is never nil.
func (r *Request) listSignatures() []message.OwnerSignature {
	owners := r.Order.AppendOwners(nil)
	// A file with the signature of a key that owns no input would not verify.
	signatures := slices.DeleteFunc(append([]message.OwnerSignature{}, r.Signatures...),
		func(signed message.OwnerSignature) bool { return !slices.Contains(owners, signed.Owner) })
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
	owner := message.OwnerSignature{Owner: r.Input.Owner, Signature: r.OwnerSignature}
	if r.operatorKey == nil || *r.operatorKey == owner.Owner {
		return []message.OwnerSignature{owner}
	}
	return []message.OwnerSignature{owner, {Owner: *r.operatorKey, Signature: r.OperatorSignature}}
}

// ListSigners returns the distinct keys whose signatures r needs.
func (r *Request) ListSigners(manifest *proof.Manifest) []receipt.PublicKey {
	signers := r.Order.AppendOwners(nil)
	if r.Kind == message.RequestRedeem {
		signers = append(signers, r.Input.Owner)
	}
	if r.Kind.NeedsOperatorSignature() && manifest.HasLedger(r.Ledger) {
		signers = append(signers, manifest.Ledgers[r.Ledger].OperatorKey)
	}
	return slices.Compact(signers)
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
