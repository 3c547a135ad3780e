package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/importer"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/proof"
)

func TestImportIsValidatedFirstAndRepeatable(t *testing.T) {
	t.Parallel()
	user, _ := startDevnet(t, "--ledgers", "1")
	user.runCommand("key", "create", "alice")
	path, err := filepath.Abs("../../clients/importer/testdata/warrants.csv")
	requireNoError(t, err)
	requireContains(t, user.requireExitCode(1, "import", path, "--ledger", "0").stderr, `row 4, column 6 "owner"`)
	user.runCommand("key", "create", "bob")
	requireContains(t, user.runCommand("import", path, "--ledger", "0", "--dry-run"), "25.0125 t")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	firstRows, _, _ := bytes.Cut(content, []byte("CU-124"))
	requireNoError(t, os.WriteFile(user.joinPath("first.csv"), firstRows, 0o600))
	user.runCommand("import", "first.csv", "--ledger", "0")
	for _, expected := range []importer.Result{{Issued: 3, AlreadyIssued: 1}, {AlreadyIssued: 4}} {
		var result importer.Result
		user.runJSONCommand(&result, "import", path, "--ledger", "0")
		if result.Issued != expected.Issued || result.AlreadyIssued != expected.AlreadyIssued {
			t.Fatalf("result is %+v, expected %+v", result, expected)
		}
	}
	requireNoError(t, os.WriteFile(user.joinPath("changed.csv"), bytes.Replace(content, []byte("24.95"), []byte("24.96"), 1), 0o600))
	requireContains(t, user.requireExitCode(1, "import", "changed.csv", "--ledger", "0").stderr, `"000123": "quantity" is "24.96 t", but was issued as "24.95 t"`)
	var holdings struct{ Receipts []struct{ ID string } }
	user.runJSONCommand(&holdings, "holdings", "--owner", "alice")
	var shown string
	for _, held := range holdings.Receipts {
		shown += user.runCommand("show", held.ID)
	}
	for _, expected := range []string{"000123", "24.95 t", "Antwerp, shed 4", "Göteborg"} {
		requireContains(t, shown, expected)
	}
}

// killAndLocateData kills a replica of ledger 0 and returns its paths.
func killAndLocateData(t *testing.T, network *devnet.Network, index uint8) (configPath, dataDirectory string) {
	id := proof.ReplicaID{Index: index}
	config, err := network.LoadConfig(id)
	requireNoError(t, err)
	requireNoError(t, network.KillReplica(id))
	return network.ConfigPath(id), config.DataDirectory
}

func TestDiskLossUnderLoad(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testing.T, profile, *devnet.Network){
		"replica_data_rollback": restoreOldBackup,
		"corrupt_synced_log":    corruptSyncedRecord,
		"two_lost_replicas":     rebuildTwoReplicas,
	} {
		t.Run(name, func(t *testing.T) {
			user, network := startDevnet(t, "--ledgers", "2")
			finishLoad := user.startLoad(generateTrace(t, 2))
			injectFault(t, user, network)
			requireNoError(t, network.Start(newContext(t)))
			// The ledger now needs the votes of the repaired replica 3.
			requireNoError(t, network.KillReplica(proof.ReplicaID{Index: 1}))
			user.newOwner().issueReceipt(0)
			finishLoad()
			user.requireNoFaultyLedger()
		})
	}
}

func restoreOldBackup(t *testing.T, user profile, network *devnet.Network) {
	user.runCommand("replica", "backup", "--config", network.ConfigPath(proof.ReplicaID{}), "--output", "backup")
	restore := []string{"replica", "restore", "--config", network.ConfigPath(proof.ReplicaID{Index: 3}), "--input", "backup"}
	requireContains(t, user.requireExitCode(1, restore...).stderr, "locked by another process")
	_, dataDirectory := killAndLocateData(t, network, 3)
	requireContains(t, user.requireExitCode(1, restore...).stderr, "not empty")
	requireNoError(t, os.RemoveAll(dataDirectory))
	user.runCommand(restore...)
}

func corruptSyncedRecord(t *testing.T, _ profile, network *devnet.Network) {
	_, dataDirectory := killAndLocateData(t, network, 3)
	damageFirstIssuance(t, dataDirectory)
}

func rebuildTwoReplicas(t *testing.T, user profile, network *devnet.Network) {
	arguments := []string{"replica", "rebuild"}
	for index, flag := range []string{"--lost", "--intact", "--intact", "--lost"} {
		configPath, dataDirectory := killAndLocateData(t, network, uint8(index))
		arguments = append(arguments, flag, configPath)
		if flag == "--lost" {
			requireNoError(t, os.RemoveAll(dataDirectory))
		}
	}
	user.runCommand(arguments...)
}
