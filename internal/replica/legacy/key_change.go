package legacy

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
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

// checkKeyChanges is the part of CheckRequest that concerns replaced keys.
func (l *Ledger) checkKeyChanges(request *PreparedRequest) error {
	body := request.body
	if body.manifest != nil && len(body.manifest.KeyChanges) > 0 && !l.supportsRules(rulesVersion2) {
		return fmt.Errorf("%w: a manifest with key changes needs newer rules than version %d; upgrade all replicas", ErrRulesTooOld, l.rulesVersion)
	}
	holder, isSigned := l.getKeyHolder(body.Kind)
	if isSigned && len(l.manifest.ListKeys(holder)) > 1 && !l.isSignedBy(l.manifest.GetKey(holder), request.ID, &body.Request) {
		return fmt.Errorf("%w: the current key of %v, %v, did not sign %v request %v",
			ErrInvalidSignature, holder, l.manifest.GetKey(holder), body.Kind, request.ID)
	}
	return nil
}
