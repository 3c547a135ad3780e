// Command hops compares transfers of receipts near hop 5 with those of receipts
// near hop 500. It starts a temporary devnet, alternates timed windows of both
// ages, and prints their CPU per transfer and label size as JSON lines, followed
// by the ratio of the medians. It needs Linux.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	baselineHop = 5
	// retentionBytes bounds each replica's archive of the set-up.
	retentionBytes = 128 << 20
)

var (
	binaryPath        = flag.String("binary", "bin/tessera", "the tessera binary to measure")
	parentDirectory   = flag.String("directory", os.TempDir(), "parent of the temporary devnet directory")
	ledgerCount       = flag.Int("ledgers", 40, "number of ledgers, all of which the old receipts visit")
	activeLedgerCount = flag.Int("active-ledgers", 8, "ledgers that carry the timed transfers; fewer lower the share of per-block costs")
	receiptCount      = flag.Int("receipts", 10_000, "receipts that each window moves")
	targetHop         = flag.Int("hop", 500, "hop of the old receipts in the middle of their first window")
	rate              = flag.Int("rate", 25_000, "transfers per second")
	roundCount        = flag.Int("rounds", 3, "windows of each age")
	isManual          = flag.Bool("manual", false, "never endorse, so that the old receipts' labels name every ledger")
	seed              = flag.Uint64("seed", 1, "seed of the routes")
)

// comparison is the last line of the output.
type comparison struct {
	SetupSeconds float64 `json:"setup_seconds"`
	// The ratios divide the median of the old receipts' windows by that of the new receipts' windows.
	CPURatio        float64 `json:"cpu_ratio"`
	LabelBytesRatio float64 `json:"mean_label_bytes_ratio"`
}

func main() {
	flag.Parse()
	if *activeLedgerCount < 2 || *activeLedgerCount > *ledgerCount || *targetHop <= *ledgerCount+windowHopCount/2 || min(*receiptCount, *rate, *roundCount) < 1 {
		log.Fatalf("expected -active-ledgers from 2 to -ledgers, -hop above -ledgers + %d, and positive -receipts, -rate and -rounds", windowHopCount/2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runOnDevnet(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func runOnDevnet(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp(*parentDirectory, "tessera-hops-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	network, err := devnet.Create(directory, devnet.Options{
		LedgerCount: *ledgerCount, Policies: proof.Policies{ManualEndorsement: *isManual, RequireConfirmed: true}, RetentionSize: retentionBytes,
	})
	if err != nil {
		return err
	}
	network.Executable, network.AuditorArguments = *binaryPath, []string{"audit"}
	defer func() { err = errors.Join(err, network.Stop()) }()
	if err := network.Start(ctx); err != nil {
		return fmt.Errorf("start the devnet: %w", err)
	}
	owner, err := newTrader(network)
	if err != nil {
		return err
	}
	defer owner.Client.Close()
	return compareAges(ctx, owner)
}

func compareAges(ctx context.Context, owner *trader) error {
	start, output := time.Now(), json.NewEncoder(os.Stdout)
	oldStates, err := owner.createReceipts(ctx, *targetHop-windowHopCount/2)
	if err != nil {
		return fmt.Errorf("set-up: %w", err)
	}
	result := comparison{SetupSeconds: roundToHundredths(time.Since(start).Seconds())}
	var newWindows, oldWindows []window
	for index := range 2 * *roundCount {
		states, windows := oldStates, &oldWindows
		if index%2 == 0 {
			windows = &newWindows
			states, err = owner.createReceipts(ctx, baselineHop-windowHopCount/2)
			if err != nil {
				return fmt.Errorf("set-up: %w", err)
			}
		}
		measured, err := owner.measureWindow(ctx, states)
		if err == nil {
			err = output.Encode(measured)
		}
		if err != nil {
			return err
		}
		*windows = append(*windows, measured)
	}
	computeRatio := func(getValue func(window) float64) float64 {
		return roundToHundredths(computeMedian(oldWindows, getValue) / computeMedian(newWindows, getValue))
	}
	result.CPURatio = computeRatio(func(w window) float64 { return w.CPUPerTransfer })
	result.LabelBytesRatio = computeRatio(func(w window) float64 { return w.MeanLabelBytes })
	return output.Encode(result)
}

func computeMedian(windows []window, getValue func(window) float64) float64 {
	values := make([]float64, len(windows))
	for index, measured := range windows {
		values[index] = getValue(measured)
	}
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

func roundToHundredths(value float64) float64 { return math.Round(value*100) / 100 }
