// Package retirement returns the metal that is stranded at retired ledgers to its owners, in the steps of
// docs/retirement.md. It reads only the ledgers' current state and keeps none, so a run can be interrupted at
// any point and repeated.
package retirement

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// pollsPerReport is the number of calls of Network.WaitForPoll between two reports of a wait.
const pollsPerReport = 50

// Network is the authority's access to the remaining ledgers.
type Network interface {
	// QueryMatching returns an honest replica's answer to a query of package reclaim. That replica can be behind.
	QueryMatching(ctx context.Context, ledger label.LedgerID, kind string, body []byte) ([]byte, error)
	// GetHeight returns a height that ledger has committed, and that no block committed before the call exceeds.
	GetHeight(ctx context.Context, ledger label.LedgerID) (uint64, error)
	// SubmitRequest signs a request as the authority, and returns its outcome once ledger has committed it.
	SubmitRequest(ctx context.Context, ledger label.LedgerID, kind message.RequestKind, payload []byte) (message.Event, error)
	// WaitForPoll delays the repetition of a query.
	WaitForPoll(ctx context.Context) error
}

// Config describes one run.
type Config struct {
	Network Network
	// Keyring has the earlier retirements, which the run submits to the ledgers that lack them.
	Keyring *proof.Keyring
	// MaxConcurrency is the number of ledgers that are called at once. With 1, all calls are serial and deterministic.
	MaxConcurrency int
	// ReportProgress receives one line of text for people.
	ReportProgress func(format string, arguments ...any)
}

type run struct {
	Config
	retired, remaining label.Set
	report             reportBuilder
}

// newRun counts ledger as retired, in addition to those of config.Keyring.
func newRun(config Config, ledger label.LedgerID) *run {
	retired := config.Keyring.RetiredLedgers().Union(label.NewSet(ledger))
	return &run{Config: config, retired: retired, remaining: label.NewRangeSet(config.Keyring.LedgerCount()).Subtract(retired)}
}

// RetireLedger seals the ledger of retirement everywhere, and reclaims what is stranded at any retired ledger.
// An issuer that fails does not stop the others, so the Report is valid after an error too.
func RetireLedger(ctx context.Context, config Config, retirement *proof.Retirement) (Report, error) {
	err := config.Keyring.AddRetirement(retirement.AppendTo(nil))
	if err != nil {
		return Report{}, err
	}
	r := newRun(config, retirement.Declaration.Ledger)
	r.ReportProgress("Sealing ledgers %v at the %d remaining ledgers.", r.retired, r.remaining.Len())
	// Each issuer waits for the seals of all ledgers, so none can finish if one is down.
	err = r.callLedgers(ctx, r.remaining, r.submitRetirements)
	if err == nil {
		err = r.callLedgers(ctx, r.remaining, r.reclaimStranded)
	}
	return r.report.buildReport(r.retired), err
}

// callLedgers joins the errors of all calls.
func (r *run) callLedgers(ctx context.Context, ledgers label.Set, call func(context.Context, label.LedgerID) error) error {
	var group errgroup.Group
	group.SetLimit(r.MaxConcurrency)
	errs := make([]error, r.Keyring.LedgerCount())
	for ledger := range ledgers.All() {
		group.Go(func() error {
			if err := call(ctx, ledger); err != nil {
				errs[ledger] = fmt.Errorf("%s: %w", r.Keyring.Manifest().DescribeLedger(ledger), err)
			}
			return nil
		})
	}
	_ = group.Wait() // The errors are in errs.
	return errors.Join(errs...)
}

func queryLedger[T any](ctx context.Context, network Network, ledger label.LedgerID, kind string, parameters any) (result T, err error) {
	answer, err := queryEncoded(ctx, network, ledger, kind, parameters)
	if err == nil {
		err = boundedjson.Unmarshal(answer, &result)
	}
	return result, err
}

func queryEncoded(ctx context.Context, network Network, ledger label.LedgerID, kind string, parameters any) ([]byte, error) {
	body, err := json.Marshal(parameters)
	if err != nil {
		return nil, err
	}
	return network.QueryMatching(ctx, ledger, kind, body)
}
