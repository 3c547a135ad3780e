package tradefile

import (
	"cmp"
	"slices"
)

// planSales sets the first holder and the predecessors of the uses, if all state their sellers. It marks the
// uses that are impossible. Only each seller's last sale must wait, for its other sales: any order that keeps this rule
// completes the trail, which leaves the trades of several receipts free to agree.
func (c *chain) planSales() {
	if slices.ContainsFunc(c.uses, func(use *input) bool { return use.seller == 0 }) {
		return
	}
	c.holder = c.findFirstHolder()
	c.firstHolder = c.holder
	trail := c.findTrail()
	for _, use := range c.uses {
		use.predecessors, use.isOutsideTrail = trail[len(trail)-1:], true // This remains only for the uses outside trail.
	}
	var previous *input
	for _, use := range trail {
		use.predecessors, use.isOutsideTrail, use.previous, previous = nil, false, previous, use
	}
	for _, sales := range groupBySeller(trail) {
		sales[len(sales)-1].predecessors = sales[:len(sales)-1]
	}
}

func groupBySeller(uses []*input) map[ownerIndex][]*input {
	sales := map[ownerIndex][]*input{}
	for _, use := range uses {
		sales[use.seller] = append(sales[use.seller], use)
	}
	return sales
}

// findFirstHolder searches back from the first line's seller for an owner who sells more often than it buys,
// and prefers one who never buys. Without one, the receipt returns to where it starts, and file order decides.
func (c *chain) findFirstHolder() ownerIndex {
	sellersByBuyer, saleCounts := map[ownerIndex][]ownerIndex{}, map[ownerIndex]int{}
	for _, use := range c.uses {
		sellersByBuyer[use.buyer] = append(sellersByBuyer[use.buyer], use.seller)
		saleCounts[use.seller]++
	}
	var holder ownerIndex
	isVisited := map[ownerIndex]bool{}
	for queue := []ownerIndex{c.uses[0].seller}; len(queue) > 0; queue = queue[1:] {
		owner, sellers := queue[0], sellersByBuyer[queue[0]]
		switch {
		case isVisited[owner]:
			continue
		case len(sellers) == 0:
			return owner
		case holder == 0 && saleCounts[owner] > len(sellers):
			holder = owner
		}
		queue, isVisited[owner] = append(queue, sellers...), true
	}
	// A seller whose uses all name the output of another trade of this receipt cannot be the first.
	canBeFirst := map[ownerIndex]bool{}
	for _, use := range c.uses {
		if use.producer == nil || !use.producer.keepsIDs() {
			canBeFirst[use.seller] = true
		}
	}
	firstIndex := slices.IndexFunc(c.uses, func(use *input) bool { return canBeFirst[use.seller] })
	return cmp.Or(holder, c.uses[max(firstIndex, 0)].seller)
}

// findTrail orders the uses so that each seller is the previous buyer, by Hierholzer's algorithm
// with file order for ties. It omits the uses that do not fit, such as a second sale.
func (c *chain) findTrail() (trail []*input) {
	unused := groupBySeller(c.uses)
	var path []*input
	for owner := c.holder; len(path) > 0 || len(unused[owner]) > 0; {
		if sales := unused[owner]; len(sales) > 0 {
			unused[owner] = sales[1:]
			path, owner = append(path, sales[0]), sales[0].buyer
			continue
		}
		last := path[len(path)-1]
		path, owner = path[:len(path)-1], last.seller
		if len(trail) == 0 || trail[len(trail)-1].seller == last.buyer {
			trail = append(trail, last)
		}
	}
	slices.Reverse(trail)
	return trail
}
