package tradefile

import (
	"slices"
	"sync"

	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/receipt"
)

// lastUses has the position of the last trade that names each receipt. It is safe for concurrent use.
type lastUses struct {
	mutex     sync.RWMutex
	positions map[receipt.ID]int
}

func (u *lastUses) addUse(id receipt.ID, position int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.positions[id] = max(u.positions[id], position)
}

func (u *lastUses) isUsedAfter(id receipt.ID, position int) bool {
	u.mutex.RLock()
	defer u.mutex.RUnlock()
	return u.positions[id] > position
}

// outputUses has the positions for a trade's outputs by index, until their IDs are known.
type outputUses struct {
	byID    *lastUses
	byIndex map[int]int
}

// SetOutputs must precede the start of the Dependents and Followers of t.
func (t *Trade) SetOutputs(ids []receipt.ID) {
	t.Outputs = ids
	for index := 0; t.outputUses != nil && index < len(ids); index++ {
		if position, isNamed := t.outputUses.byIndex[index]; isNamed {
			t.outputUses.byID.addUse(ids[index], position)
		}
	}
}

func (u *lastUses) addInputs(trade *Trade, position int) {
	receipts, _ := trade.describeInputs()
	for _, text := range receipts {
		if id, err := receipt.ParseID(text); err == nil {
			u.addUse(id, position)
		}
	}
	for _, use := range trade.inputs {
		if use.producer == nil {
			continue
		}
		if use.producer.outputUses == nil {
			use.producer.outputUses = &outputUses{u, map[int]int{}}
		}
		use.producer.outputUses.byIndex[use.outputIndex] = position
	}
}

// listParties returns the owners whose receipts t selects, and the others whose holdings it changes.
// isComplete is false if it has an input whose owner it does not state.
func (t *Trade) listParties() (payers, others []string, isComplete bool) {
	receipts, sellers := t.describeInputs()
	others = append(slices.Clone(sellers), t.getBuyer())
	switch operation := t.Operation.(type) {
	case *wallet.Issue:
		others = append(others, operation.Owner)
	case *wallet.Transfer:
		for _, payment := range operation.ListPayments() {
			payers = append(payers, payment.FromOwner)
		}
	case *wallet.Merge:
		others = append(others, string(operation.ToOwner))
		if operation.Kind != "" {
			payers = sellers
		}
	}
	return payers, others, len(receipts) == 0 || len(sellers) > 0
}

// linkSelections makes a trade that selects an owner's receipts follow the earlier trades that can change that owner's holdings,
// and keeps it from selecting a receipt that a later trade names.
func (r *inputResolver) linkSelections(trades []*Trade) {
	if !slices.ContainsFunc(trades, func(trade *Trade) bool { return wallet.GetQuantityTerms(trade.Operation) != nil }) {
		return
	}
	uses := &lastUses{positions: map[receipt.ID]int{}}
	// changes has each owner's trades since, and including, its latest selection. Index 0 has those of unstated owners,
	// since and including the first selection that follows all earlier ones.
	changes := map[ownerIndex][]*Trade{}
	hasUnstatedOwners := false
	for position, trade := range sortByDependencies(trades) {
		uses.addInputs(trade, position)
		payers, others, isComplete := trade.listParties()
		if terms := wallet.GetQuantityTerms(trade.Operation); terms != nil {
			terms.IsExcluded = func(id receipt.ID) bool { return uses.isUsedAfter(id, position) }
			trade.followTrades(changes[0])
			if hasUnstatedOwners {
				changes[0], hasUnstatedOwners = []*Trade{trade}, false
			}
		}
		for _, payer := range payers {
			if owner := r.findOwner(payer); owner != 0 {
				trade.followTrades(changes[owner])
				changes[owner] = []*Trade{trade}
			}
		}
		for _, name := range others {
			if owner := r.findOwner(name); owner != 0 {
				changes[owner] = append(changes[owner], trade)
			}
		}
		if !isComplete {
			changes[0], hasUnstatedOwners = append(changes[0], trade), true
		}
	}
}

func (t *Trade) followTrades(earlier []*Trade) {
	for _, predecessor := range earlier {
		if predecessor != t {
			predecessor.Followers = append(predecessor.Followers, t)
			t.DependencyCount++
		}
	}
}

// sortByDependencies returns trades in file order, except that each follows those of which it is among the Dependents.
func sortByDependencies(trades []*Trade) []*Trade {
	ordered, placedCounts, isDelayed := make([]*Trade, 0, len(trades)), map[*Trade]int{}, map[*Trade]bool{}
	for _, trade := range trades {
		if placedCounts[trade] < trade.DependencyCount {
			isDelayed[trade] = true
			continue
		}
		ordered = append(ordered, trade)
		for index := len(ordered) - 1; index < len(ordered); index++ {
			for _, dependent := range ordered[index].Dependents {
				placedCounts[dependent]++
				if isDelayed[dependent] && placedCounts[dependent] == dependent.DependencyCount {
					ordered = append(ordered, dependent)
				}
			}
		}
	}
	return ordered
}
