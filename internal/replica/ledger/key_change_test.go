package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// The node's keyring never learns the new key, so only the committed manifest decides, as in a replay.
func TestOnlyTheCommittedOperatorKeySigns(t *testing.T) {
	n, replacement := newNetwork(t, []proof.Policies{proof.DefaultPolicies()}, label.Set{}, 0), symbolic.NewSigner("replacement")
	manifest := n.nodes[0].Manifest().Clone()
	manifest.Version++
	n.requireNoError(manifest.ApplyKeyChange(proof.NewKeyChange(networkID, 0, newOperator(0), replacement.PublicKey())))
	manifest.Sign(symbolic.Signer(manifest.AuthorityKey))
	n.requireNoError(n.submitPayload(message.RequestUpdateManifest, manifest.Encode()))
	for expectedVersion, signer := range []symbolic.Signer{newOperator(0), replacement} {
		request := &message.Request{Kind: message.RequestSetPolicy, Policy: message.Policy{Version: 1}}
		request.OperatorSignature = signer.Sign(n.addressRequest(0, request))
		err := n.submitRequest(0, request, false)
		version := int(n.nodes[0].Policy().Version)
		if version != expectedVersion {
			t.Errorf("policy version is %d after error %v, expected %d", version, err, expectedVersion)
		}
	}
}
