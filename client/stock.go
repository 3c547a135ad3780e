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

func (r StockRow) addShare(terms *receipt.Terms, quantity uint64) {
	if terms.HasLock() {
		r.Locked.Add(r.Locked, new(big.Int).SetUint64(quantity))
	}
	if terms.HasFreeze() {
		r.Frozen.Add(r.Frozen, new(big.Int).SetUint64(quantity))
	}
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
	reader, err := c.openStatement(ctx, cut, api.QueryStock, Owner{}, label.NewRangeSet(len(cut.query.MaxTimes)).Subtract(cut.query.Retired))
	if err != nil {
		return StockStatement{}, err
	}
	var statement StockStatement
	rows := map[rowKey]StockRow{}
	for issuer, page := range reader.firstPages {
		for kind, quantity := range page.outstanding {
			if quantity.Sign() != 0 {
				row := StockRow{issuer, kind, quantity, new(big.Int), new(big.Int)}
				rows[rowKey{issuer, kind}], statement.Rows = row, append(statement.Rows, row)
				c.GetManifestFor(ctx, receipt.State{Kind: kind, Backing: receipt.Backing{{Issuer: issuer}}}) // The caller needs the units.
			}
		}
	}
	for holdings := range reader.IterateParts(ctx, 0) {
		for _, holding := range holdings {
			for _, share := range holding.State.Backing {
				if row, isListed := rows[rowKey{share.Issuer, holding.State.Kind}]; isListed {
					row.addShare(holding.State.Terms, share.Quantity)
				}
			}
		}
	}
	slices.SortFunc(statement.Rows, func(a, b StockRow) int { return cmp.Or(cmp.Compare(a.Issuer, b.Issuer), cmp.Compare(a.Kind, b.Kind)) })
	statement.StatementScope = reader.GetScope()
	return statement, nil
}
