package chaos_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
)

// TestMain lets a cluster run its processes in this executable.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-test.") {
		os.Exit(chaos.Main(context.Background(), os.Args[1:], os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

// runCommand runs tessera-chaos and decodes its output into result.
func runCommand(t *testing.T, result any, arguments ...string) (exitCode int) {
	if testing.Short() {
		t.Skip("starts replica processes")
	}
	var stdout bytes.Buffer
	exitCode = chaos.Main(t.Context(), append(arguments, "--json", "--dir", t.TempDir()), &stdout, t.Output())
	if err := json.Unmarshal(stdout.Bytes(), result); err != nil {
		t.Fatalf("exit code is %d with output %q: %v", exitCode, &stdout, err)
	}
	return exitCode
}

func TestSchedules(t *testing.T) {
	for _, test := range []struct {
		name                             string
		ledgerCount, seconds, faultCount int
		expectsRetries, expectsIsolation bool
		// isFast selects fast orders and fast destinations. A schedule whose lies need those destinations selects them by itself.
		isFast bool
	}{
		{name: "process_faults", ledgerCount: 3, seconds: 8, faultCount: 4, expectsRetries: true},
		{name: "process_faults", ledgerCount: 3, seconds: 8, faultCount: 4, expectsRetries: true, isFast: true},
		{name: "unreachable_peer_ledger", ledgerCount: 3, seconds: 6, faultCount: 1, expectsRetries: true, expectsIsolation: true},
		{name: "unreachable_peer_ledger", ledgerCount: 3, seconds: 6, faultCount: 1, expectsRetries: true, expectsIsolation: true, isFast: true},
		{name: "network_faults", ledgerCount: 3, seconds: 8, faultCount: 6, expectsRetries: true},
		{name: "network_faults", ledgerCount: 3, seconds: 8, faultCount: 6, expectsRetries: true, isFast: true},
		{name: "disk_faults", ledgerCount: 3, seconds: 8, faultCount: 5},
		{name: "disk_faults", ledgerCount: 3, seconds: 8, faultCount: 5, isFast: true},
		{name: "lying_replicas", ledgerCount: 3, seconds: 8, faultCount: 1},
		{name: "lying_replicas", ledgerCount: 3, seconds: 8, faultCount: 1, isFast: true},
		{name: "provable_lies", ledgerCount: 8, seconds: 3},
		{name: "unprovable_lies", ledgerCount: 8, seconds: 3},
		{name: "parked_step_flood", ledgerCount: 4, seconds: 3},
		{name: "parked_step_flood", ledgerCount: 4, seconds: 3, isFast: true},
		{name: "collusion", ledgerCount: 5, seconds: 3},
	} {
		name := test.name
		if test.isFast {
			name += "_fast"
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var result chaos.Result
			arguments := []string{
				"run", "--schedule", filepath.Join("testdata", test.name+".jsonl"),
				"--ledgers", fmt.Sprint(test.ledgerCount), "--seconds", fmt.Sprint(test.seconds), "--receipts", "10000", "--rate", "150",
			}
			if test.isFast {
				arguments = append(arguments, "--require-confirmed=false", "--fast")
			}
			exitCode := runCommand(t, &result, arguments...)
			if exitCode != 0 || !result.Passed || result.Check.FaultCount != test.faultCount || result.Check.ArchiveCheckCount == 0 ||
				(test.expectsRetries && len(result.Report.Retries) == 0) || (test.expectsIsolation && result.Check.IsolationCheckCount == 0) {
				result.WriteText(t.Output())
				t.Fatalf("exit code is %d and check result is %+v, expected a pass that matches %+v", exitCode, result.Check, test)
			}
		})
	}
}

func TestOnlyRequireConfirmedPreventsSecondCopies(t *testing.T) {
	t.Parallel()
	for _, requiresConfirmed := range []bool{true, false} {
		var result chaos.Result
		runCommand(t, &result, "run", "--schedule", "testdata/unconfirmed_copies.jsonl", fmt.Sprint("--require-confirmed=", requiresConfirmed),
			"--ledgers", "4", "--seconds", "3", "--receipts", "10000", "--rate", "150")
		if result.Passed != requiresConfirmed || strings.Contains(result.Error, "saved a copy") == requiresConfirmed {
			result.WriteText(t.Output())
			t.Errorf("with --require-confirmed=%t, passed is %t and the error is %q", requiresConfirmed, result.Passed, result.Error)
		}
	}
}

// Rolling back every replica at once exceeds the fault model and loses saved transfers.
func TestRollbackOfTheWholeNetworkIsCaught(t *testing.T) {
	t.Parallel()
	var result chaos.Result
	exitCode := runCommand(t, &result, "run", "--ledgers", "2", "--trace", "testdata/rollback_trace.jsonl", "--schedule", "testdata/rollback.jsonl")
	if exitCode != 1 || result.Passed || result.Check.ViolationCount == 0 || result.Report.FailedOperations == 0 {
		result.WriteText(t.Output())
		t.Fatalf("exit code is %d, expected 1 with violations and failed operations", exitCode)
	}
}

func TestRandomScheduleIsValidAndCoversEveryKind(t *testing.T) {
	faults := chaos.GenerateSchedule(5, 30*time.Minute, 1)
	var text strings.Builder
	kinds := map[chaos.Kind]bool{}
	for _, fault := range faults {
		kinds[fault.Kind] = true
		fmt.Fprintln(&text, fault)
	}
	parsed, err := chaos.ReadSchedule(strings.NewReader(text.String()), 5)
	if err != nil || !reflect.DeepEqual(parsed, chaos.GenerateSchedule(5, 30*time.Minute, 1)) || len(kinds) != 13 {
		t.Fatalf("the schedule has %d of 13 kinds or does not parse back to itself; error is %v", len(kinds), err)
	}
}

func TestInvalidScheduleNamesTheCause(t *testing.T) {
	for fields, cause := range map[string]string{
		`"fault":"crash","target":"0"`:                         `fault is "crash"`,
		`"fault":"kill","target":"4"`:                          `ledger is "4"`,
		`"fault":"kill","target":"0/primary"`:                  `replica is "primary"`,
		`"fault":"kill","targets":"0"`:                         `unknown field "targets"`,
		`"fault":"delay","target":"0"`:                         "need a positive delay",
		`"fault":"lying_replica","target":"0/1"`:               "unknown behavior",
		`"fault":"dishonest_ledger","target":"1","lie":"fork"`: "expected the last",
	} {
		faults, err := chaos.ReadSchedule(strings.NewReader(`{"duration":"1s",`+fields+"}"), 4)
		if err == nil {
			_, err = chaos.ListDishonestLedgers(faults, 4)
		}
		if !errors.Is(err, chaos.ErrInvalidSchedule) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: error is %v, expected %q", fields, err, cause)
		}
	}
}

func FuzzReadSchedule(f *testing.F) {
	f.Add(`{"at":"0s","duration":"8s","fault":"delay","target":"0/leader","peers":"1,2","delay":"80ms"}`)
	f.Fuzz(func(t *testing.T, text string) {
		faults, _ := chaos.ReadSchedule(strings.NewReader(text), 4)
		for _, fault := range faults {
			if reparsed, err := chaos.ReadSchedule(strings.NewReader(fault.String()), 4); err != nil || reparsed[0] != fault {
				t.Fatalf("fault %v parses back as %v with error %v", fault, reparsed, err)
			}
		}
	})
}
