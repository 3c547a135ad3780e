package tradefile

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/tevora-clearing/tessera/receipt"
)

// ownerIndex numbers the owners of a file from 1. Zero means that none is stated.
type ownerIndex int

// noOwner is the buyer of a receipt that a trade consumes.
const noOwner ownerIndex = -1

// input is one receipt of one trade.
type input struct {
	trade *Trade
	chain *chain
	// producer is set if the file names the receipt as an output of that trade.
	producer      *Trade
	outputIndex   int
	seller, buyer ownerIndex
	// predecessors are uses of the same receipt that could not run after this one.
	predecessors []*input
	// previous precedes this use in the receipt's trail.
	previous *input
	// isOutsideTrail marks a sale that is impossible even if its receipt is considered alone.
	isOutsideTrail bool
}

// isImplicit reports whether only the file order says when use runs.
func (use *input) isImplicit() bool { return use.seller == 0 && use.producer == nil }

// chainKey identifies a receipt by its ID, or by the trade that creates it.
type chainKey struct {
	id          receipt.ID
	creator     *Trade
	outputIndex int
}

// inputResolver gives all names of one receipt the same chain, and all names of one owner the same index.
type inputResolver struct {
	parseOwner   func(string) (receipt.PublicKey, error)
	tradesByID   map[string]*Trade
	chains       map[chainKey]*chain
	ownersByName map[string]ownerIndex
	ownersByKey  map[receipt.PublicKey]ownerIndex
}

func newInputResolver(trades []*Trade, parseOwner func(string) (receipt.PublicKey, error)) (*inputResolver, error) {
	r := &inputResolver{parseOwner, make(map[string]*Trade, len(trades)), map[chainKey]*chain{}, map[string]ownerIndex{"": 0}, map[receipt.PublicKey]ownerIndex{}}
	for _, trade := range trades {
		id, _ := trimLeadingZeros(trade.ID)
		first := r.tradesByID[id]
		if first != nil {
			return nil, fmt.Errorf("line %d: id %q is also in line %d, as %q", trade.Line, trade.ID, first.Line, first.ID)
		}
		r.tradesByID[id] = trade
	}
	for _, trade := range trades {
		err := r.parseInputs(trade)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", trade.Line, err)
		}
	}
	return r, nil
}

func (r *inputResolver) assignChains(trades []*Trade) error {
	for _, trade := range trades {
		for index := range trade.inputs {
			err := r.assignChain(&trade.inputs[index])
			if err != nil {
				return fmt.Errorf("line %d: %w", trade.Line, err)
			}
		}
	}
	return nil
}

func (r *inputResolver) parseInputs(trade *Trade) error {
	receipts, sellers := trade.describeInputs()
	trade.inputs = make([]input, len(receipts))
	for index, text := range receipts {
		current := &trade.inputs[index]
		if len(sellers) > 0 {
			current.seller = r.findOwner(sellers[index%len(sellers)])
		}
		current.trade, current.buyer = trade, current.seller
		if !trade.keepsIDs() {
			current.buyer = noOwner
		}
		if buyer := trade.getBuyer(); buyer != "" {
			current.buyer = r.findOwner(buyer)
		}
		err := r.parseReceipt(current, text)
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *inputResolver) parseReceipt(current *input, text string) error {
	separatorIndex := strings.LastIndexByte(text, '#')
	if separatorIndex < 0 {
		id, err := receipt.ParseID(text)
		current.chain = r.findChain(chainKey{id: id})
		return err
	}
	number, err := strconv.Atoi(text[separatorIndex+1:])
	producerID, _ := trimLeadingZeros(text[:separatorIndex])
	current.producer, current.outputIndex = r.tradesByID[producerID], number-1
	if err != nil || number < 1 || current.producer == nil {
		return fmt.Errorf("receipt is %.64q, expected the id of a trade in this file, '#' and an output number from 1", text)
	}
	return nil
}

// assignChain follows start back through the trades that keep its receipt's ID.
func (r *inputResolver) assignChain(start *input) error {
	var aliases []*input
	current := start
	for current.chain == nil {
		switch producer := current.producer; {
		case !producer.keepsIDs():
			current.chain = r.findChain(chainKey{creator: producer, outputIndex: current.outputIndex})
		case current.outputIndex >= len(producer.inputs):
			return fmt.Errorf("output number is %d, but trade %q has %d outputs", current.outputIndex+1, producer.ID, len(producer.inputs))
		case len(aliases) > len(r.tradesByID):
			return errCycle
		default:
			aliases = append(aliases, current)
			current = &producer.inputs[current.outputIndex]
		}
	}
	for _, alias := range aliases {
		alias.chain = current.chain
	}
	start.chain.uses = append(start.chain.uses, start)
	return nil
}

func (r *inputResolver) findChain(key chainKey) *chain {
	if r.chains[key] == nil {
		r.chains[key] = &chain{}
	}
	return r.chains[key]
}

// findOwner gives an invalid name an index of its own. Only the trades that use it fail.
func (r *inputResolver) findOwner(name string) ownerIndex {
	index, isKnown := r.ownersByName[name]
	if isKnown {
		return index
	}
	index = ownerIndex(len(r.ownersByName))
	key, err := r.parseOwner(name)
	switch {
	case err != nil:
	case r.ownersByKey[key] != 0:
		index = r.ownersByKey[key]
	default:
		r.ownersByKey[key] = index
	}
	r.ownersByName[name] = index
	return index
}
