package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// No keyring would accept a later epoch, so committing one would halt the ledger.
func TestKeyChangePastLimitIsRejected(t *testing.T) {
	s := newScript(t)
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
	n := newNetwork(t, make([]proof.Policies, 1), label.Set{}, 0)
	manifest := n.nodes[0].Manifest().Clone()
	for index, revoked := range [][]receipt.PublicKey{{{1}}, {{2}, {3}}} {
		manifest.Version, manifest.RevokedClients = uint64(100+index), revoked
		manifest.Sign(symbolic.Signer(manifest.AuthorityKey))
		n.requireNoError(n.submitPayload(message.RequestUpdateManifest, manifest.Encode()))
	}
	if version := n.nodes[0].Manifest().Version; version != 100 {
		t.Errorf("the manifest version is %d, expected 100", version)
	}
}
