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
	// Unlocated is sorted by issuer.
	Unlocated []UnlocatedEntries `json:"unlocated,omitempty"`
}

type holdingKey struct {
	owner  receipt.PublicKey
	issuer label.LedgerID
	kind   string
}

// reportBuilder is safe for concurrent use.
type reportBuilder struct {
	mutex    sync.Mutex
	report   Report
	holdings map[holdingKey]*Holding
}

// addShare counts issuer's share of state as one receipt.
func (b *reportBuilder) addShare(state *receipt.State, issuer label.LedgerID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.holdings == nil {
		b.holdings = map[holdingKey]*Holding{}
	}
	key := holdingKey{state.Owner, issuer, state.Kind}
	holding := b.holdings[key]
	if holding == nil {
		holding = &Holding{Owner: state.Owner, Issuer: issuer, Kind: state.Kind, Quantity: new(big.Int)}
		b.holdings[key] = holding
	}
	holding.ReceiptCount++
	holding.Quantity.Add(holding.Quantity, new(big.Int).SetUint64(reclaim.GetShare(state, issuer)))
	b.report.ReclaimedCount++
}

func (b *reportBuilder) addUnlocated(entries UnlocatedEntries) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.report.Unlocated = append(b.report.Unlocated, entries)
}

// buildReport must follow all other calls.
func (b *reportBuilder) buildReport(retired label.Set) Report {
	report := b.report
	report.Retired = retired
	report.Holdings = slices.SortedFunc(maps.Values(b.holdings), func(a, b *Holding) int {
		return cmp.Or(bytes.Compare(a.Owner[:], b.Owner[:]), cmp.Compare(a.Issuer, b.Issuer), cmp.Compare(a.Kind, b.Kind))
	})
	slices.SortFunc(report.Unlocated, func(a, b UnlocatedEntries) int { return cmp.Compare(a.Issuer, b.Issuer) })
	return report
}
