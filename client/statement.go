package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxStatementPages bounds what a dishonest ledger can make a client hold, to about 1 GiB of pages.
const maxStatementPages = 1024

// nextReplayDelay is long, because a replay can take seconds, and the query for the cut has already put a silent replica last.
const nextReplayDelay = 8 * time.Second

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
type HoldingsStatement struct {
	StatementScope
	Holdings []api.Holding
}

// GetHoldingsStatement returns the receipts that owner held on ledgers at asOf. The zero time means now. It needs the access of ListHoldings.
// A receipt is its buyer's from the time of the settling block. Two replicas of each ledger must give the same answer.
func (c *Client) GetHoldingsStatement(ctx context.Context, owner Owner, ledgers label.Set, asOf time.Time) (HoldingsStatement, error) {
	if err := c.checkNotRetired(ledgers); err != nil {
		return HoldingsStatement{}, err
	}
	cut, err := c.findStatementCut(ctx, asOf)
	if err != nil {
		return HoldingsStatement{}, err
	}
	var statement HoldingsStatement
	cut, err = c.readStatement(ctx, cut, api.QueryPastHoldings, owner, ledgers, func(_ label.LedgerID, part statementPart) {
		statement.Holdings = append(statement.Holdings, part.holdings...)
	})
	if err != nil {
		return HoldingsStatement{}, err
	}
	statement.StatementScope = cut.buildScope(asOf)
	for index := range statement.Holdings {
		c.GetManifestFor(ctx, statement.Holdings[index].State) // The caller needs the units.
	}
	slices.SortStableFunc(statement.Holdings, func(a, b api.Holding) int {
		return cmp.Or(bytes.Compare(a.State.ID[:], b.State.ID[:]), cmp.Compare(a.State.Controller, b.State.Controller))
	})
	return statement, nil
}

// statementPart is what one ledger contributes.
type statementPart struct {
	holdings    []api.Holding
	outstanding map[string]*big.Int
	// otherErrs has the ledgers that could not say whether one of holdings still counts.
	otherErrs ledgerErrors
}

// readStatement passes the part of each of ledgers to visit. It leaves the errors of the missing ones in the result.
func (c *Client) readStatement(ctx context.Context, cut *statementCut, kind string, owner Owner, ledgers label.Set, visit func(label.LedgerID, statementPart)) (*statementCut, error) {
	for ledger := range ledgers.All() {
		if err := c.checkLedger(ledger); err != nil {
			return nil, err
		}
	}
	if !c.canFollow(owner, ledgers) && owner.Signer == nil {
		return nil, fmt.Errorf("%w: a statement of ledgers %v needs an auditor's certificate or, for holdings, the owner's key", ErrPermissionDenied, ledgers)
	}
	result, otherErrs := *cut, ledgerErrors{}
	result.errs = maps.Clone(cut.errs)
	maps.DeleteFunc(result.errs, func(ledger label.LedgerID, _ error) bool { return !ledgers.Contains(ledger) })
	visitLedgers(&result, ledgers.Intersect(cut.ledgers), func(ledger label.LedgerID) (statementPart, error) {
		part, err := c.readStatementPages(ctx, cut, kind, owner, ledger)
		if err == nil {
			c.removeSettled(ctx, cut, &part)
			err = c.removeVoidCopies(ctx, ledger, cut.query.Retired, &part)
		}
		return part, err
	}, func(ledger label.LedgerID, part statementPart) {
		maps.Copy(otherErrs, part.otherErrs)
		visit(ledger, part)
	})
	err := c.selectFatalError(owner, result.errs, false, ErrUnauthenticated, ErrPermissionDenied)
	maps.Copy(otherErrs, result.errs)
	result.errs = otherErrs
	return &result, err
}

func (c *Client) readStatementPages(ctx context.Context, cut *statementCut, kind string, owner Owner, ledger label.LedgerID) (part statementPart, err error) {
	query := api.StatementQuery{AsHolder: owner.AsHolder, Height: cut.heights[ledger], Retired: cut.query.Retired}
	for ; query.PageIndex < maxStatementPages; query.PageIndex++ {
		query.OwnerAccess, err = c.proveAccess(ctx, owner, ledger)
		if err != nil {
			return part, err
		}
		var page api.StatementPage
		answer, err := c.queryMatchingWithDelay(ctx, ledger, kind, encodeQuery(query), nextReplayDelay)
		if err == nil {
			err = boundedjson.Unmarshal(answer, &page)
		}
		if err != nil {
			return part, err
		}
		if query.PageIndex == 0 {
			part.outstanding = page.Outstanding
		}
		isValid := !slices.Contains(slices.Collect(maps.Values(page.Outstanding)), nil)
		err = api.VisitHoldings(page.Holdings, func(holding *api.Holding) {
			state := holding.State.Clone()
			isValid = isValid && state.Controller == ledger && state.Validate(len(cut.query.MaxTimes)) == nil && int(holding.Destination) < len(cut.query.MaxTimes) &&
				(kind == api.QueryStock || owner.selectsState(&state))
			part.holdings = append(part.holdings, api.Holding{State: state, OrderID: holding.OrderID, Destination: holding.Destination})
		})
		if err != nil || !isValid {
			return part, fmt.Errorf("%w: page %d of the statement is malformed, or has a receipt of another owner or ledger", ErrDishonestLedger, query.PageIndex)
		}
		if page.IsLast {
			return part, nil
		}
	}
	return part, fmt.Errorf("%w: the statement has more than %d pages", ErrOverloaded, maxStatementPages)
}

// removeSettled removes the OUTGOING holdings whose destination had settled their order within cut.
func (c *Client) removeSettled(ctx context.Context, cut *statementCut, part *statementPart) {
	orders, isSettled := map[label.LedgerID][]receipt.OrderID{}, map[receipt.OrderID]bool{}
	var destinations label.Set
	for _, holding := range part.holdings {
		if _, isListed := isSettled[holding.OrderID]; holding.IsOutgoing() && !isListed && holding.Destination != holding.State.Controller {
			orders[holding.Destination], isSettled[holding.OrderID] = append(orders[holding.Destination], holding.OrderID), false
			destinations.Add(holding.Destination)
		}
	}
	part.otherErrs = ledgerErrors{}
	responses := callLedgers(destinations, func(destination label.LedgerID) ([]receipt.OrderID, error) {
		return c.selectSettledOrders(ctx, cut, destination, orders[destination])
	})
	for range cap(responses) {
		response := <-responses
		if response.err != nil {
			part.otherErrs[response.ledger] = response.err
		}
		for _, id := range response.value {
			isSettled[id] = true
		}
	}
	part.holdings = slices.DeleteFunc(part.holdings, func(holding api.Holding) bool { return isSettled[holding.OrderID] })
}

func (c *Client) selectSettledOrders(ctx context.Context, cut *statementCut, destination label.LedgerID, ids []receipt.OrderID) (settled []receipt.OrderID, _ error) {
	if !cut.ledgers.Contains(destination) {
		return nil, cmp.Or(cut.errs[destination], ErrLedgerRetired)
	}
	for chunk := range slices.Chunk(ids, api.MaxSettledOrders) {
		isSettled, err := queryMatchingJSON[[]bool](ctx, c, destination, api.QuerySettled, encodeQuery(api.SettledQuery{OrderIDs: chunk, MaxHeight: cut.heights[destination]}))
		if err == nil && len(isSettled) != len(chunk) {
			err = fmt.Errorf("%w: the answer has %d values, expected %d", ErrDishonestLedger, len(isSettled), len(chunk))
		}
		if err != nil {
			return settled, err
		}
		for index, id := range chunk {
			if isSettled[index] {
				settled = append(settled, id)
			}
		}
	}
	return settled, nil
}

// removeVoidCopies removes the outputs of the fast orders that a retirement has undone. Their issuer has reclaimed the inputs instead.
func (c *Client) removeVoidCopies(ctx context.Context, ledger label.LedgerID, retired label.Set, part *statementPart) error {
	if retired.IsEmpty() || len(part.holdings) == 0 {
		return nil
	}
	ids := make([]receipt.ID, len(part.holdings))
	for index := range ids {
		ids[index] = part.holdings[index].State.ID
	}
	views, err := c.ReadClaims(ctx, ledger, ids...)
	if err != nil {
		return err
	}
	kept := part.holdings[:0]
	for index, holding := range part.holdings {
		if view := &views[index]; !view.State.Equal(&holding.State) || !c.isVoidCopy(ctx, view, retired, part.otherErrs) {
			kept = append(kept, holding)
		}
	}
	part.holdings = kept
	return nil
}

// isVoidCopy adds an issuer that does not answer to errs. The outputs of a local split with several issuers are never void.
func (c *Client) isVoidCopy(ctx context.Context, view *message.ReceiptView, retired label.Set, errs ledgerErrors) bool {
	if !view.Status.IsLive() || view.Confirmed || !view.Label.Ledgers().Intersects(retired) || len(view.State.Backing) != 1 {
		return false
	}
	issuer := view.State.Backing[0].Issuer
	if retired.Contains(issuer) || errs[issuer] != nil {
		return false
	}
	isRegistered, err := queryMatchingJSON[bool](ctx, c, issuer, api.QueryRegistration, view.State.AppendTo(nil))
	if err != nil {
		errs[issuer] = err
	}
	return err == nil && !isRegistered
}

// buildScope takes the requested time, which is zero for the present.
func (s *statementCut) buildScope(requested time.Time) StatementScope {
	scope := StatementScope{AsOf: s.asOf, Retired: s.query.Retired, EarlierTimes: map[label.LedgerID]time.Time{}}
	for index, maxTime := range s.query.MaxTimes {
		ledger := label.LedgerID(index)
		switch err := s.errs[ledger]; {
		case s.precedesRetirement && scope.Retired.Contains(ledger):
			scope.Missing = append(scope.Missing, MissingLedger{ledger, MissingRetired, "the ledger's retirement was not complete at that time"})
		case errors.Is(err, ErrPruned):
			scope.Missing = append(scope.Missing, MissingLedger{ledger, MissingPruned, err.Error()})
		case errors.Is(err, errNotCommitted):
			scope.Missing = append(scope.Missing, MissingLedger{ledger, MissingNotCommitted, err.Error()})
		case err != nil:
			scope.Missing = append(scope.Missing, MissingLedger{ledger, MissingUnavailable, err.Error()})
		case !requested.IsZero() && maxTime < receipt.NewTimestamp(requested):
			scope.EarlierTimes[ledger] = maxTime.Time()
		}
	}
	return scope
}
