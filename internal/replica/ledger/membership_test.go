package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestManifestCannotUndoARevocation(t *testing.T) {
	for rulesVersion, expectedVersion := range map[uint8]uint64{2: 101, ledger.LatestRulesVersion: 100} {
		n := newNetwork(t, make([]proof.Policies, 1), label.Set{}, 0)
		n.nodes[0].rulesVersion = rulesVersion
		manifest := n.nodes[0].Manifest().Clone()
		for index, revoked := range [][]receipt.PublicKey{{{1}}, {{2}, {3}}} {
			manifest.Version, manifest.RevokedClients = uint64(100+index), revoked
			manifest.Sign(symbolic.Signer(manifest.AuthorityKey))
			n.requireNoError(n.submitPayload(message.RequestUpdateManifest, manifest.Encode()))
		}
		if version := n.nodes[0].Manifest().Version; version != expectedVersion {
			t.Errorf("under rules version %d, the manifest version is %d, expected %d", rulesVersion, version, expectedVersion)
		}
	}
}
