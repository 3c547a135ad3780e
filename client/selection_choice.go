package client

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxLotSearchSteps bounds the search for whole lots with a given sum, which is NP-hard, to tens of milliseconds.
const maxLotSearchSteps = 1 << 21

// candidate is a receipt that a selection may take.
type candidate struct {
	state *receipt.State
	// quantity is what the order's earlier payments have left.
	quantity    uint64
	isDivisible bool
}

func addSaturating(a, b uint64) uint64 {
	sum, carry := bits.Add64(a, b, 0)
	if carry != 0 {
		return math.MaxUint64
	}
	return sum
}

func sumCandidates(candidates []*candidate) (sum uint64) {
	for _, current := range candidates {
		sum = addSaturating(sum, current.quantity)
	}
	return sum
}

// sortCandidates returns those with a quantity, largest first. Equal ones are in random order, so that two clients rarely select the same.
func sortCandidates(candidates []candidate) (divisible, lots []*candidate) {
	for _, index := range rand.Perm(len(candidates)) {
		switch current := &candidates[index]; {
		case current.quantity == 0:
		case current.isDivisible:
			divisible = append(divisible, current)
		default:
			lots = append(lots, current)
		}
	}
	for _, list := range [][]*candidate{divisible, lots} {
		slices.SortFunc(list, func(a, b *candidate) int { return cmp.Compare(b.quantity, a.quantity) })
	}
	return divisible, lots
}

// allocatePayments returns the items that make payments, which have the pool's source.
func (p *candidatePool) allocatePayments(payments []Payment, maxInputs, maxOutputs int) (items []receipt.Item, states []receipt.State, _ error) {
	type part struct {
		quantity uint64
		owner    receipt.PublicKey
	}
	candidates, parts := slices.Clone(p.candidates), map[*candidate][]part{}
	var inputs []*candidate
	changeCount := 0
	for _, payment := range payments {
		// The change of an earlier payment needs no further input.
		chosen, err := p.chooseCandidates(candidates, payment.Quantity, max(0, maxInputs-len(inputs)+changeCount))
		if err != nil {
			return nil, nil, err
		}
		for _, current := range chosen {
			if parts[current] == nil {
				inputs = append(inputs, current)
			}
			taken := min(current.quantity, payment.Quantity)
			parts[current] = append(parts[current], part{taken, payment.To})
			current.quantity, payment.Quantity = current.quantity-taken, payment.Quantity-taken
		}
		changeCount = len(slices.DeleteFunc(slices.Clone(inputs), func(input *candidate) bool { return input.quantity == 0 }))
	}
	for _, input := range inputs {
		item := receipt.NewTransfer(input.state, parts[input][0].owner)
		if len(parts[input]) > 1 || input.quantity > 0 {
			var quantities []uint64
			for _, current := range parts[input] {
				quantities = append(quantities, current.quantity)
			}
			backings, _ := input.state.Backing.Divide(quantities) // They are positive, and within its total.
			item = newSplit(input.state, backings)
			for index, current := range parts[input] {
				item.Outputs[index].Owner = current.owner
			}
		}
		items, states, maxOutputs = append(items, item), append(states, *input.state), maxOutputs-item.OutputCount()
	}
	if maxOutputs < 0 || len(inputs) > maxInputs {
		return nil, nil, p.newError("with the change, the order would exceed %d inputs or outputs; use several orders, or merge receipts first", receipt.MaxOutputs)
	}
	return items, states, nil
}

// chooseCandidates returns at most maxCount candidates that cover quantity. Only the last may exceed it, and is then divisible.
// It takes lots that cannot be split only for what the divisible receipts do not cover, unless one lot has exactly quantity.
func (p *candidatePool) chooseCandidates(candidates []candidate, quantity uint64, maxCount int) ([]*candidate, error) {
	format := func(value uint64) string { return p.manifest.FormatQuantity(p.source.Kind, value) }
	divisible, lots := sortCandidates(candidates)
	all := slices.Concat(divisible, lots)
	if total := addSaturating(sumCandidates(all), p.droppedSum); total < quantity && p.filter == (api.QuantityFilter{}) {
		return nil, p.newError("the quantity is %s, but %s is available", format(quantity), format(total))
	}
	slices.SortStableFunc(all, func(a, b *candidate) int { return cmp.Compare(b.quantity, a.quantity) })
	newCountError := func() error {
		return p.newError("%s needs more than the %d receipts that fit the order, of which the largest have %s; use several orders, or merge divisible receipts by kind first",
			format(quantity), maxCount, format(sumCandidates(all[:min(maxCount, len(all))])))
	}
	if sumCandidates(all[:min(maxCount, len(all))]) < quantity {
		return nil, newCountError()
	}
	if index := slices.IndexFunc(all, func(current *candidate) bool { return current.quantity == quantity }); index >= 0 {
		return all[index : index+1], nil
	}
	if chosen := coverWithDivisible(divisible, quantity); len(chosen) > 0 && len(chosen) <= maxCount {
		return chosen, nil
	}
	search := newLotSearch(lots, divisible, quantity, maxCount)
	if search.extendChoice(0, 0) {
		return append(search.chosen, coverWithDivisible(divisible, quantity-sumCandidates(search.chosen))...), nil
	}
	finding := "no set of them has"
	if search.stepCount > maxLotSearchSteps || p.hasSampledLots {
		finding = "a bounded search found no set of them with"
	}
	if search.bestSum == 0 {
		return nil, p.newError("the receipts cannot be split, and %s exactly %s; the smallest has %s", finding, format(quantity), format(all[len(all)-1].quantity))
	}
	return nil, p.newError("the receipts cannot be split, and %s exactly %s; the nearest lower quantity found is %s", finding, format(quantity), format(search.bestSum))
}

// coverWithDivisible returns the fewest of sorted that cover quantity, of which the last is as small as possible, or nil.
func coverWithDivisible(sorted []*candidate, quantity uint64) []*candidate {
	for index := 0; index < len(sorted) && quantity > 0; index++ {
		if sorted[index].quantity < quantity {
			quantity -= sorted[index].quantity
			continue
		}
		last := index
		for last+1 < len(sorted) && sorted[last+1].quantity >= quantity {
			last++
		}
		return append(slices.Clone(sorted[:index]), sorted[last])
	}
	return nil
}

// lotSearch is a depth-first search for lots whose sum leaves a remainder that the divisible receipts cover.
type lotSearch struct {
	lots, chosen []*candidate
	// lotSums[i] and divisibleSums[i] are the sums of the i largest. They saturate.
	lotSums, divisibleSums []uint64
	// nextSizes[i] is the index of the first lot that is smaller than lots[i].
	nextSizes           []int
	target, bestSum     uint64
	maxCount, stepCount int
}

func listPrefixSums(candidates []*candidate) []uint64 {
	sums := make([]uint64, len(candidates)+1)
	for index, current := range candidates {
		sums[index+1] = addSaturating(sums[index], current.quantity)
	}
	return sums
}

func newLotSearch(lots, divisible []*candidate, target uint64, maxCount int) *lotSearch {
	s := &lotSearch{lots: lots, lotSums: listPrefixSums(lots), divisibleSums: listPrefixSums(divisible), nextSizes: make([]int, len(lots)), target: target, maxCount: maxCount}
	for index := range slices.Backward(lots) {
		s.nextSizes[index] = index + 1
		if index+1 < len(lots) && lots[index+1].quantity == lots[index].quantity {
			s.nextSizes[index] = s.nextSizes[index+1]
		}
	}
	return s
}

// extendChoice reports whether s.chosen, which has sum, can be completed with lots from index first on.
func (s *lotSearch) extendChoice(first int, sum uint64) bool {
	freeCount, remainder := s.maxCount-len(s.chosen), s.target-sum
	divisibleSum := s.divisibleSums[min(freeCount, len(s.divisibleSums)-1)]
	if divisibleSum >= remainder {
		return true
	}
	s.bestSum = max(s.bestSum, sum+divisibleSum)
	offset, _ := slices.BinarySearchFunc(s.lots[first:], remainder, func(lot *candidate, limit uint64) int { return cmp.Compare(limit, lot.quantity) })
	// At most fittingCount more lots fit, because none is smaller than the last.
	fittingCount := 0
	if len(s.lots) > 0 {
		fittingCount = int(min(uint64(freeCount), remainder/s.lots[len(s.lots)-1].quantity))
	}
	for index := first + offset; index < len(s.lots) && fittingCount > 0 && s.stepCount <= maxLotSearchSteps; index = s.nextSizes[index] {
		s.stepCount++
		end := min(index+fittingCount, len(s.lots))
		if upperBound := addSaturating(s.lotSums[end]-s.lotSums[index], divisibleSum); s.lotSums[end] != math.MaxUint64 && upperBound <= s.bestSum-sum {
			break
		}
		s.chosen = append(s.chosen, s.lots[index])
		if s.extendChoice(index+1, sum+s.lots[index].quantity) {
			return true
		}
		s.chosen = s.chosen[:len(s.chosen)-1]
	}
	return false
}

// mergeSmallest returns one merge of the smallest divisible candidates.
func (p *candidatePool) mergeSmallest() ([]receipt.Item, []receipt.State, error) {
	p.candidates = slices.DeleteFunc(p.candidates, func(current candidate) bool { return !current.isDivisible })
	divisible, _ := sortCandidates(p.candidates)
	var groups [label.MaxLedgers][]receipt.State
	isRegistered := p.manifest.GetKind(p.source.Kind) != nil
	for _, current := range slices.Backward(divisible) {
		group := &groups[0]
		if isRegistered {
			group = &groups[current.state.Backing[0].Issuer]
		}
		if len(*group) < receipt.MaxInputs {
			*group = append(*group, *current.state)
		}
	}
	states := slices.MaxFunc(groups[:], func(a, b []receipt.State) int { return cmp.Compare(len(a), len(b)) })
	if len(states) < 2 || len(states) < receipt.MaxInputs && !p.isComplete {
		return nil, nil, p.newError("the number of receipts that can be merged is %d, expected at least 2", len(states))
	}
	return []receipt.Item{receipt.NewMerge(states, p.source.Owner.PublicKey)}, states, nil
}
