package legacy

import (
	"fmt"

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

// checkKeyChanges is the part of checkRequest that concerns replaced keys.
func (l *Ledger) checkKeyChanges(request *preparedRequest) error {
	body := request.body
	if body.manifest != nil && len(body.manifest.KeyChanges) > 0 && !l.supportsRules(rulesVersion2) {
		return fmt.Errorf("%w: a manifest with key changes needs newer rules than version %d; upgrade all replicas", errRulesTooOld, l.rulesVersion)
	}
	holder, isSigned := l.getKeyHolder(body.Kind)
	if isSigned && len(l.manifest.ListKeys(holder)) > 1 && !l.isSignedBy(l.manifest.GetKey(holder), request.ID, &body.Request) {
		return fmt.Errorf("%w: the current key of %v, %v, did not sign %v request %v",
			errInvalidSignature, holder, l.manifest.GetKey(holder), body.Kind, request.ID)
	}
	return nil
}
