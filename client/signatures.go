package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Sign is SignContext for a signer that cannot fail. Any other gets 30 s, and Submit and EncodeOrderFile report its failure.
func (r *Request) Sign(signer Signer) { r.runSigner(signer, r.SignContext) }

// SignAsOperator is SignAsOperatorContext, as Sign is SignContext.
func (r *Request) SignAsOperator(operator Signer) { r.runSigner(operator, r.SignAsOperatorContext) }

func (r *Request) runSigner(signer Signer, sign func(context.Context, Signer) error) {
	ctx := context.Background()
	if canFail(signer) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, signingTimeout)
		defer cancel()
	}
	if err := sign(ctx, signer); err != nil {
		r.signingError = err
	}
}

// SignContext adds the signature of a named signer to an order, that of the owner, the lock's holder or the operator to
// a redemption, or that of its Signer to a cancellation. An AccountSigner adds the account's definition, and its members'
// signatures up to the threshold. An error matches ErrSignerFailed. r keeps its signatures then, so the call can be repeated.
func (r *Request) SignContext(ctx context.Context, signer Signer) error {
	if account, isAccount := signer.(*AccountSigner); isAccount {
		return r.signAsAccount(ctx, account)
	}
	signed, err := SignDigest(ctx, signer, r.ID)
	if err == nil {
		r.addSignature(message.OwnerSignature{Owner: signer.PublicKey(), Signature: signed})
	}
	return err
}

// SignAsOperatorContext adds the signature of the operator of the request's ledger. It fails like SignContext.
func (r *Request) SignAsOperatorContext(ctx context.Context, operator Signer) error {
	signed, err := SignDigest(ctx, operator, r.ID)
	if err == nil {
		r.OperatorSignature = signed
	}
	return err
}

// CheckSignatures returns an error that names the result of ListMissingSigners, with the members of each account.
func (r *Request) CheckSignatures() error {
	var addresses []receipt.Address
	var details string
	for _, signer := range r.ListMissingSigners() {
		addresses = append(addresses, signer.Address())
		if signed := r.GetAccountSignature(signer); signed != nil {
			details += "; " + describeMissingMembers(signed)
		}
	}
	if len(addresses) > 0 {
		return fmt.Errorf("%w: order %v lacks the signatures of %v%s", ErrInvalidRequest, r.ID, addresses, details)
	}
	return nil
}

// getSigningError returns the failure of Sign or SignAsOperator, as long as a signature is missing.
func (r *Request) getSigningError() error {
	if r.signingError == nil {
		return nil
	}
	needsOperator := r.Kind.NeedsOperatorSignature() || r.Kind.NeedsAuthoritySignature()
	if len(r.ListMissingSigners()) == 0 && (!needsOperator || r.OperatorSignature != receipt.Signature{}) {
		return nil
	}
	return r.signingError
}

// checkSigningIsComplete reports what only the client knows: a signer's failure, and which members of an account have signed.
func (r *Request) checkSigningIsComplete() error {
	if err := r.getSigningError(); err != nil {
		return err
	}
	for index := range r.Signatures {
		if !r.Signatures[index].IsComplete() {
			return r.CheckSignatures()
		}
	}
	return nil
}

func (r *Request) addSignature(signed message.OwnerSignature) {
	if r.Kind != message.RequestOrder && signed.Account == nil {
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

// ListMissingSigners returns who has yet to sign: the named signers of an order's inputs, the Signer of a cancellation,
// or the owner, the lock's holder and the operator of a redemption. An account is listed until it has its threshold.
func (r *Request) ListMissingSigners() []receipt.PublicKey {
	hasSigned := map[receipt.PublicKey]bool{}
	for _, signed := range r.listSignatures() {
		hasSigned[signed.Owner] = signed.IsComplete()
	}
	return slices.DeleteFunc(r.listRequiredSigners(), func(signer receipt.PublicKey) bool { return hasSigned[signer] })
}

// listRequiredSigners returns the result of ListMissingSigners before any signature. It is never nil.
func (r *Request) listRequiredSigners() []receipt.PublicKey {
	signers := r.Order.AppendSigners([]receipt.PublicKey{})
	for _, required := range r.listFixedSigners() {
		signers = append(signers, required.Owner)
	}
	return signers
}

// listSignatures returns the signatures of r, also those of accounts that are incomplete. The result is never nil.
func (r *Request) listSignatures() []message.OwnerSignature {
	isNamed := map[receipt.PublicKey]bool{}
	for key := range r.Order.Signers {
		isNamed[*key] = true
	}
	// A file with the signature of a key that no input names would not verify.
	signatures := slices.DeleteFunc(append([]message.OwnerSignature{}, r.Signatures...), func(signed message.OwnerSignature) bool { return !isNamed[signed.Owner] })
	for _, required := range r.listFixedSigners() {
		if required.Account != nil || required.Signature != (receipt.Signature{}) {
			signatures = append(signatures, required)
		}
	}
	return signatures
}

// listFixedSigners returns each distinct signer of a redemption or a cancellation with its signature, which is zero if it is missing.
func (r *Request) listFixedSigners() []message.OwnerSignature {
	if r.Kind == message.RequestCancel {
		return []message.OwnerSignature{r.GetSignature(r.Signer, &r.OwnerSignature)}
	}
	if r.Kind != message.RequestRedeem {
		return nil
	}
	signers := []message.OwnerSignature{r.GetSignature(r.Input.Owner, &r.OwnerSignature)}
	if r.HasHolder() && r.Holder != r.Input.Owner {
		signers = append(signers, r.GetSignature(r.Holder, &r.HolderSignature))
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
