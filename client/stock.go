package client

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// A ledger that has pruned the blocks since its last checkpoint takes a new one. The current stock waits for it this often and long.
const (
	checkpointAttemptCount = 20
	checkpointPollInterval = 500 * time.Millisecond
)

// StockRow is one issuer's stock of one kind, in the kind's smallest unit.
type StockRow struct {
	Issuer label.LedgerID
	Kind   string
	// Quantity is issued less redeemed. Locked and Frozen are parts of it, and can overlap.
	Quantity, Locked, Frozen *big.Int
}

// StockStatement has the rows with a quantity, ordered by issuer and kind. A missing ledger has
// no rows, and the other rows lack the locks and freezes at that ledger.
type StockStatement struct {
	StatementScope
	Rows []StockRow
}

// GetStock returns what each issuer had outstanding at asOf. The zero time means now. It needs an auditor's certificate.
func (c *Client) GetStock(ctx context.Context, asOf time.Time) (StockStatement, error) {
	for attempt := 1; ; attempt++ {
		statement, err := c.readStock(ctx, asOf)
		awaitsCheckpoint := len(statement.Missing) > 0 && !slices.ContainsFunc(statement.Missing, func(missing MissingLedger) bool { return missing.Reason != MissingPruned })
		if !asOf.IsZero() || !awaitsCheckpoint || attempt == checkpointAttemptCount {
			return statement, err
		}
		timing.Sleep(ctx, checkpointPollInterval)
		if ctx.Err() != nil {
			return statement, nil
		}
	}
}

func (c *Client) readStock(ctx context.Context, asOf time.Time) (StockStatement, error) {
	cut, err := c.findStatementCut(ctx, asOf)
	if err != nil {
		return StockStatement{}, err
	}
	type rowKey struct {
		issuer label.LedgerID
		kind   string
	}
	var statement StockStatement
	var holdings []api.Holding
	rows := map[rowKey]StockRow{}
	cut, err = c.readStatement(ctx, cut, api.QueryStock, Owner{}, label.NewRangeSet(len(cut.query.MaxTimes)).Subtract(cut.query.Retired), func(issuer label.LedgerID, part statementPart) {
		holdings = append(holdings, part.holdings...)
		for kind, quantity := range part.outstanding {
			if quantity.Sign() != 0 {
				row := StockRow{issuer, kind, quantity, new(big.Int), new(big.Int)}
				rows[rowKey{issuer, kind}], statement.Rows = row, append(statement.Rows, row)
			}
		}
	})
	if err != nil {
		return StockStatement{}, err
	}
	var quantity big.Int
	for _, holding := range holdings {
		for _, share := range holding.State.Backing {
			row, isListed := rows[rowKey{share.Issuer, holding.State.Kind}]
			if isListed && holding.State.Terms.HasLock() {
				row.Locked.Add(row.Locked, quantity.SetUint64(share.Quantity))
			}
			if isListed && holding.State.Terms.HasFreeze() {
				row.Frozen.Add(row.Frozen, quantity.SetUint64(share.Quantity))
			}
		}
	}
	for _, row := range statement.Rows {
		c.GetManifestFor(ctx, receipt.State{Kind: row.Kind, Backing: receipt.Backing{{Issuer: row.Issuer}}}) // The caller needs the units.
	}
	slices.SortFunc(statement.Rows, func(a, b StockRow) int { return cmp.Or(cmp.Compare(a.Issuer, b.Issuer), cmp.Compare(a.Kind, b.Kind)) })
	statement.StatementScope = cut.buildScope(asOf)
	return statement, nil
}
