package sim

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// FirstKindSeed starts those of the seeds from FirstAccountSeed on whose receipts include cash.
const FirstKindSeed = FirstAccountSeed + 100_000_000

// CashKind may be issued by the ledgers below CashIssuerCount.
const (
	CashKind        = "USD"
	CashIssuerCount = 2
)

// RegisterCash adds CashKind to manifest, which the caller then signs.
func RegisterCash(manifest *proof.Manifest) {
	manifest.Kinds = []proof.KindInfo{{Code: CashKind, Decimals: 2, Issuers: label.NewRangeSet(min(CashIssuerCount, len(manifest.Ledgers)))}}
}

// SelectKind returns the kind that ledger issues.
func SelectKind(hasKinds bool, ledger label.LedgerID) string {
	if hasKinds && ledger < CashIssuerCount {
		return CashKind
	}
	return "copper/A"
}
