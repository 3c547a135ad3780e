package tradefile

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

var errCycle = errors.New("the trade depends on a cycle of trades that use each other's outputs")

// chain is the sequence of the trades of one receipt.
type chain struct {
	// uses are in file order.
	uses []*input
	// holder owns the receipt after last. It is zero unless all uses state their sellers.
	holder, firstHolder ownerIndex
	last                *Trade
	// maxLine is the highest line of the trades so far. maxImplicitLine counts only those
	// that state neither a seller nor a producer, and so rely on file order.
	maxLine, maxImplicitLine int
}

// condition is either that producer is linked, or that seller is the holder of chain.
type condition struct {
	producer *Trade
	chain    *chain
	seller   ownerIndex
}

// relaxation is what a trade no longer waits for, because no other trade could be linked.
type relaxation int

const (
	relaxNothing relaxation = iota
	// relaxTrail and relaxPredecessors are for trades of several receipts whose trails disagree.
	relaxTrail
	relaxPredecessors
	// relaxSellers is for a trade whose seller never gets the receipt in this file. It runs
	// after the receipt's other trades, where its preconditions decide.
	relaxSellers
)

type linker struct {
	isLinked    map[*Trade]bool
	relaxations map[*Trade]relaxation
	waiting     map[condition][]*Trade
	// fulfilled is a stack of the conditions that may have waiting trades.
	fulfilled []condition
}

// LinkTrades sets the dependencies of trades. The trades of one receipt keep their file order, except
// that each follows the trade whose output it names, and the one in which its seller buys the receipt.
// findOutputs returns the receipts that an earlier order of a trade creates, or none. It is called concurrently.
func LinkTrades(trades []*Trade, parseOwner func(string) (receipt.PublicKey, error), findOutputs func(*Trade) ([]receipt.ID, error)) error {
	resolver, err := newInputResolver(trades, parseOwner)
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrInvalidFile, err)
	}
	if err := resolver.joinOutputChains(trades, findOutputs); err != nil {
		return err
	}
	err = resolver.assignChains(trades)
	if err == nil {
		err = newLinker(resolver.chains).linkAll(trades)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrInvalidFile, err)
	}
	resolver.linkSelections(trades)
	return nil
}

func newLinker(chains map[chainKey]*chain) *linker {
	l := &linker{isLinked: map[*Trade]bool{}, relaxations: map[*Trade]relaxation{}, waiting: map[condition][]*Trade{}}
	isPlanned := map[*chain]bool{}
	for _, current := range chains {
		if len(current.uses) > 1 && !isPlanned[current] { // A chain can have two keys.
			current.planSales()
			isPlanned[current] = true
		}
	}
	return l
}

func (l *linker) linkAll(trades []*Trade) error {
	for pass := relaxNothing; pass <= relaxSellers; pass++ {
		if pass == relaxSellers && len(l.isLinked) < len(trades) {
			if err := l.relinkGroups(trades); err != nil {
				return err
			}
		}
		for _, trade := range trades {
			if pass != relaxNothing && !l.isLinked[trade] {
				l.relaxations[trade] = pass
			}
			err := errors.Join(l.maybeLinkTrade(trade), l.linkWaitingTrades())
			if err != nil {
				return err
			}
		}
	}
	if index := slices.IndexFunc(trades, func(trade *Trade) bool { return !l.isLinked[trade] }); index >= 0 {
		return newOrderError(trades[index])
	}
	return nil
}

func newOrderError(trade *Trade) error {
	return fmt.Errorf("line %d: %w, or no order was found in which each seller holds its receipts; list the trades in their order", trade.Line, errCycle)
}

// findCondition returns the first unfulfilled condition of use, or else a fulfilled one.
func (l *linker) findCondition(use *input) condition {
	required, relaxed := condition{producer: use.producer}, l.relaxations[use.trade]
	if !l.isFulfilled(required) || relaxed == relaxSellers {
		return required
	}
	if relaxed == relaxNothing && use.previous != nil && !l.isLinked[use.previous.trade] {
		return condition{producer: use.previous.trade}
	}
	for ; relaxed < relaxPredecessors && len(use.predecessors) > 0; use.predecessors = use.predecessors[1:] {
		if earlier := use.predecessors[0].trade; earlier != use.trade && !l.isLinked[earlier] {
			return condition{producer: earlier}
		}
	}
	return condition{chain: use.chain, seller: use.seller}
}

func (l *linker) isFulfilled(required condition) bool {
	if required.chain != nil {
		return required.chain.holder == 0 || required.chain.holder == required.seller
	}
	return required.producer == nil || l.isLinked[required.producer]
}

func (l *linker) linkWaitingTrades() (err error) {
	for err == nil && len(l.fulfilled) > 0 {
		top := l.fulfilled[len(l.fulfilled)-1]
		waiting := l.waiting[top]
		if len(waiting) == 0 || !l.isFulfilled(top) {
			l.fulfilled = l.fulfilled[:len(l.fulfilled)-1]
			continue
		}
		l.waiting[top] = waiting[1:]
		err = l.maybeLinkTrade(waiting[0])
	}
	return err
}

// maybeLinkTrade appends trade to its chains, or makes it wait for its first unfulfilled condition.
func (l *linker) maybeLinkTrade(trade *Trade) error {
	if l.isLinked[trade] {
		return nil
	}
	for index := range trade.inputs {
		required := l.findCondition(&trade.inputs[index])
		if !l.isFulfilled(required) {
			l.waiting[required] = append(l.waiting[required], trade)
			return nil
		}
	}
	return l.linkTrade(trade)
}

func (l *linker) linkTrade(trade *Trade) error {
	l.isLinked[trade] = true
	for _, use := range trade.inputs {
		err := use.chain.appendTrade(trade, use)
		if err != nil {
			return err
		}
		l.fulfilled = append(l.fulfilled, condition{chain: use.chain, seller: use.buyer})
	}
	l.fulfilled = append(l.fulfilled, condition{producer: trade})
	return nil
}

func (c *chain) appendTrade(trade *Trade, use input) error {
	laterLine := c.maxImplicitLine
	if use.isImplicit() {
		laterLine, c.maxImplicitLine = c.maxLine, trade.Line
	}
	if laterLine > trade.Line {
		return fmt.Errorf("line %d would run after line %d, which has the same receipt; reorder them, or give both from_owner", trade.Line, laterLine)
	}
	for _, dependency := range slices.Compact([]*Trade{use.producer, c.last}) {
		if dependency != nil && dependency != trade {
			dependency.Dependents = append(dependency.Dependents, trade)
			trade.DependencyCount++
		}
	}
	c.last, c.maxLine = trade, max(c.maxLine, trade.Line)
	if c.holder != 0 {
		c.holder = use.buyer
	}
	return nil
}
