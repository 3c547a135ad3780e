package main

import (
	"slices"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// listCreatedOutputs returns the outputs that the events of recorded issue or settle, in order.
func (c *checker) listCreatedOutputs(broken rule, recorded *call) (created []*output) {
	for _, listed := range recorded.Events {
		for _, version := range listed.Created {
			origin := c.findOutput(&receipt.State{ID: version.ID, Version: version.Version})
			if c.require(origin != nil && origin.Version == version.Version && origin.Controller == listed.Ledger, broken, recorded,
				"no saved order produced %+v at ledger %d", version, listed.Ledger) {
				created = append(created, origin)
			}
		}
	}
	return created
}

// checkHistory requires each order that was saved before the call, once and after those that produced its inputs.
func (c *checker) checkHistory(recorded *call) {
	isListed := map[*output]bool{}
	for _, created := range c.listCreatedOutputs(ruleHistory, recorded) {
		c.require(!isListed[created], ruleHistory, recorded, "version %d of receipt %v is created twice", created.Version, created.ID)
		isListed[created] = true
		c.require(!recorded.isComplete() || !slices.ContainsFunc(created.parents, func(parent *output) bool { return !isListed[parent] }),
			ruleHistory, recorded, "version %d of receipt %v does not follow the creation of its inputs", created.Version, created.ID)
	}
	hasReachedLiar := false
	for _, o := range c.outputs[recorded.ReceiptID] {
		c.require(isListed[o] || !recorded.isComplete() || o.producer.End >= recorded.Start, c.selectEventRule(ruleHistory, recorded, o), recorded,
			"version %d of receipt %v is missing", o.Version, o.ID)
		c.computeAncestry(o)
		hasReachedLiar = hasReachedLiar || o.reached.Intersects(c.dishonest)
	}
	c.require(hasReachedLiar || !slices.ContainsFunc(recorded.Events, func(listed event) bool { return listed.Kind == message.EventDisputed }),
		ruleNoDispute, recorded, "receipt %v or an ancestor was disputed, and reached only honest ledgers", recorded.ReceiptID)
}

// checkFeeds requires that the pages of each reader of an owner's feed create each of its receipts once.
func (c *checker) checkFeeds(calls []call) {
	pages := map[int][]*call{}
	for index := range calls {
		page := &calls[index]
		if page.Kind == callFeed {
			pages[page.FeedIndex] = append(pages[page.FeedIndex], page)
		}
	}
	for _, feed := range pages {
		c.checkFeed(feed)
	}
}

func (c *checker) checkFeed(pages []*call) {
	eventCounts, last := map[*output]int{}, pages[len(pages)-1]
	for _, page := range pages {
		for _, created := range c.listCreatedOutputs(ruleFeed, page) {
			eventCounts[created]++
		}
	}
	c.require(last.isComplete() || last.IsPruned, ruleProgress, last, "the feed did not reach its end: %s", last.Error)
	for _, outputs := range c.outputs {
		for _, o := range outputs {
			if o.Owner == last.Owner {
				c.require(eventCounts[o] == 1 || eventCounts[o] == 0 && !last.isComplete(), c.selectEventRule(ruleFeed, pages[0], o), last,
					"version %d of receipt %v has %d events, expected 1", o.Version, o.ID, eventCounts[o])
			}
		}
	}
}
