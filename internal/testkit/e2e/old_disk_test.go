package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	noQuorumCause = "no quorum of proven data directories"
	// refusalDuration exceeds the time for which a proven ledger waits for other ledgers.
	refusalDuration = 4 * time.Second
)

var allIndexes = []uint8{0, 1, 2, 3}

// diskTest operates on the replicas of ledger 0 of a devnet.
type diskTest struct {
	owner
	network *devnet.Network
}

// Each case leaves the shared network ready.
func TestOldDisks(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "2")
	for _, test := range []struct {
		name string
		run  func(diskTest)
	}{
		{"four_old_directories", diskTest.testFourOldDirectories},
		{"three_old_signers", diskTest.testThreeOldSigners},
		{"two_old_and_one_lagging", diskTest.testTwoOldAndOneLagging},
		{"old_marks_and_isolation", diskTest.testOldMarksAndIsolation},
		{"three_created_again", diskTest.testThreeCreatedAgain},
		{"ledger_restored_from_backup", diskTest.testLedgerRestoredFromBackup},
		{"devnet_copied", diskTest.testDevnetCopied},
		{"restart_needs_no_operator", diskTest.testRestartNeedsNoOperator},
	} {
		isPassed := t.Run(test.name, func(t *testing.T) {
			d := diskTest{profile{t: t, directory: user.directory}.newOwner(), network}
			test.run(d)
			requireNoError(t, network.Start(newContext(t)))
			d.transferReceipt(d.issueReceipt(0), 1)
			d.requireNoFaultyLedger()
		})
		if !isPassed {
			return
		}
	}
}

func (d diskTest) loadConfig(index uint8) (config server.Config, path string) {
	id := proof.ReplicaID{Index: index}
	config, err := d.network.LoadConfig(id)
	requireNoError(d.t, err)
	return config, d.network.ConfigPath(id)
}

func (d diskTest) runShell(script string, environment ...string) {
	d.t.Helper()
	command := exec.Command("sh", "-euc", script)
	command.Env = append(os.Environ(), environment...)
	if output, err := command.CombinedOutput(); err != nil {
		d.t.Fatalf("%s: %v\n%s", script, err, output)
	}
}

// killAndRun kills the replicas, and then runs script for each with its DATA, MARK and CONFIG paths.
func (d diskTest) killAndRun(script string, indexes ...uint8) {
	d.t.Helper()
	d.applyToReplicas(d.network.KillReplica, 0, indexes...)
	for _, index := range indexes {
		config, path := d.loadConfig(index)
		d.runShell(script, "DATA="+config.DataDirectory, "MARK="+config.FindMarkPath(), "CONFIG="+path)
	}
}

func (d diskTest) applyToReplicas(action func(proof.ReplicaID) error, ledger label.LedgerID, indexes ...uint8) {
	for _, index := range indexes {
		requireNoError(d.t, action(proof.ReplicaID{Ledger: ledger, Index: index}))
	}
}

func (d diskTest) startAndWaitForCause(cause string, indexes ...uint8) {
	d.t.Helper()
	d.applyToReplicas(d.network.StartReplica, 0, indexes...)
	for _, index := range indexes {
		waitForCause(d.t, d.network, proof.ReplicaID{Index: index}, cause)
	}
}

// copyAndTransfer runs copyScript between the issue of a receipt and its transfer. signers have certified the transfer.
func (d diskTest) copyAndTransfer(copyScript string, destination label.LedgerID, laggingIndexes ...uint8) (issued, transferred receipt.State, signers proof.SignerSet) {
	issued = d.issueReceipt(0)
	d.killAndRun(copyScript, allIndexes...)
	requireNoError(d.t, d.network.Start(newContext(d.t)))
	d.applyToReplicas(d.network.KillReplica, 0, laggingIndexes...)
	outcome := d.requireSaved(d.signTransfer(issued, destination))
	return issued, outcome.Receipts[0].State, outcome.Proof().Certified.Certificate.Signers
}

func (d diskTest) requireNoSecondSale(state receipt.State) {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.t.Context(), refusalDuration)
	defer cancel()
	outcome, err := d.openClient().Submit(ctx, d.signTransfer(state, 0))
	if err == nil && outcome.Status != client.Pending {
		d.t.Fatalf("the second sale is %v, expected no answer", outcome.Status)
	}
}

func (d diskTest) startAndRequireActive(state receipt.State) {
	d.t.Helper()
	requireNoError(d.t, d.network.Start(newContext(d.t)))
	d.requireActive(state)
}

func (d diskTest) adoptReplica(expectedExitCode int, index uint8, flags ...string) (stderr string) {
	d.t.Helper()
	_, path := d.loadConfig(index)
	d.applyToReplicas(d.network.KillReplica, 0, index)
	return d.requireExitCode(expectedExitCode, append([]string{"replica", "adopt", "--config", path}, flags...)...).stderr
}

func (d diskTest) adoptLedger(flags ...string) {
	d.t.Helper()
	d.applyToReplicas(d.network.KillReplica, 0, allIndexes...)
	for _, index := range allIndexes {
		d.adoptReplica(0, index, flags...)
	}
}

var markPattern = regexp.MustCompile(`ends at height (\d+) in view \d+, before its high-water mark at height (\d+)`)

func (d diskTest) hasLoggedHigherMark(index uint8) bool {
	log, err := os.ReadFile(d.network.LogPath(proof.ReplicaID{Index: index}))
	requireNoError(d.t, err)
	return slices.ContainsFunc(markPattern.FindAllStringSubmatch(string(log), -1), func(heights []string) bool { return heights[1] != heights[2] })
}

func (d diskTest) testFourOldDirectories() {
	issued, transferred, signers := d.copyAndTransfer(`cp -a "$DATA" "$DATA.old"`, 0)
	d.killAndRun(`cp -a "$DATA" "$DATA.latest"`, allIndexes...)
	for _, script := range []string{`cp -r "$DATA.old/." "$DATA"`, `rm -r "$DATA"; cp -a "$DATA.old" "$DATA"`, `rm -r "$DATA"; mv "$DATA.old" "$DATA"`} {
		d.killAndRun(script, allIndexes...)
		d.startAndWaitForCause(noQuorumCause, allIndexes...)
	}
	d.requireNoSecondSale(issued)
	requireContains(d.t, d.requireExitCode(1, "status").stdout, noQuorumCause)
	// The replica that is not in the transfer's certificate may not have voted.
	for _, index := range allIndexes {
		if d.hasLoggedHigherMark(index) {
			requireContains(d.t, d.adoptReplica(1, index, "--height", "0"), "before its high-water mark")
		} else if signers.Contains(index) {
			d.t.Fatalf("replica %d signed the transfer, but logged no high-water mark above its height", index)
		}
	}

	d.killAndRun(`rm -r "$DATA"; mv "$DATA.latest" "$DATA"`, allIndexes...)
	d.startAndWaitForCause("was copied", allIndexes...)
	d.adoptLedger("--height", "1")
	d.startAndRequireActive(transferred)
}

// testThreeOldSigners stops replica 3, so that the signers do not depend on timing.
func (d diskTest) testThreeOldSigners() {
	_, transferred, _ := d.copyAndTransfer(`cp -a "$DATA" "$DATA.old"`, 0, 3)
	d.killAndRun(`mv "$DATA" "$DATA.latest"; mv "$DATA.old" "$DATA"`, allIndexes...)
	for index := range uint8(proof.QuorumSize) {
		requireContains(d.t, d.adoptReplica(1, index, "--height", "0"), "before its high-water mark")
	}
	d.killAndRun(`rm -r "$DATA"; mv "$DATA.latest" "$DATA"`, allIndexes...)
	d.startAndRequireActive(transferred)
}

func (d diskTest) testTwoOldAndOneLagging() {
	issued, transferred, _ := d.copyAndTransfer(`cp -a "$DATA" "$DATA.old"`, 0, 2)
	d.killAndRun(`rm -r "$DATA.old"`, 2, 3)
	d.killAndRun(`cp -a "$DATA.old/." "$DATA"; rm -r "$DATA.old"`, 0, 1)
	d.applyToReplicas(d.network.StartReplica, 0, 2)
	d.startAndWaitForCause(noQuorumCause, 0, 1)
	d.requireNoSecondSale(issued)

	d.applyToReplicas(d.network.KillReplica, 0, allIndexes...)
	arguments := []string{"replica", "rebuild"}
	for index, flag := range []string{"--lost", "--lost", "--intact", "--intact"} {
		_, path := d.loadConfig(uint8(index))
		arguments = append(arguments, flag, path)
	}
	d.runCommand(arguments...)
	d.startAndRequireActive(transferred)
}

func (d diskTest) testOldMarksAndIsolation() {
	issued, transferred, _ := d.copyAndTransfer(`for path in "$DATA" "$MARK"; do cp -a "$path" "$path.old"; done`, 1)
	d.applyToReplicas(d.network.KillReplica, 1, allIndexes...)
	d.killAndRun(`for path in "$DATA" "$MARK"; do mv "$path" "$path.latest"; mv "$path.old" "$path"; done`, allIndexes...)
	d.startAndWaitForCause(noQuorumCause, allIndexes...)
	d.requireNoSecondSale(issued)

	// Even a wrong adoption waits for the other ledger, which then shows the later certificate.
	d.adoptLedger("--height", "1")
	d.startAndWaitForCause("have not sent their latest certificate", allIndexes...)
	d.requireNoSecondSale(issued)
	d.applyToReplicas(d.network.StartReplica, 1, allIndexes...)
	d.requireNoSecondSale(issued)
	requireContains(d.t, d.requireExitCode(1, "status").stdout, "older than the replica's last signature")

	d.killAndRun(`for path in "$DATA" "$MARK"; do rm -r "$path"; mv "$path.latest" "$path"; done`, allIndexes...)
	d.adoptLedger("--height", "1")
	d.startAndRequireActive(transferred)
}

func (d diskTest) testThreeCreatedAgain() {
	issued := d.issueReceipt(0)
	d.applyToReplicas(d.network.KillReplica, 0, allIndexes...)
	d.applyToReplicas(d.network.KillReplica, 1, allIndexes...)
	var stops []func()
	for _, index := range allIndexes[:3] {
		config, originalPath := d.loadConfig(index)
		path := filepath.Join(d.t.TempDir(), "replica.toml")
		d.runShell(`cp "$KEY" "$MACHINE"`, "KEY="+config.KeyFile, "MACHINE="+filepath.Dir(path))
		create := []string{"replica", "create", "--ledger", "0", "--replica", fmt.Sprint(index), "--config"}
		requireContains(d.t, d.requireExitCode(1, append(create, originalPath+".new", "--new-ledger")...).stderr, "has run before")
		requireContains(d.t, d.requireExitCode(2, append(create, path)...).stderr, "--new-ledger")
		d.runCommand(append(create, path, "--genesis", config.GenesisFile)...)
		stops = append(stops, startReplica(d.t, path))
	}
	d.requireNoSecondSale(issued)
	requireContains(d.t, d.requireExitCode(1, "status", "--ledger", "0").stdout, noQuorumCause)
	for _, stop := range stops {
		stop()
	}
	d.startAndRequireActive(issued)
}

func (d diskTest) testLedgerRestoredFromBackup() {
	issued := d.issueReceipt(0)
	leader, err := d.network.FindLeader(d.t.Context(), 0)
	requireNoError(d.t, err)
	height := d.network.GetReplicaStatus(d.t.Context(), leader).Height
	d.applyToReplicas(d.network.KillReplica, 1, allIndexes...)
	d.killAndRun(fmt.Sprintf(`%[1]q replica backup --config "$CONFIG" --output "$DATA.backup"; rm -r "$DATA" "$MARK"
		%[1]q replica restore --config "$CONFIG" --input "$DATA.backup"`, executablePath), allIndexes...)
	requireContains(d.t, d.adoptReplica(2, 0), "--height is required")
	requireContains(d.t, d.adoptReplica(1, 0, "--height", fmt.Sprint(height+100)), "expected at least")
	d.adoptLedger("--height", "1", "--skip-ledger", "1")
	d.applyToReplicas(d.network.StartReplica, 0, allIndexes...)
	d.transferReceipt(issued, 0)
}

func (d diskTest) testDevnetCopied() {
	issued, paths := d.issueReceipt(0), []string{"DEVNET=" + d.directory, "COPIES=" + d.t.TempDir()}
	stopAndRun := func(script string) {
		requireNoError(d.t, d.network.Stop())
		d.runShell(script, paths...)
	}
	stopAndRun(`cp -a "$DEVNET" "$COPIES/old"`)
	d.startAndRequireActive(issued)
	transferred := d.transferReceipt(issued, 0).State
	stopAndRun(`cp -a "$DEVNET" "$COPIES/latest"; cp -a "$COPIES/old/." "$DEVNET"`)
	d.applyToReplicas(d.network.StartReplica, 1, allIndexes...)
	d.startAndWaitForCause(noQuorumCause, allIndexes...)
	d.requireNoSecondSale(issued)

	stopAndRun(`rm -r "$DEVNET"; cp -a "$COPIES/latest" "$DEVNET"`)
	d.requireExitCode(2, "devnet", "adopt")
	d.runCommand("devnet", "adopt", "--yes")
	d.startAndRequireActive(transferred)
}

func (d diskTest) testRestartNeedsNoOperator() {
	issued := d.issueReceipt(0)
	d.applyToReplicas(d.network.KillReplica, 0, allIndexes...)
	d.applyToReplicas(d.network.KillReplica, 1, allIndexes...)
	d.applyToReplicas(d.network.StartReplica, 0, 1, 2, 3)
	d.transferReceipt(issued, 0)
}
