package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/phases"
)

func TestInvalidScenarioNamesTheCause(t *testing.T) {
	for argument, expected := range map[string]string{
		"pause":                         "pause-leader",
		"steady:speed=1":                `"speed=1"`,
		"steady:rate":                   `"rate"`,
		"readers:feeds=-1":              "non-negative",
		"slow-cpu-leader:cpu-percent=0": "cpu-percent is 0",
		"short-disk":                    "-may-fill-disk",
		"idle-chain:sales=0":            "sales is 0",
		"overload":                      "capacity",
		"slow-disk-leader":              "tessera-chaos",
	} {
		if _, err := parseSteps([]string{argument}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected it to contain %s", argument, err, expected)
		}
	}
}

func TestSearchEndsJustBelowTheCapacity(t *testing.T) {
	for _, capacity := range []int{20_000, 50_000, 131_000} {
		var search searchFigures
		for rate, runCount := 50_000, 0; rate > 0 && runCount < maxSearchRunCount; runCount++ {
			rate = search.selectNextRate(rate, rate <= capacity)
		}
		if search.HighestRate > capacity || float64(search.HighestRate)*searchPrecision < float64(capacity) {
			t.Errorf("capacity is %d, but the search found %+v", capacity, search)
		}
	}
}

func TestStalledSecondIsNotNormal(t *testing.T) {
	var output generatorOutput
	for second, count := range []uint64{9, 9, 9, 9, 0, 0, 9, 0} {
		output.report.Seconds = append(output.report.Seconds, loadgen.SecondFigures{Second: second, TransferFigures: loadgen.TransferFigures{TransferCount: count}})
	}
	figures := buildFaultFigures(&output, time.Time{}.Add(2*time.Second), time.Time{}.Add(3*time.Second))
	if figures.SecondsToNormal != 3 {
		t.Errorf("figures are %+v, expected 3 seconds to normal", figures)
	}
}

func buildBinaries(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("starts replica processes")
	}
	*parentDirectory = t.TempDir()
	*binaryPath = filepath.Join(*parentDirectory, "tessera")
	built, err := exec.CommandContext(t.Context(), "go", "build", "-o", *parentDirectory, "../../cmd/...").CombinedOutput()
	if err != nil {
		t.Fatalf("go build: %v\n%s", err, built)
	}
}

func TestIdleChainIsTracedThroughAllFourBlocks(t *testing.T) {
	buildBinaries(t)
	*ledgerCount, *phasesDirectory = 3, t.TempDir()
	t.Cleanup(func() { *phasesDirectory = "" })
	var output bytes.Buffer
	if err := runScenarios(t.Context(), []string{"idle-chain:sales=4"}, &output); err != nil || !strings.Contains(output.String(), `"sales":4`) {
		t.Fatalf("output is %s with error %v, expected 4 sales", &output, err)
	}
	var report phases.Report
	encoded, err := os.ReadFile(filepath.Join(*phasesDirectory, "idle-chain.json"))
	err = errors.Join(err, json.Unmarshal(encoded, &report))
	if err != nil {
		t.Fatal(err)
	}
	if report.TracedOrders != 4 || len(report.Machines) != 1 || report.Machines[0].Cores == 0 || len(report.Replicas) == 0 {
		t.Errorf("expected 4 traced orders, a machine and replicas in:\n%s", encoded)
	}
	for _, name := range []string{"source block", "reserve block", "destination block", "register block", "outcome"} {
		if !slices.ContainsFunc(report.Phases, func(row phases.PhaseFigures) bool { return row.Name == name && row.OrderPercent == 100 && row.P50 > 0 }) {
			t.Errorf("expected phase %q for every order in:\n%s", name, encoded)
		}
	}
}

func TestScenariosShareOneNetwork(t *testing.T) {
	buildBinaries(t)
	*ledgerCount, *receiptCount, *defaultRate, *defaultSeconds = 2, 5000, 100, 3
	arguments := []string{
		"age:ids=2000", "slow-disk-leader", "slow-cpu-leader", "overload:capacity=100,normal-seconds=1",
		"readers:feeds=2,baskets=1,key-queries=1", "lookups", "gateway:connections=2,seconds=1", "gateway-steady:connections=2,rate=4,seconds=1", "gateway-batch:chains=2",
	}
	var output bytes.Buffer
	if err := runScenarios(t.Context(), arguments, &output); err != nil {
		t.Fatal(err)
	}
	// Each line adds its own figures.
	all, text := summary{loadFigures: new(loadFigures)}, output.String()
	decoder := json.NewDecoder(&output)
	for _, argument := range arguments {
		if err := decoder.Decode(&all); err != nil || all.Scenario != argument {
			t.Fatalf("output is %s with error %v, expected a line of %s", text, err, argument)
		}
	}
	if all.Aging.ConsumedIDs < 2000 || all.Fault.WorstSecondP99 == 0 || all.Overload.Capacity != 100 || all.Lookups.Milliseconds["start"] == 0 ||
		all.Gateway.TransfersPerSecond == 0 || all.ReplicaExits > 0 {
		t.Errorf("a figure is missing from, or a replica exited in:\n%s", text)
	}
}
