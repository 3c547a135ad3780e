package display

import (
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

// HoldingsStatement is the JSON form of a client.HoldingsStatement.
type HoldingsStatement struct {
	StatementScope
	Ledgers      label.Set          `json:"ledgers"`
	ReceiptCount int                `json:"receipt_count"`
	Totals       []StatementTotal   `json:"totals_by_kind"`
	Receipts     []StatementReceipt `json:"receipts"`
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

// NewHoldingsStatement returns the JSON form of a statement of ledgers.
func NewHoldingsStatement(manifest *proof.Manifest, statement client.HoldingsStatement, ledgers label.Set) HoldingsStatement {
	result := HoldingsStatement{
		StatementScope: newStatementScope(statement.StatementScope), Ledgers: ledgers, ReceiptCount: len(statement.Holdings),
		Totals: []StatementTotal{}, Receipts: make([]StatementReceipt, len(statement.Holdings)),
	}
	sums, views := KindSums{}, []*message.ReceiptView{{}}
	for index := range statement.Holdings {
		holding, listed := &statement.Holdings[index], &result.Receipts[index]
		*listed = newStatementReceipt(manifest, holding)
		if index > 0 && listed.Owner == result.Receipts[index-1].Owner { // Encoding an address is costly.
			listed.OwnerAddress = result.Receipts[index-1].OwnerAddress
		} else {
			listed.OwnerAddress = listed.Owner.Address().String()
		}
		views[0].State = holding.State
		sums.AddReceipts(manifest, views)
	}
	for _, total := range sums.ListTotals(manifest) {
		result.Totals = append(result.Totals, StatementTotal{total.Kind, total.ReceiptCount, total.Quantity, total.Amount, total.LockedQuantity, total.FrozenQuantity, total.LockedAmount, total.FrozenAmount})
	}
	return result
}

func newStatementReceipt(manifest *proof.Manifest, holding *api.Holding) StatementReceipt {
	state := &holding.State
	result := StatementReceipt{
		ID: state.ID, Version: state.Version, Kind: manifest.GetDisplayKind(state), Quantity: state.Backing.Total(), Backing: state.Backing, Owner: state.Owner,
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
