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
	holder ownerIndex
	last   *Trade
	// maxLine is the highest line of the trades so far. maxImplicitLine counts only those
	// that state neither a seller nor a producer, and so rely on file order.
	maxLine, maxImplicitLine int
}

// findFirstHolder follows the sales back from the first line's seller. If the file's order is
// consistent, each other owner has bought at least as often as sold, so the result is that seller.
func (c *chain) findFirstHolder() ownerIndex {
	if len(c.uses) == 1 || slices.ContainsFunc(c.uses, func(use *input) bool { return use.seller == 0 }) {
		return 0
	}
	sellersByBuyer := map[ownerIndex][]ownerIndex{}
	for _, use := range c.uses {
		sellersByBuyer[use.buyer] = append(sellersByBuyer[use.buyer], use.seller)
	}
	holder := c.uses[0].seller
	for len(sellersByBuyer[holder]) > 0 {
		sellers := sellersByBuyer[holder]
		sellersByBuyer[holder] = sellers[1:]
		holder = sellers[0]
	}
	return holder
}

// condition is either that producer is linked, or that seller is the holder of chain.
type condition struct {
	producer *Trade
	chain    *chain
	seller   ownerIndex
}

type linker struct {
	isLinked map[*Trade]bool
	// ignoresSellers holds the trades whose sellers never get the receipt in this file. They run
	// after the receipt's other trades, where their preconditions decide.
	ignoresSellers map[*Trade]bool
	waiting        map[condition][]*Trade
	// fulfilled is a stack of the conditions that may have waiting trades.
	fulfilled []condition
}

// LinkTrades sets the dependencies of trades. The trades of one receipt keep their file order, except
// that each follows the trade whose output it names, and the one in which its seller buys the receipt.
func LinkTrades(trades []*Trade, parseOwner func(string) (receipt.PublicKey, error)) error {
	chains, err := resolveInputs(trades, parseOwner)
	for _, current := range chains {
		current.holder = current.findFirstHolder()
		current.uses = nil
	}
	if err == nil {
		l := linker{isLinked: make(map[*Trade]bool, len(trades)), ignoresSellers: map[*Trade]bool{}, waiting: map[condition][]*Trade{}}
		err = l.linkAll(trades)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrInvalidFile, err)
	}
	return nil
}

func (l *linker) linkAll(trades []*Trade) error {
	for _, isSecondPass := range []bool{false, true} {
		for _, trade := range trades {
			if isSecondPass && !l.isLinked[trade] {
				l.ignoresSellers[trade] = true
			}
			err := errors.Join(l.maybeLinkTrade(trade), l.linkWaitingTrades())
			if err != nil {
				return err
			}
		}
	}
	index := slices.IndexFunc(trades, func(trade *Trade) bool { return !l.isLinked[trade] })
	if index >= 0 {
		return fmt.Errorf("line %d: %w", trades[index].Line, errCycle)
	}
	return nil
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
	for _, use := range trade.inputs {
		required := condition{producer: use.producer}
		if l.isFulfilled(required) && !l.ignoresSellers[trade] {
			required = condition{chain: use.chain, seller: use.seller}
		}
		if !l.isFulfilled(required) {
			l.waiting[required] = append(l.waiting[required], trade)
			return nil
		}
	}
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
	if use.seller == 0 && use.producer == nil {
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
