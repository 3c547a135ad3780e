package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/cli"
	"github.com/tevora-clearing/tessera/internal/devnet"
)

func TestEquivocationDemo(t *testing.T) {
	if testing.Short() {
		t.Skip("starts replica processes")
	}
	for name, flags := range map[string]string{
		"issuer_double_spend_with_partition": "--liar issuer --lie double-spend --ledgers 5 --outage partition",
		"intermediate_fork":                  "--liar intermediate --lie fork --ledgers 4",
		"header_fork_with_restart":           "--liar issuer --lie header-fork --ledgers 5 --outage restart",
	} {
		t.Run(name, func(t *testing.T) {
			var stdout bytes.Buffer
			arguments := strings.Fields("demo equivocation --descendants 1001 --rate 10 --outage-duration 2s --load-duration 1s --json " + flags)
			exitCode := Main(t.Context(), append(arguments, "--dir", t.TempDir()), &stdout, t.Output())
			var report equivocationReport
			if err := json.Unmarshal(stdout.Bytes(), &report); err != nil || exitCode != 0 || report.TaintedCount != 1001 || report.FalselyTaintedCount != 0 {
				t.Fatalf("exit code is %d with output %s, expected 1001 tainted descendants and no other taint", exitCode, &stdout)
			}
			if report.IncidentTransferCount == 0 || report.IncidentTransferCount >= report.TransferCount || report.TransferP99Ms == 0 {
				t.Errorf("output is %s, expected timed transfers before and after the lie", &stdout)
			}
		})
	}
}

func expectNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// TestIncidentCommands follows docs/incidents.md through a real double spend.
func TestIncidentCommands(t *testing.T) {
	if testing.Short() {
		t.Skip("starts replica processes")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cluster, err := StartCluster(ctx, t.TempDir(), devnet.Options{LedgerCount: demoMinLedgerCount}, demoLiar)
	expectNoError(t, err)
	defer func() { expectNoError(t, cluster.Stop()) }()
	expectOutput := func(expectedCode int, pattern string, arguments ...string) {
		t.Helper()
		var output bytes.Buffer
		exitCode := cli.Run(ctx, append(arguments, "--dir", cluster.Directory), nil, &output, &output)
		if exitCode != expectedCode || !regexp.MustCompile(pattern).Match(output.Bytes()) {
			t.Fatalf("%q exited with %d, expected %d and output that matches %s:\n%s", arguments, exitCode, expectedCode, pattern, &output)
		}
	}
	trader, err := newDemoTrader(cluster.Directory)
	expectNoError(t, err)
	defer trader.Client.Close()

	unrelated, err := trader.createEndorsedReceipts(ctx, 200)
	expectNoError(t, err)
	stopLoad := trader.startLoad(ctx, unrelated)
	for start := time.Now(); time.Since(start) < 3*time.Second; {
		expectOutput(0, `\n(.*copper/A +2500 t +2500 t +0 mg\n){2}$`, "reconcile")
	}
	_, err = stopLoad()
	expectNoError(t, err)
	expectOutput(0, `the ledger issued them\n.*\ncopper/A +all +100 +2500 t`, "exposure", "2", "--totals")
	expectOutput(0, `"incidents": \[\]`, "evidence", "list", "--json")

	options := equivocationOptions{descendantCount: 5, liar: "intermediate", lie: "double-spend"}
	expectNoError(t, trader.measureTaint(ctx, options, nil, new(equivocationReport), t.Output()))
	// The original is still OUTGOING at its issuer, beside five descendants and the second copy.
	expectOutput(0, `confirm them\n.*\ncopper/A +all +6 +50 t`, "exposure", "1")
	expectOutput(0, `^id,class,.*\n(.*,unconfirmed,copper/A,.*,3,.*ACTIVE,tessera1\w+,,,,,\n){4}$`, "exposure", "1", "--csv", "--controller", "3")
	expectOutput(1, `copper/A +25 t +50 t +25 t\n(?s:.*)REASON\n(.* unconfirmed\n){6}Error: 1 of 3 balances differ`, "reconcile")

	path := filepath.Join(t.TempDir(), "evidence.json")
	expectOutput(1, `no ledger that answered has evidence`, "evidence", "export", "2", "--output", path)
	expectOutput(0, `exported version 1 of receipt`, "evidence", "export", "1", "--output", path)
	expectOutput(1, `exists`, "evidence", "export", "1", "--output", path)
	expectOutput(1, `already faulty`, "evidence", "submit", path)
	expectOutput(2, `--yes`, "evidence", "declare", "3", "--reason", "empty warehouse")
	expectOutput(0, `Committed by`, "evidence", "declare", "3", "--reason", "empty warehouse", "--yes")
	expectOutput(0, `(?s)twice.*empty warehouse`, "evidence", "list")

	expectNoError(t, cluster.Stop())
	expectOutput(0, `Verified: .*\(ledger 1\) exported .*\nIts replicas \d, \d, \d signed`, "evidence", "verify", path)
	contents, err := os.ReadFile(path)
	expectNoError(t, err)
	expectNoError(t, os.WriteFile(path, contents[:len(contents)/2], 0o600))
	expectOutput(1, `invalid evidence`, "evidence", "verify", path)
}
