package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/proof"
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
