package display

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// StatementScope is the JSON form of a client.StatementScope.
type StatementScope struct {
	AsOf time.Time `json:"as_of"`
	// Unavailable has the ledgers of Missing.
	Unavailable  label.Set                    `json:"unavailable_ledgers"`
	Missing      []client.MissingLedger       `json:"missing"`
	Retired      label.Set                    `json:"retired_ledgers,omitzero"`
	EarlierTimes map[label.LedgerID]time.Time `json:"earlier_times,omitempty"`
}

func newStatementScope(scope client.StatementScope) StatementScope {
	result := StatementScope{AsOf: scope.AsOf, Missing: append([]client.MissingLedger{}, scope.Missing...), Retired: scope.Retired, EarlierTimes: scope.EarlierTimes}
	for _, missing := range scope.Missing {
		result.Unavailable.Add(missing.Ledger)
	}
	return result
}

// StatementReceipt has the fields of a Receipt that describe its state.
type StatementReceipt struct {
	ID           receipt.ID        `json:"id"`
	Version      uint64            `json:"version"`
	Kind         string            `json:"kind"`
	Quantity     uint64            `json:"quantity,string"`
	Amount       string            `json:"amount,omitempty"`
	Backing      receipt.Backing   `json:"backing"`
	Owner        receipt.PublicKey `json:"owner"`
	OwnerAddress string            `json:"owner_address"`
	Controller   label.LedgerID    `json:"controller"`
	Status       string            `json:"status"`
	termsform.Terms
	Warrant *message.WarrantDetails `json:"warrant,omitempty"`
}

// StatementSummary has the fields of a holdings statement that follow its receipts.
type StatementSummary struct {
	StatementScope
	Ledgers      label.Set        `json:"ledgers"`
	ReceiptCount int              `json:"receipt_count"`
	Totals       []StatementTotal `json:"totals_by_kind"`
	// NextCursor is nil, as on the last page of any list.
	NextCursor *string `json:"next_cursor"`
}

// StatementTotal is a KindTotal without the taint, which a statement does not have.
type StatementTotal struct {
	Kind           string `json:"kind"`
	ReceiptCount   int    `json:"receipt_count"`
	Quantity       string `json:"quantity"`
	Amount         string `json:"amount,omitempty"`
	LockedQuantity string `json:"locked_quantity"`
	FrozenQuantity string `json:"frozen_quantity"`
	LockedAmount   string `json:"locked_amount,omitempty"`
	FrozenAmount   string `json:"frozen_amount,omitempty"`
}

// HoldingsStream converts a statement part by part. It can be read once.
type HoldingsStream struct {
	client       *client.Client
	reader       *client.StatementReader
	parts        iter.Seq[[]api.Holding]
	ledgers      label.Set
	sums         KindSums
	receiptCount int
}

// NewHoldingsStream takes the statement of ledgers that c has opened. pageTimeout applies to each further page.
func NewHoldingsStream(ctx context.Context, c *client.Client, reader *client.StatementReader, ledgers label.Set, pageTimeout time.Duration) *HoldingsStream {
	return &HoldingsStream{client: c, reader: reader, parts: reader.IterateParts(ctx, pageTimeout), ledgers: ledgers, sums: KindSums{}}
}

// IterateParts yields the holdings of each part, and their JSON forms.
func (s *HoldingsStream) IterateParts(yield func([]api.Holding, []StatementReceipt) bool) {
	views := []*message.ReceiptView{{Status: message.StatusActive}}
	for holdings := range s.parts {
		manifest, receipts := s.client.Manifest(), make([]StatementReceipt, len(holdings))
		for index := range holdings {
			holding, listed := &holdings[index], &receipts[index]
			views[0].State, views[0].Confirmed = holding.State, !holding.IsUnverified
			*listed = newStatementReceipt(manifest, holding, manifest.GetBalanceKind(views[0]))
			if index > 0 && listed.Owner == receipts[index-1].Owner { // Encoding an address is costly.
				listed.OwnerAddress = receipts[index-1].OwnerAddress
			} else {
				listed.OwnerAddress = listed.Owner.Address().String()
			}
			s.sums.AddReceipts(manifest, views)
		}
		s.receiptCount += len(holdings)
		if !yield(holdings, receipts) {
			return
		}
	}
}

// GetSummary is final once all parts are read.
func (s *HoldingsStream) GetSummary() StatementSummary {
	summary := StatementSummary{StatementScope: newStatementScope(s.reader.GetScope()), Ledgers: s.ledgers, ReceiptCount: s.receiptCount, Totals: []StatementTotal{}}
	for _, total := range s.sums.ListTotals(s.client.Manifest()) {
		summary.Totals = append(summary.Totals, StatementTotal{total.Kind, total.ReceiptCount, total.Quantity, total.Amount, total.LockedQuantity, total.FrozenQuantity, total.LockedAmount, total.FrozenAmount})
	}
	return summary
}

// WriteJSON writes one object with the first maxRowCount receipts, and then the fields of GetSummary.
func (s *HoldingsStream) WriteJSON(output io.Writer, maxRowCount int) error {
	_, _ = io.WriteString(output, `{"receipts":[`) // A later write fails too.
	encoder, separator := json.NewEncoder(output), ""
	for _, receipts := range s.IterateParts {
		for index := 0; index < len(receipts) && maxRowCount > 0; index++ {
			_, _ = io.WriteString(output, separator)
			if err := encoder.Encode(&receipts[index]); err != nil {
				return err
			}
			separator, maxRowCount = ",", maxRowCount-1
		}
	}
	summary, err := json.Marshal(s.GetSummary())
	if err == nil {
		_, err = fmt.Fprintf(output, "],%s\n", summary[1:])
	}
	return err
}

func newStatementReceipt(manifest *proof.Manifest, holding *api.Holding, kind string) StatementReceipt {
	state := &holding.State
	result := StatementReceipt{
		ID: state.ID, Version: state.Version, Kind: kind, Quantity: state.Backing.Total(), Backing: state.Backing, Owner: state.Owner,
		Controller: state.Controller, Status: message.StatusActive.String(), Terms: termsform.NewTerms(state.Terms),
	}
	result.Amount = manifest.GetAmount(result.Kind, result.Quantity)
	if holding.IsOutgoing() {
		result.Status = message.StatusOutgoing.String()
	}
	if result.Indivisible {
		result.Warrant = &message.WarrantDetails{Number: state.Terms.Warrant}
	}
	return result
}

// StockRow is the JSON form of a client.StockRow. Its quantities are decimal, and can exceed 64 bits.
type StockRow struct {
	Issuer   label.LedgerID `json:"issuer"`
	Kind     string         `json:"kind"`
	Quantity string         `json:"quantity"`
	Locked   string         `json:"locked"`
	Frozen   string         `json:"frozen"`
	// The amounts are those quantities in the unit of a registered kind.
	Amount       string `json:"amount,omitempty"`
	LockedAmount string `json:"locked_amount,omitempty"`
	FrozenAmount string `json:"frozen_amount,omitempty"`
}

// Stock is the JSON form of a client.StockStatement.
type Stock struct {
	StatementScope
	Rows []StockRow `json:"rows"`
}

// NewStock returns the JSON form of statement.
func NewStock(manifest *proof.Manifest, statement client.StockStatement) Stock {
	result := Stock{newStatementScope(statement.StatementScope), make([]StockRow, len(statement.Rows))}
	for index, row := range statement.Rows {
		kind, quantity := manifest.GetDisplayKind(&receipt.State{Kind: row.Kind, Backing: receipt.Backing{{Issuer: row.Issuer}}}), row.Quantity.String()
		locked, frozen := row.Locked.String(), row.Frozen.String()
		result.Rows[index] = StockRow{
			row.Issuer, kind, quantity, locked, frozen, manifest.FormatAmount(kind, quantity), manifest.FormatAmount(kind, locked), manifest.FormatAmount(kind, frozen),
		}
	}
	return result
}
