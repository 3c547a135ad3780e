package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/health"
)

func TestCommandDefaults(t *testing.T) {
	t.Parallel()
	shared, _ := startDevnet(t, "--ledgers", "2")
	shared.createKey("alice")
	for name, run := range map[string]func(*testing.T, profile){
		"private proof": testProofIsPrivate, "empty owner": testEmptyOwnerIsRefused, "declined order": testDeclinedOrderIsNotOpen,
		"locator": testLocatorFindsCurrentStates,
	} {
		t.Run(name, func(t *testing.T) { run(t, profile{t: t, directory: shared.directory}) })
	}
}

func testProofIsPrivate(t *testing.T, user profile) {
	user.runCommand("proof", "export", user.issueCopper("0", "alice"), "--output", user.joinPath("proof.json"))
	info, err := os.Stat(user.joinPath("proof.json"))
	requireNoError(t, err)
	requireDeepEqual(t, "file mode", info.Mode().Perm(), os.FileMode(0o600))
}

func testEmptyOwnerIsRefused(t *testing.T, user profile) {
	result := user.requireExitCode(2, "transfer", user.issueCopper("0", "alice"), "--to-ledger", "1", "--to-owner", "")
	requireContains(t, result.stderr, "--to-owner")
}

func testDeclinedOrderIsNotOpen(t *testing.T, user profile) {
	live, spent := user.issueCopper("0", "alice"), user.issueCopper("1", "alice")
	user.runCommand("redeem", spent)
	user.requireExitCode(3, "merge", live, spent, "--to-ledger", "0", "--deadline", "30m")
	waitUntil(t, func() error {
		if count := runForResult[struct{ Ledgers []health.Ledger }](user, "status").Ledgers[0].OpenOrderCount; count != 0 {
			return fmt.Errorf("open order count is %d, expected 0", count)
		}
		return nil
	})
}
