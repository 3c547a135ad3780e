package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// MissingReason says why a statement lacks a ledger's part.
type MissingReason string

// The values of MissingReason.
const (
	// MissingUnavailable is temporary: the ledger is down, or cannot read its object storage.
	MissingUnavailable MissingReason = "unavailable"
	// MissingNotCommitted is temporary: the ledger's block time has not passed the statement's time.
	MissingNotCommitted MissingReason = "not_committed"
	MissingPruned       MissingReason = "pruned"
	// MissingRetired means that the ledger was retired, or its receipts were reclaimed, after the statement's time.
	MissingRetired MissingReason = "retired"
)

// MissingLedger is a ledger whose part a statement lacks.
type MissingLedger struct {
	Ledger  label.LedgerID `json:"ledger"`
	Reason  MissingReason  `json:"code"`
	Message string         `json:"message"`
}

// StatementScope says what a statement covers.
type StatementScope struct {
	// AsOf is the requested time, or that of the call.
	AsOf time.Time
	// Missing is ordered by ledger. The statement is complete only if it is empty.
	Missing []MissingLedger
	// Retired has the ledgers that are retired now.
	Retired label.Set
	// EarlierTimes has the ledgers whose part ends before the requested time, because a clock was ahead of theirs.
	EarlierTimes map[label.LedgerID]time.Time
}

// HoldingsStatement has an owner's receipts at one time, ordered by ID. One whose order had not settled is the seller's, and IsOutgoing.
// A receipt that a retirement has stranded has one entry for each remaining issuer, with only that share and without its Origin.
type HoldingsStatement struct {
	StatementScope
	Holdings []api.Holding
}

// GetHoldingsStatement returns the receipts that owner held on ledgers at asOf. The zero time means now. It needs the access of ListHoldings.
// A receipt is its buyer's from the time of the settling block. Two replicas of each ledger must give the same answer.
func (c *Client) GetHoldingsStatement(ctx context.Context, owner Owner, ledgers label.Set, asOf time.Time) (HoldingsStatement, error) {
	reader, err := c.OpenHoldingsStatement(ctx, owner, ledgers, asOf)
	if err != nil {
		return HoldingsStatement{}, err
	}
	holdings := slices.Concat(slices.Collect(reader.IterateParts(ctx, 0))...)
	slices.SortStableFunc(holdings, func(a, b api.Holding) int { return bytes.Compare(a.State.ID[:], b.State.ID[:]) })
	return HoldingsStatement{reader.GetScope(), holdings}, nil
}

func (s *statementCut) buildScope(errs ledgerErrors) StatementScope {
	scope := StatementScope{AsOf: s.asOf, Retired: s.query.Retired, EarlierTimes: map[label.LedgerID]time.Time{}}
	for index, maxTime := range s.query.MaxTimes {
		ledger := label.LedgerID(index)
		switch err := errs[ledger]; {
		case s.precedesRetirement && scope.Retired.Contains(ledger):
			scope.Missing = append(scope.Missing, MissingLedger{ledger, MissingRetired, "the ledger's retirement was not complete at that time"})
		case errors.Is(err, ErrPruned):
			scope.Missing = append(scope.Missing, MissingLedger{ledger, MissingPruned, err.Error()})
		case errors.Is(err, errNotCommitted):
			scope.Missing = append(scope.Missing, MissingLedger{ledger, MissingNotCommitted, err.Error()})
		case err != nil:
			scope.Missing = append(scope.Missing, MissingLedger{ledger, MissingUnavailable, err.Error()})
		case !s.isCurrent && maxTime < receipt.NewTimestamp(s.asOf):
			scope.EarlierTimes[ledger] = maxTime.Time()
		}
	}
	return scope
}
