package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// No keyring would accept a later epoch, so committing one would halt the ledger.
func TestKeyChangePastLimitIsRejected(t *testing.T) {
	s := &script{network: &network{t: t}, names: map[any]string{}}
	s.runCommand("create-ledgers", parseArguments(t, []string{"A"}))
	for epoch := 1; epoch <= proof.MaxEpochs; epoch++ {
		s.runCommand("change-keys", parseArguments(t, []string{"ledger=A", fmt.Sprint("epoch=", epoch)}))
	}
	expected := fmt.Sprintf("A: KeysChanged epoch=%d\nA: Rejected stale_version\n", proof.MaxEpochs-1)
	if actual := s.text.String(); !strings.HasSuffix(actual, expected) {
		t.Errorf("events are:\n%sexpected the suffix:\n%s", actual, expected)
	}
}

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
