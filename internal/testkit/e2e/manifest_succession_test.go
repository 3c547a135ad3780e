package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/proof"
)

// An authority that restores its profile and makes two changes signs a version above the network's.
func TestPublishRefusesManifestOfRestoredProfile(t *testing.T) {
	t.Parallel()
	authority, _ := startDevnet(t, "--ledgers", "1")
	backup, err := os.ReadFile(authority.joinPath("manifest.json"))
	requireNoError(t, err)
	authority.runCommand("manifest", "set-address", "127.0.0.1:1", "--ledger", "0", "--replica", "3")
	authority.runCommand("manifest", "publish")
	published, err := os.ReadFile(authority.joinPath("manifest.json"))
	requireNoError(t, err)
	revokeTwice := func(manifest []byte) {
		requireNoError(t, os.WriteFile(authority.joinPath("manifest.json"), manifest, 0o600))
		for range 2 {
			authority.runCommand("certificate", "revoke", newProfile(t).runCommand("certificate", "request"))
		}
	}
	revokeTwice(backup)
	requireContains(t, authority.requireExitCode(1, "manifest", "publish").stdout, "0 of 1 ledgers")
	revokeTwice(published)
	requireContains(t, authority.runCommand("manifest", "publish"), "1 of 1 ledgers have manifest version 4")
}

func TestReplicaIgnoresInstalledManifestOfAnotherBranch(t *testing.T) {
	t.Parallel()
	authority, _ := startDevnet(t, "--ledgers", "1")
	first, err := os.ReadFile(authority.joinPath("manifest.json"))
	requireNoError(t, err)
	for range 4 {
		authority.runCommand("certificate", "revoke", newProfile(t).runCommand("certificate", "request"))
	}
	branchPath := authority.joinPath("branch.json")
	requireNoError(t, os.Rename(authority.joinPath("manifest.json"), branchPath))
	requireNoError(t, os.WriteFile(authority.joinPath("manifest.json"), first, 0o600))
	authority.runCommand("manifest", "replace-authority-key", "authority-2")
	authority.runCommand("manifest", "publish")
	waitForPublishedVersion := func() {
		waitUntil(t, func() error {
			var saved struct{ Manifest proof.Manifest }
			encoded, err := os.ReadFile(authority.joinPath("data", "0-0", "keyring.json"))
			if err != nil || json.Unmarshal(encoded, &saved) != nil || saved.Manifest.Version != 2 {
				return errors.Join(err, fmt.Errorf("the saved manifest version is %d, expected 2", saved.Manifest.Version))
			}
			return nil
		})
	}
	waitForPublishedVersion()
	authority.runCommand("devnet", "down")

	configPath := authority.joinPath("replicas", "0-0", "replica.toml")
	config, err := os.ReadFile(configPath)
	requireNoError(t, err)
	config = regexp.MustCompile(`(?m)^manifest_file.*$`).ReplaceAll(config, nil)
	requireNoError(t, os.WriteFile(configPath, fmt.Appendf(config, "manifest_file = %q\n", branchPath), 0o600))
	for _, hasKeyringFile := range []bool{true, false} {
		if !hasKeyringFile {
			requireNoError(t, os.Remove(authority.joinPath("data", "0-0", "keyring.json")))
		}
		authority.runCommand("devnet", "up", "--detach")
		waitForPublishedVersion()
		connection, err := client.Open(authority.directory)
		requireNoError(t, err)
		var result api.KeysResult
		waitUntil(t, func() error {
			answer, err := connection.QueryReplica(newContext(t), proof.ReplicaID{}, api.QueryKeys, []byte("{}"))
			return errors.Join(err, json.Unmarshal(answer, &result))
		})
		connection.Close()
		requireContains(t, string(result.Manifest), `"version": 2,`)
		authority.runCommand("devnet", "down")
	}
}
