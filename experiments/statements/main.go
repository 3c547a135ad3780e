// Command statements times statements against the length of the history, and compares them with a replay of the trace.
// 'prepare' runs a load on a devnet whose archive is in SeaweedFS, and keeps serving the bucket until it is interrupted.
// 'measure' can then run any number of times. journal/statements.md has the results.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
	"github.com/tevora-clearing/tessera/receipt"
)

var (
	binaryPath    = flag.String("binary", "bin/tessera", "the tessera executable")
	directory     = flag.String("directory", "", "holds the devnet, the bucket and the expected statements; the caller deletes it")
	ledgerCount   = flag.Int("ledgers", 2, "prepare: number of ledgers")
	receiptCount  = flag.Int("receipts", 140_000, "prepare: live receipts")
	rate          = flag.Int("rate", 20_000, "prepare: transfers per second")
	transferCount = flag.Int("transfers", 700_000, "prepare: length of the history")
	delay         = flag.Duration("delay", 30*time.Millisecond, "prepare: added to each request to the bucket")
	caseFilter    = flag.String("case", "", "measure: only the statements whose name contains this")
)

// lotGrams plus its number is the quantity of a receipt, which identifies it in a statement.
const lotGrams = 25_000_000

// ownerNumbers are ranks of the workload's Zipf distribution.
var ownerNumbers = map[string]int64{"largest owner": 0, "100th owner": 99, "median owner": 5000}

// sample is the state of the trace at a time without open orders.
type sample struct {
	Time time.Time
	// Holdings has each of ownerNumbers' receipts with its ledger. Stock has the grams of each issuer.
	Holdings map[string]map[int64]int
	Stock    map[int]uint64
}

// preparedNetwork is what 'prepare' leaves for 'measure'.
type preparedNetwork struct {
	RequestCountURL string
	Owners          map[string]receipt.PublicKey
	Samples         []sample
}

func joinPath(name string) string { return filepath.Join(*directory, name) }

func newCommand(arguments string) *exec.Cmd {
	command := exec.Command(*binaryPath, append([]string{"--dir", joinPath("profile")}, strings.Fields(arguments)...)...)
	command.Stderr = os.Stderr
	return command
}

func main() {
	flag.Parse()
	s3test.SetCredentials()
	run := map[string]func(context.Context) error{"prepare": prepareNetwork, "measure": measureStatements}[flag.Arg(0)]
	if run == nil || *directory == "" {
		log.Fatal("usage: statements -directory DIRECTORY [FLAG]... prepare|measure")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	_ = newCommand("devnet down").Run() // It may be down already.
	if err != nil {
		log.Fatal(err)
	}
}
