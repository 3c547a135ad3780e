package loadgen_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/benchmark/checker"
	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/cli"
)

// TestMain lets the devnet run its processes in this executable.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-test.") {
		os.Exit(cli.Run(context.Background(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

type testNetwork struct {
	*testing.T
	directory string
}

func startNetwork(t *testing.T, flags ...string) testNetwork {
	if testing.Short() {
		t.Skip("starts replica processes")
	}
	network := testNetwork{T: t, directory: t.TempDir()}
	t.Cleanup(func() { network.requireSuccess(nil, "", "devnet", "down") })
	network.requireSuccess(nil, "", append([]string{"devnet", "up", "--ledgers", "3", "--detach"}, flags...)...)
	return network
}

func (n testNetwork) getPath(name string) string { return filepath.Join(n.directory, name) }

// runCommand decodes the output into result, unless that is nil.
func (n testNetwork) runCommand(result any, stdin string, arguments ...string) (exitCode int, stderr string) {
	var output, errorOutput bytes.Buffer
	arguments = append(arguments, "--json", "--dir", n.getPath("network"))
	exitCode = cli.Run(context.Background(), arguments, strings.NewReader(stdin), &output, &errorOutput)
	if err := json.Unmarshal(output.Bytes(), result); err != nil && result != nil {
		n.Fatalf("%v: %v\n%s", arguments, err, &errorOutput)
	}
	return exitCode, errorOutput.String()
}

func (n testNetwork) requireSuccess(result any, stdin string, arguments ...string) {
	n.Helper()
	if exitCode, stderr := n.runCommand(result, stdin, arguments...); exitCode != 0 {
		n.Fatalf("%v: exit code is %d, result is %+v\n%s", arguments, exitCode, result, stderr)
	}
}

func (n testNetwork) assertDigest(report *loadgen.Report, finalState string) {
	n.Helper()
	if expected := fmt.Sprintf("%x", sha256.Sum256([]byte(finalState))); report.FinalDigest != expected {
		n.Errorf("final digest is %s over %d receipts, expected %s", report.FinalDigest, report.LiveReceiptCount, expected)
	}
}

const issueLine = `{"op":"issue","receipt":0,"ledger":0,"owner":17,"commodity":"copper","grade":"A","quantity_g":100}` + "\n"

// mixedTrace has every operation, reads of retired receipts, a sparse receipt number and times that are out of order.
const mixedTrace = issueLine + `{"op":"issue","receipt":1,"ledger":0,"owner":17,"commodity":"copper","grade":"A","quantity_g":100}
{"op":"issue","receipt":2,"ledger":2,"owner":21,"commodity":"copper","grade":"A","quantity_g":50}
{"op":"issue","receipt":9000000000000,"ledger":1,"owner":5,"commodity":"zinc","grade":"SHG","quantity_g":1}
{"op":"transfer","receipts":[9000000000000],"to_ledger":0,"to_owner":6}
{"at_us":120,"op":"transfer","receipts":[0,1],"to_ledger":2,"to_owner":21}
{"at_us":300,"op":"merge","receipts":[0,1,2],"to_ledger":1,"output":900}
{"at_us":410,"op":"split","receipt":900,"outputs":[{"receipt":901,"quantity_g":1},{"receipt":902,"quantity_g":249}]}
{"at_us":500,"op":"read","receipt":901}
{"at_us":90000,"op":"transfer","receipts":[901],"to_ledger":0,"to_owner":3}
{"at_us":600,"op":"redeem","receipt":901}
{"at_us":610,"op":"read","receipt":901}
{"at_us":620,"op":"read","receipt":900}
{"at_us":630,"op":"read","receipt":0}
{"at_us":700,"op":"transfer","receipts":[902],"to_ledger":1,"to_owner":4}
{"at_us":800,"op":"issue","receipt":3,"ledger":2,"owner":8,"commodity":"tin","grade":"A","quantity_g":5}
`

const mixedTraceFinalState = "3,8,2\n902,4,1\n9000000000000,6,0\n"

// lockedTrace splits, sells and redeems locked receipts, and leaves one locked.
const lockedTrace = issueLine + `{"op":"lock","receipts":[0],"holder":5}
{"at_us":1,"op":"split","receipt":0,"outputs":[{"receipt":1,"quantity_g":1},{"receipt":2,"quantity_g":1},{"receipt":3,"quantity_g":98}]}
{"at_us":2,"op":"transfer","receipts":[1,2],"to_ledger":1,"to_owner":21}
{"at_us":3,"op":"redeem","receipt":3}
{"at_us":4,"op":"lock","receipts":[1,2],"holder":6}
{"at_us":5,"op":"transfer","receipts":[1],"to_ledger":2,"to_owner":6}
{"at_us":6,"op":"transfer","receipts":[1],"to_ledger":0,"to_owner":7}
{"at_us":7,"op":"read","receipt":2}
`

func TestBenchRun(t *testing.T) {
	directory := startNetwork(t).directory
	t.Run("locks", func(t *testing.T) {
		network := testNetwork{t, directory}
		var generated strings.Builder
		if err := workload.Generate(&generated, workload.Parameters{LedgerCount: 3, ReceiptCount: 400, Rate: 100, Seconds: 1, BasketSize: 2, IsLocked: true}); err != nil {
			t.Fatal(err)
		}
		for trace, lockCount := range map[string]int{lockedTrace: 1, generated.String(): 100} {
			var report loadgen.Report
			network.requireSuccess(&report, trace, "bench", "run", "--trace", "-", "--fast", "--probes", "--history", network.getPath("locks"))
			if actual := report.Operations[workload.Lock].Count; int(actual) != lockCount {
				t.Errorf("timed lock count is %d, expected %d", actual, lockCount)
			}
			network.requireSuccess(nil, "", "check", network.getPath("locks"))
			if trace == lockedTrace {
				network.assertDigest(&report, "1,7,0\n2,21,1\n")
			}
		}
	})
	t.Run("every_operation", func(t *testing.T) {
		network := testNetwork{t, directory}
		var report loadgen.Report
		network.requireSuccess(&report, mixedTrace, "bench", "run", "--trace", "-", "--exclude-ledger", "2", "--probes", "--history", network.getPath("history"))
		network.assertDigest(&report, mixedTraceFinalState)
		if report.TransferCount != 2 || len(report.Operations) != 7 {
			t.Errorf("report has %d cross-ledger transfers and operations %v, expected 2 and 7 types", report.TransferCount, report.Operations)
		}
		if report.Unrelated.TransferCount != 1 || report.MaxRelatedGap == 0 {
			t.Errorf("%d transfers avoid ledger 2 and the gap is %v, expected 1 and a positive gap", report.Unrelated.TransferCount, report.MaxRelatedGap)
		}
		var result checker.Result
		network.requireSuccess(&result, "", "check", network.getPath("history"))
		if result.ReceiptCount != 8 || result.FinalReadCount == 0 {
			t.Errorf("check result is %+v, expected 8 receipts with final reads", result)
		}
	})
	t.Run("client_processes", func(t *testing.T) {
		network := testNetwork{t, directory}
		var report, combined loadgen.Report
		network.requireSuccess(&report, mixedTrace, "bench", "run", "--trace", "-", "--clients", "8", "--partial-result", network.getPath("clients.result"))
		network.assertDigest(&report, mixedTraceFinalState)
		network.requireSuccess(&combined, "", "bench", "combine", network.getPath("clients.result"))
		network.assertDigest(&combined, mixedTraceFinalState)
		if exitCode, _ := network.runCommand(nil, `{"op":"issue","receipt":1,"ledger":200,"quantity_g":1}`, "bench", "run", "--trace", "-", "--clients", "2"); exitCode == 0 {
			t.Error("exit code is 0 for a trace with an unknown ledger, expected a failure")
		}
	})
	t.Run("split_and_combine", func(t *testing.T) {
		network := testNetwork{t, directory}
		if err := os.WriteFile(network.getPath("trace"), []byte(mixedTrace), 0o600); err != nil {
			t.Fatal(err)
		}
		var parts struct{ Traces []string }
		network.requireSuccess(&parts, "", "bench", "split", "--trace", network.getPath("trace"), "--parts", "3", "--output-directory", directory)
		combine := []string{"bench", "combine"}
		for _, part := range parts.Traces {
			network.requireSuccess(nil, "", "bench", "run", "--confirmed", "--trace", part, "--partial-result", part+".result")
			combine = append(combine, part+".result")
		}
		var report loadgen.Report
		network.requireSuccess(&report, "", combine...)
		if report.TransferCount != 2 {
			t.Errorf("combined report has %d transfers, expected 2", report.TransferCount)
		}
		network.assertDigest(&report, mixedTraceFinalState)
		if exitCode, _ := network.runCommand(nil, "", "bench", "run", "--trace", parts.Traces[0], "--history", parts.Traces[0]); exitCode != 2 {
			t.Errorf("exit code is %d when the history would overwrite the trace, expected 2", exitCode)
		}
	})
	t.Run("drop_shed", func(t *testing.T) { checkDropShed(t, filepath.Join(directory, "network")) })
	t.Run("invalid_trace", func(t *testing.T) {
		for line, cause := range map[string]string{
			`{"op":"read","receipt":4}`: "receipt 4 was never created",
			issueLine:                   "receipt 0 already exists",
			`{"op":"transfer","receipts":[0],"to_ledger":3}`:                      "ledger is 3",
			`{"op":"split","receipt":0,"outputs":[{"receipt":1,"quantity_g":9}]}`: "the split quantities sum to less",
		} {
			exitCode, stderr := testNetwork{t, directory}.runCommand(nil, issueLine+line, "bench", "run", "--trace", "-")
			if exitCode != 1 || !strings.Contains(stderr, "line 2: "+cause) {
				t.Errorf("exit code is %d with %q, expected 1 with %q", exitCode, stderr, cause)
			}
		}
	})
	t.Run("missing_operator_key", func(t *testing.T) {
		network, operator := testNetwork{t, directory}, testNetwork{t, t.TempDir()}
		profile := operator.getPath("network")
		err := os.CopyFS(filepath.Join(profile, "keys"), os.DirFS(network.getPath("network/keys")))
		for _, name := range []string{"manifest.json", "client.pem", "client.key"} {
			err = errors.Join(err, os.Symlink(network.getPath("network/"+name), filepath.Join(profile, name)))
		}
		err = errors.Join(err, os.Remove(filepath.Join(profile, "keys", "operator-2.key")))
		if err != nil {
			t.Fatal(err)
		}
		exitCode, stderr := operator.runCommand(nil, issueLine, "bench", "run", "--trace", "-")
		if cause := "operator key of ledger 2"; exitCode != 1 || !strings.Contains(stderr, cause) {
			t.Errorf("exit code is %d with %q, expected 1 with %q", exitCode, stderr, cause)
		}
	})
	t.Run("stopped_network", func(t *testing.T) {
		network := testNetwork{t, directory}
		network.requireSuccess(nil, "", "devnet", "down")
		var report loadgen.Report
		exitCode, stderr := network.runCommand(&report, mixedTrace, "bench", "run", "--trace", "-", "--timeout", "1ms")
		if exitCode != 1 || report.FailedOperations == 0 || report.FinalDigest != "" || !strings.Contains(stderr, "stalled") {
			t.Errorf("exit code is %d with report %+v and %q, expected a failed run without a digest", exitCode, report, stderr)
		}
	})
}
