package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// clockLagTimeout is how long a statement waits for a ledger's block time to pass its time.
	clockLagTimeout      = 3 * time.Second
	clockLagPollInterval = 200 * time.Millisecond
	// maxCutRounds bounds the rounds in which ledgers lower each other's times. Equal clocks need one.
	maxCutRounds = 64
)

var errNotCommitted = errors.New("the ledger has not reached the statement's time")

// statementCut has the last block of each ledger that a statement includes. No included block has received a message
// from an excluded one, so a receipt's history is cut at exactly one state, whatever the ledgers' clocks are.
type statementCut struct {
	asOf      time.Time
	isCurrent bool
	query     api.CutQuery
	// ledgers are those with an entry in heights. errs has the other remaining ones.
	ledgers            label.Set
	heights            [label.MaxLedgers]uint64
	errs               ledgerErrors
	precedesRetirement bool
}

// findStatementCut takes the zero time for the present.
func (c *Client) findStatementCut(ctx context.Context, asOf time.Time) (*statementCut, error) {
	now := time.Now()
	if asOf.After(now) || !asOf.IsZero() && asOf.Unix() < 0 {
		return nil, fmt.Errorf("%w: the statement's time is %s, expected one from 1970 on that is not in the future; it is now %s",
			ErrInvalidRequest, asOf.UTC().Format(time.RFC3339Nano), now.UTC().Format(time.RFC3339Nano))
	}
	cut := &statementCut{asOf: cmp.Or(asOf.UTC(), now.UTC()), isCurrent: asOf.IsZero(), ledgers: c.ListLedgers(ctx), errs: ledgerErrors{}}
	cut.query = api.CutQuery{MaxTimes: slices.Repeat([]receipt.Timestamp{receipt.Never}, c.keyring.LedgerCount()), Retired: c.keyring.RetiredLedgers()}
	cut.ledgers = cut.ledgers.Subtract(cut.query.Retired)
	if asOf.IsZero() {
		visitLedgers(cut, cut.ledgers, func(ledger label.LedgerID) (receipt.Timestamp, error) { return c.commitReadBlock(ctx, ledger) },
			func(ledger label.LedgerID, blockTime receipt.Timestamp) { cut.query.MaxTimes[ledger] = blockTime - 1 })
	} else {
		for ledger := range cut.ledgers.All() {
			cut.query.MaxTimes[ledger] = receipt.NewTimestamp(asOf)
		}
	}
	for range maxCutRounds {
		if isFinal := c.lowerCut(ctx, cut); isFinal {
			return cut, nil
		}
		if c.keyring.RetiredLedgers() != cut.query.Retired { // That happens at most once for each ledger.
			return c.findStatementCut(ctx, asOf)
		}
	}
	return nil, fmt.Errorf("%w: the ledgers' clocks gave no consistent cut in %d rounds", ErrUnavailable, maxCutRounds)
}

// visitLedgers runs call for ledgers concurrently, and passes the results to visit. It moves a ledger whose call fails to cut.errs.
func visitLedgers[T any](cut *statementCut, ledgers label.Set, call func(label.LedgerID) (T, error), visit func(label.LedgerID, T)) {
	responses := callLedgers(ledgers, call)
	for range cap(responses) {
		if response := <-responses; response.err != nil {
			cut.errs[response.ledger] = response.err
			cut.ledgers.Remove(response.ledger)
		} else {
			visit(response.ledger, response.value)
		}
	}
}

// lowerCut runs one round, and reports whether it has changed no time.
func (c *Client) lowerCut(ctx context.Context, cut *statementCut) (isFinal bool) {
	query := cut.query
	query.MaxTimes, isFinal = slices.Clone(query.MaxTimes), true
	visitLedgers(cut, cut.ledgers, func(ledger label.LedgerID) (api.CutResult, error) { return c.queryCut(ctx, ledger, query) },
		func(ledger label.LedgerID, result api.CutResult) {
			isFinal = isFinal && result.MaxTime == query.MaxTimes[ledger]
			cut.heights[ledger], cut.query.MaxTimes[ledger] = result.Height, result.MaxTime
			cut.precedesRetirement = cut.precedesRetirement || result.PrecedesRetirement
		})
	return isFinal && c.keyring.RetiredLedgers() == query.Retired
}

// queryCut makes an idle ledger commit a block, because only a later block proves that none can follow at the statement's time.
func (c *Client) queryCut(ctx context.Context, ledger label.LedgerID, query api.CutQuery) (api.CutResult, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	maxTime := query.MaxTimes[ledger]
	for deadline := time.Now().Add(clockLagTimeout); ; {
		result, err := queryMatchingJSON[api.CutResult](ctx, c, ledger, api.QueryCut, encodeQuery(query))
		if err == nil && !result.IsOpen && (result.MaxTime > maxTime || result.MaxTime < maxTime.Add(-2*indexkey.MaxClockLead)) {
			err = fmt.Errorf("%w: max_time is %v, expected %v or up to %v less", ErrDishonestLedger, result.MaxTime, maxTime, 2*indexkey.MaxClockLead)
		}
		if err == nil && !result.Retired.IsSubsetOf(c.keyring.RetiredLedgers()) { // A retired ledger that still answers would count besides its replacements.
			c.getSession(ledger).fetchKeys(ctx)
		}
		if err != nil || !result.IsOpen {
			return result, err
		}
		blockTime, err := c.commitReadBlock(ctx, ledger)
		switch {
		case err != nil:
			return result, err
		case blockTime > maxTime:
		case time.Now().After(deadline):
			return result, fmt.Errorf("%w: its last block has the time %v", errNotCommitted, blockTime)
		default:
			timing.Sleep(ctx, clockLagPollInterval)
		}
	}
}

// commitReadBlock returns the time of a new certified block of ledger.
func (c *Client) commitReadBlock(ctx context.Context, ledger label.LedgerID) (receipt.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	ctx, cancelCall := c.newLedgerContext(ctx, ledger)
	defer cancelCall()
	outcome, err := c.Submit(ctx, c.newReadRequest(ledger, make([]receipt.ID, 1)))
	if outcome.Status != Saved {
		return 0, cmp.Or(err, fmt.Errorf("%w: %s committed no block", ErrUnavailable, c.Manifest().DescribeLedger(ledger)))
	}
	return outcome.Proof().Certified.Header.Time, nil
}
