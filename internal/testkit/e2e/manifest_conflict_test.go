package e2e

import (
	"os"
	"testing"
)

// An authority that restores an old manifest signs a second one with a version
// that the ledgers already have. Its revocation then has no effect.
func TestPublishReportsConflictingManifest(t *testing.T) {
	t.Parallel()
	authority, _ := startDevnet(t, "--ledgers", "1")
	backup, err := os.ReadFile(authority.joinPath("manifest.json"))
	requireNoError(t, err)
	authority.runCommand("certificate", "revoke", newProfile(t).runCommand("certificate", "request"))
	for range 2 {
		requireContains(t, authority.runCommand("manifest", "publish"), "1 of 1 ledgers")
	}
	requireNoError(t, os.WriteFile(authority.joinPath("manifest.json"), backup, 0o600))
	authority.runCommand("certificate", "revoke", newProfile(t).runCommand("certificate", "request"))
	requireContains(t, authority.requireExitCode(1, "manifest", "publish").stdout, "0 of 1 ledgers")
}
