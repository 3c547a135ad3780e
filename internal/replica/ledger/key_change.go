package ledger

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// Replicas learn of a replaced operator or authority key at different times, so a block may
// contain a signature of any key that its holder has had. Execution, which has the
// committed manifest, then drops the request unless the current key has signed it.

// getKeyHolder returns who makes the OperatorSignature of a request of kind.
func (p *preparer) getKeyHolder(kind message.RequestKind) (holder proof.KeyHolder, isSigned bool) {
	if kind.NeedsOperatorSignature() {
		return proof.KeyHolder(p.id), true
	}
	return proof.AuthorityHolder, kind.NeedsAuthoritySignature()
}

func (p *preparer) isSignedBy(key receipt.PublicKey, id receipt.OrderID, request *message.Request) bool {
	return signature.Verify(p.verifier, signing.Item{PublicKey: key, Digest: id, Signature: request.OperatorSignature})
}

// selectSigningKey returns the later key of holder that signed request, or else its first key, unverified.
func (p *preparer) selectSigningKey(holder proof.KeyHolder, id receipt.OrderID, request *message.Request) *receipt.PublicKey {
	keys := p.keyring.Manifest().ListKeys(holder)
	for _, key := range slices.Backward(keys[1:]) {
		if p.isSignedBy(key, id, request) {
			return &key
		}
	}
	return &keys[0]
}

// checkCurrentKeys is the part of CheckRequest that needs the keys of the committed manifest.
func (l *Ledger) checkCurrentKeys(request *PreparedRequest) error {
	body, manifest := request.body, l.Manifest()
	if body.Kind == message.RequestCancel && body.Signer != manifest.GetKey(proof.AuthorityHolder) && !body.CancelledOrder.HasSigner(body.Signer) {
		return fmt.Errorf("%w: key %v is neither a signer of order %v nor the authority's", ErrInvalidSignature, body.Signer, body.cancelledID)
	}
	holder, isSigned := l.getKeyHolder(body.Kind)
	if isSigned && len(manifest.ListKeys(holder)) > 1 && !l.isSignedBy(manifest.GetKey(holder), request.ID, &body.Request) {
		return fmt.Errorf("%w: the current key of %v, %v, did not sign %v request %v",
			ErrInvalidSignature, holder, manifest.GetKey(holder), body.Kind, request.ID)
	}
	return nil
}
