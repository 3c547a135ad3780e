package tradefile

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// The time of a search can be exponential in the number of trades. These limits bound that of one file to about two seconds.
const (
	// maxOrderedSteps ends the attempt that prefers file order.
	maxOrderedSteps = 5_000_000
	// An early wrong choice can cost all of those, so short attempts with random choices follow.
	restartSteps   = 200_000
	maxSearchSteps = 2 * maxOrderedSteps
)

// orderSearch orders by backtracking the trades that the greedy linker could not.
type orderSearch struct {
	order    []*Trade
	isLinked map[*Trade]bool
	// stateHash identifies the set of trades in order, which determines all holders.
	stateHash    uint64
	failedStates map[uint64]bool
	// blockedTarget stays the target until it is linked, so that backtracking skips the choices that do not affect it.
	blockedTarget *Trade
	// The attempt ends once stepCount exceeds stepLimit.
	stepCount, stepLimit int
	// random is nil in the first attempt.
	random *rand.Rand
}

// relinkGroups replaces the links of each group of connected trades that has an unlinked one.
// It leaves impossible trades to relaxSellers, and also the rest of their group if that has no order without them.
func (l *linker) relinkGroups(trades []*Trade) error {
	s := orderSearch{}
	consumers := map[*Trade][]*Trade{}
	for _, trade := range trades {
		for _, use := range trade.inputs {
			if use.producer != nil {
				consumers[use.producer] = append(consumers[use.producer], trade)
			}
		}
	}
	isVisited := map[*Trade]bool{}
	for _, trade := range trades {
		if l.isLinked[trade] || isVisited[trade] {
			continue
		}
		group, chains := listGroup(trade, consumers, isVisited)
		s = orderSearch{isLinked: findImpossibleTrades(group, consumers), failedStates: map[uint64]bool{}, stepCount: s.stepCount}
		hasImpossibleTrade := len(s.isLinked) > 0
		needsSearch := slices.ContainsFunc(group, func(member *Trade) bool { return !l.isLinked[member] && !s.isLinked[member] })
		if needsSearch && s.findOrder(group, chains) {
			if err := l.replaceLinks(group, chains, s.order); err != nil {
				return err
			}
		} else if !hasImpossibleTrade {
			return newOrderError(trade)
		}
	}
	return nil
}

// findImpossibleTrades returns the trades of group that are outside a trail, and those that need their outputs.
func findImpossibleTrades(group []*Trade, consumers map[*Trade][]*Trade) map[*Trade]bool {
	isImpossible := map[*Trade]bool{}
	queue := slices.DeleteFunc(slices.Clone(group), func(trade *Trade) bool {
		return !slices.ContainsFunc(trade.inputs, func(use input) bool { return use.isOutsideTrail })
	})
	for ; len(queue) > 0; queue = queue[1:] {
		if trade := queue[0]; !isImpossible[trade] {
			queue, isImpossible[trade] = append(queue, consumers[trade]...), true
		}
	}
	return isImpossible
}

// replaceLinks unlinks group and its chains, and links order, which is a subset of group.
func (l *linker) replaceLinks(group []*Trade, chains []*chain, order []*Trade) error {
	for _, trade := range group {
		trade.Dependents, trade.DependencyCount = nil, 0
		delete(l.isLinked, trade)
	}
	for _, c := range chains {
		*c = chain{uses: c.uses, holder: c.firstHolder}
	}
	for _, trade := range order {
		if err := l.linkTrade(trade); err != nil {
			return err
		}
	}
	return nil
}

// findOrder calls completeOrder from the first holders of chains, and then restores their holders.
func (s *orderSearch) findOrder(group []*Trade, chains []*chain) bool {
	holders := make([]ownerIndex, len(chains))
	for index, c := range chains {
		holders[index], c.holder = c.holder, c.firstHolder
	}
	s.stepLimit = maxOrderedSteps
	isFound := s.completeOrder(group)
	// A fixed seed gives a file that is sent again the same order.
	s.random, group = rand.New(rand.NewPCG(0, 0)), slices.Clone(group)
	for !isFound && s.stepCount > s.stepLimit && s.stepCount <= maxSearchSteps {
		s.stepLimit, s.blockedTarget = s.stepCount+restartSteps, nil
		isFound = s.completeOrder(s.maybeShuffleTrades(group))
	}
	for index, c := range chains {
		c.holder = holders[index]
	}
	return isFound
}

// listGroup returns the trades that receipts and outputs connect to start, and their chains. It adds the trades to isVisited.
func listGroup(start *Trade, consumers map[*Trade][]*Trade, isVisited map[*Trade]bool) (group []*Trade, chains []*chain) {
	isListed := map[*chain]bool{}
	addTrade := func(trade *Trade) {
		if trade != nil && !isVisited[trade] {
			group, isVisited[trade] = append(group, trade), true
		}
	}
	addTrade(start)
	for index := 0; index < len(group); index++ {
		for _, consumer := range consumers[group[index]] {
			addTrade(consumer)
		}
		for _, use := range group[index].inputs {
			addTrade(use.producer)
			if c := use.chain; !isListed[c] {
				chains, isListed[c] = append(chains, c), true
				for _, other := range c.uses {
					addTrade(other.trade)
				}
			}
		}
	}
	return group, chains
}

// completeOrder appends all unlinked trades of group to s.order, or changes nothing and returns false.
func (s *orderSearch) completeOrder(group []*Trade) bool {
	for len(group) > 0 && s.isLinked[group[0]] {
		group, s.stepCount = group[1:], s.stepCount+1
	}
	if len(group) == 0 {
		return true
	}
	if s.failedStates[s.stateHash] {
		return false
	}
	if s.isLinked[s.blockedTarget] {
		s.blockedTarget = nil
	}
	target := cmp.Or(s.blockedTarget, group[0])
	for _, trade := range s.maybeShuffleTrades(s.listCandidates(target)) {
		if s.stepCount > s.stepLimit {
			break
		}
		s.order = append(s.order, trade)
		s.setLinked(trade, true)
		if !slices.ContainsFunc(trade.inputs, s.hasUnreachableSale) && s.completeOrder(group) {
			return true
		}
		s.order = s.order[:len(s.order)-1]
		s.setLinked(trade, false)
	}
	s.failedStates[s.stateHash], s.blockedTarget = s.stepCount <= s.stepLimit, cmp.Or(s.blockedTarget, target)
	return false
}

// maybeShuffleTrades puts large baskets first, because all their receipts are seldom at the seller together.
func (s *orderSearch) maybeShuffleTrades(trades []*Trade) []*Trade {
	if s.random != nil {
		s.random.Shuffle(len(trades), func(first, second int) { trades[first], trades[second] = trades[second], trades[first] })
		slices.SortStableFunc(trades, func(a, b *Trade) int { return cmp.Compare(len(b.inputs), len(a.inputs)) })
	}
	return trades
}

func (s *orderSearch) setLinked(trade *Trade, isLinked bool) {
	s.isLinked[trade] = isLinked
	s.stateHash ^= rand.NewPCG(uint64(trade.Line), 1).Uint64()
	for _, use := range trade.inputs {
		switch {
		case use.chain.holder == 0:
		case isLinked:
			use.chain.holder = use.buyer
		default:
			use.chain.holder = use.seller
		}
	}
}

func (s *orderSearch) listUnlinkedUses(c *chain) []*input {
	s.stepCount += len(c.uses)
	return slices.DeleteFunc(slices.Clone(c.uses), func(use *input) bool { return s.isLinked[use.trade] })
}

// hasUnreachableSale reports whether the receipt of use can no longer reach one of its remaining sellers.
func (s *orderSearch) hasUnreachableSale(use input) bool {
	if use.chain.holder == 0 {
		return false
	}
	sales := groupBySeller(s.listUnlinkedUses(use.chain))
	for queue := []ownerIndex{use.chain.holder}; len(queue) > 0; queue = queue[1:] {
		for _, sale := range sales[queue[0]] {
			queue = append(queue, sale.buyer)
		}
		delete(sales, queue[0])
	}
	return len(sales) > 0
}

// listCandidates returns the trades that can run now and that target waits for or competes with, directly or not.
// All others commute with them, so if an order exists, one starts with a candidate.
func (s *orderSearch) listCandidates(target *Trade) (candidates []*Trade) {
	isVisited := map[*Trade]bool{}
	for queue := []*Trade{target}; len(queue) > 0 && s.stepCount <= s.stepLimit; queue = queue[1:] {
		if trade := queue[0]; !isVisited[trade] {
			related, canRun := s.listRelatedTrades(trade)
			queue, isVisited[trade] = append(queue, related...), true
			if canRun && len(candidates) == 0 && trade != target {
				return s.listCandidates(trade) // Its candidates are a subset.
			}
			if canRun {
				candidates = append(candidates, trade)
			}
		}
	}
	return candidates
}

// listRelatedTrades returns the competitors of a trade that can run. For any other, it returns trades of which one must precede it.
func (s *orderSearch) listRelatedTrades(trade *Trade) (related []*Trade, canRun bool) {
	for _, use := range trade.inputs {
		if use.producer != nil && !s.isLinked[use.producer] {
			return []*Trade{use.producer}, false
		}
		firstIndex, holder := len(related), use.chain.holder
		for _, other := range s.listUnlinkedUses(use.chain) {
			if other.trade.Line < trade.Line && (use.isImplicit() || other.isImplicit()) {
				return []*Trade{other.trade}, false
			}
			if holder != 0 && other.seller == holder {
				related = append(related, other.trade)
			}
		}
		if holder != 0 && holder != use.seller {
			return related[firstIndex:], false
		}
	}
	return related, true
}
