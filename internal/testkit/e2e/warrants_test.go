package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/api"
)

// The fixture's ledger 0 has issued W1, W3 and W4 under rules version 1.
func TestUpgradedLedgerIssuesNoOtherSpellingOfAWarrant(t *testing.T) {
	t.Parallel()
	operator := startReleasedNetwork(t, "testdata/releases/release-3/profile.tar.gz")
	issueWarrant := func(exitCode int, number string) commandResult {
		return operator.requireExitCode(exitCode, append(strings.Fields("issue --json --ledger 0 --owner alice --kind Copper/a --quantity 25t --warrant"), number)...)
	}
	requireContains(t, issueWarrant(3, "w1").stdout, "warrant_issued")
	requireContains(t, issueWarrant(0, "n-1").stdout, `"copper/A"`)
	requireContains(t, issueWarrant(1, " \u200b").stderr, "no visible character")
	issueWarrant(0, "ТΟPЕKΑ-1") // It mixes Cyrillic, Greek and Latin letters.
	sdk := operator.openClient()
	for spelling, expected := range map[string]string{"TOPEKA-1": "ТΟPЕKΑ-1", "\u039d-1": "n-1", "W1 ": "W1", "w\u200b3": "W3", "N-1": "n-1", "Ｎ–1": "n-1"} {
		requireContains(t, issueWarrant(3, spelling).stdout, "warrant_issued")
		event, err := sdk.FindWarrant(newContext(t), 0, spelling)
		requireNoError(t, err)
		requireDeepEqual(t, "found number", event.Details.Warrants[0].Number, expected)
	}

	file := "warrant,commodity,grade,quantity,unit,owner,brand\nw1,Copper,a,25,t,alice,Olen\nN-2,copper,A,24.5,t,alice,\n"
	requireNoError(t, os.WriteFile(operator.joinPath("warrants.csv"), []byte(file), 0o600))
	output := strings.Join(strings.Fields(operator.runCommand("import", "warrants.csv", "--ledger", "0")), " ")
	requireContains(t, output, "Issued: 1 Already issued, and left unchanged: 1")
	requireContains(t, output, "copper/A 2 49.5 t")

	requireNoError(t, os.WriteFile(operator.joinPath("numbers.txt"), []byte("W1\nN-3\n"), 0o600))
	var migration api.WarrantMigration
	operator.runJSONCommand(&migration, "ledger", "migrate-warrants", "--ledger", "0", "--numbers", "numbers.txt")
	requireDeepEqual(t, "migration", migration, api.WarrantMigration{HasStarted: true})
	issueWarrant(0, "N-3")
}
