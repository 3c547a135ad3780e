package retirement

import (
	"bytes"
	"cmp"
	"maps"
	"math/big"
	"slices"
	"sync"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Holding is what one owner gets of one issuer's metal of one kind.
type Holding struct {
	Owner        receipt.PublicKey
	Issuer       label.LedgerID
	Kind         string
	ReceiptCount int
	Quantity     *big.Int
}

// Report is the result of one run.
type Report struct {
	Retired label.Set `json:"retired"`
	// Holdings is sorted by owner, issuer and kind.
	Holdings       []*Holding `json:"-"`
	ReclaimedCount int        `json:"reclaimed"`
	// RelayedCount counts a statement once per issuer.
	RelayedCount int `json:"relayed"`
	// UnreclaimedCount is the number of receipts that a retired ledger exported to a ledger outside the manifest.
	UnreclaimedCount int `json:"unreclaimed"`
	// Pruned holds the issuers whose archives may lack the states of stranded receipts.
	Pruned label.Set `json:"pruned"`
	// Deferred holds the ledgers of Config.Deferred that still have stranded receipts.
	Deferred label.Set `json:"deferred"`
	// ReturnedOrders and HeldOrders are the sales without a known decision, sorted. See UndecidedPolicy.
	ReturnedOrders []receipt.OrderID `json:"returned_orders,omitempty"`
	HeldOrders     []receipt.OrderID `json:"held_orders,omitempty"`
	// HoldsAll means that every stranded receipt is held, because an issuer lacks an input or an unverifiable statement of one of HeldOrders.
	HoldsAll bool `json:"holds_all,omitempty"`
	// AwaitingClaims holds the retired ledgers of the held receipts.
	AwaitingClaims label.Set `json:"-"`
	// AppliedTrades holds the proven trades to retired ledgers, which all their issuers have applied. It is empty in an estimate.
	AppliedTrades []receipt.OrderID `json:"-"`
	// UnappliedClaims holds, in an estimate, the names of an UnappliedClaimsError.
	UnappliedClaims []string `json:"unapplied_claims,omitempty"`
}

type holdingKey struct {
	owner  receipt.PublicKey
	issuer label.LedgerID
	kind   string
}

type reportBuilder struct {
	Report
	mutex    sync.Mutex
	holdings map[holdingKey]*Holding
}

// addShare counts issuer's share of state as one receipt. It is safe for concurrent use.
func (b *reportBuilder) addShare(state *receipt.State, issuer label.LedgerID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	key := holdingKey{state.Owner, issuer, state.Kind}
	holding := b.holdings[key]
	if holding == nil {
		holding = &Holding{Owner: state.Owner, Issuer: issuer, Kind: state.Kind, Quantity: new(big.Int)}
		b.holdings[key] = holding
	}
	holding.ReceiptCount++
	holding.Quantity.Add(holding.Quantity, new(big.Int).SetUint64(reclaim.GetShare(state, issuer)))
	b.ReclaimedCount++
}

func (r *run) buildReport() Report {
	report := r.report.Report
	report.Retired = r.retired
	report.Holdings = slices.SortedFunc(maps.Values(r.report.holdings), func(a, b *Holding) int {
		return cmp.Or(bytes.Compare(a.Owner[:], b.Owner[:]), cmp.Compare(a.Issuer, b.Issuer), cmp.Compare(a.Kind, b.Kind))
	})
	report.Pruned, report.ReturnedOrders, report.HeldOrders = r.listPrunedLedgers(), sortOrderIDs(report.ReturnedOrders), sortOrderIDs(report.HeldOrders)
	for issuer := range r.remaining.All() {
		for _, preimage := range r.scans[issuer].registry {
			deferred := r.selectDeferred(preimage)
			report.Deferred = report.Deferred.Union(deferred)
			if deferred.IsEmpty() && !r.heldPreimages[preimage] {
				report.UnreclaimedCount++
			}
		}
	}
	return report
}

func sortOrderIDs(ids []receipt.OrderID) []receipt.OrderID {
	slices.SortFunc(ids, func(a, b receipt.OrderID) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(ids)
}
