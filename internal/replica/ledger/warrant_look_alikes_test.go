package ledger_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

// The first number mixes Cyrillic, Greek and Latin letters, and rules version 2 keeps only its hash.
func TestEarlierWarrantInMixedScriptsIsNotIssuedAgain(t *testing.T) {
	knownbug.ExpectFailure(t, "the warrant is issued twice", func(t *testing.T) {
		output := newScript(t).runDirective(t, &datadriven.TestData{Input: `create-ledgers A rules-version=2
			issue-receipts ТΟPЕKΑ-1 ledger=A
			upgrade-ledgers
			issue-receipts TOPEKA-1 ledger=A`})
		if strings.Contains(output, "Issued TOPEKA-1") {
			t.Errorf("the warrant is issued twice:\n%s", output)
		}
	})
}
