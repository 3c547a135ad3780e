package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// A retirement of the destination undoes a sale that no other ledger knows. So the client reports
// Saved only once the sale's issuers have committed the destination's messages up to the settling block.

const (
	// The interval between two queries to one replica grows with the number of polled ledgers, and with the age of their newest sale.
	minChannelPollInterval, maxChannelPollInterval = 20 * time.Millisecond, 500 * time.Millisecond
	channelPollIntervalPerLedger                   = 2 * time.Millisecond
	channelPollsPerAge                             = 8
	checksPerChannelPoll                           = 4
)

// listSaleLedgers returns the issuers and sources of a settlement, or none if all its inputs and outputs have one owner.
func listSaleLedgers(event *message.Event) (issuers, sources label.Set) {
	if event.Kind != message.EventSettled || len(event.Receipts) == 0 {
		return issuers, sources
	}
	owner, isSale := &event.Receipts[0].State.Owner, false
	for index := range event.Inputs {
		isSale = isSale || event.Inputs[index].OwnerPrefix != [12]byte(owner[:])
		sources.Add(event.Inputs[index].Source)
	}
	for index := range event.Receipts {
		state := &event.Receipts[index].State
		isSale, issuers = isSale || state.Owner != *owner, issuers.Union(state.Backing.Issuers())
	}
	if !isSale {
		return label.Set{}, label.Set{}
	}
	return issuers, sources
}

// channelReport is one replica's latest answer to api.QueryChannels.
type channelReport struct {
	result api.ChannelsResult
	// rejectedAt is when the replica last rejected the query, as a release without it does.
	rejectedAt time.Duration
	queriedAt  time.Duration
	// cancelQuery is nil unless a query is in flight.
	cancelQuery context.CancelFunc
}

type channelReports [label.MaxLedgers][proof.ReplicaCount]channelReport

func getPeerValue(values []uint64, peer label.LedgerID) uint64 {
	if int(peer) < len(values) {
		return values[peer]
	}
	return 0
}

// hasHonestMatch reports whether isMatch accepts the indexes of f+1 replicas.
func hasHonestMatch(isMatch func(replicaIndex int) bool) bool {
	matchCount := 0
	for index := range proof.ReplicaCount {
		if isMatch(index) {
			matchCount++
		}
	}
	return matchCount > proof.MaxFaultyReplicas
}

// undeliveredSale is a certified sale that result.awaitedIssuers may lack.
type undeliveredSale struct {
	result    outcomeResult
	startedAt time.Duration
	// sentCounts holds each destination replica's first answer that covers the settling block, if hasSentCounts.
	sentCounts    [proof.ReplicaCount][]uint64
	hasSentCounts [proof.ReplicaCount]bool
	// acceptsSources means that result.awaitedSources can replace the issuers.
	acceptsSources bool
}

// removeInformedIssuers removes the issuers that no longer need a wait from s.result.awaitedIssuers.
func (s *undeliveredSale) removeInformedIssuers(reports *channelReports) {
	result, header := &s.result, &s.result.outcome.certified.Header
	destination := &reports[header.Ledger]
	for index := range destination {
		if report := &destination[index].result; !s.hasSentCounts[index] && report.Height >= header.Height {
			s.sentCounts[index], s.hasSentCounts[index] = report.SentCounts, true
		}
	}
	// A fast order must not wait for an issuer that is down. A retirement relays the sources' records to it.
	s.acceptsSources = !result.operation.isConfirmedMode && !result.awaitedSources.Contains(header.Ledger) &&
		hasHonestMatch(func(index int) bool { return s.hasSentCounts[index] && !destination[index].result.RequireConfirmed })
	isEarlierRelease := hasHonestMatch(func(index int) bool { return destination[index].rejectedAt > s.startedAt })
	if isEarlierRelease || s.acceptsSources && s.selectUninformed(reports, result.awaitedSources).IsEmpty() {
		result.awaitedIssuers = label.Set{}
	}
	result.awaitedIssuers = s.selectUninformed(reports, result.awaitedIssuers)
}

// selectUninformed returns those of receivers that may lack the destination's messages up to the settling block.
func (s *undeliveredSale) selectUninformed(reports *channelReports, receivers label.Set) (uninformed label.Set) {
	header := &s.result.outcome.certified.Header
	for receiver := range receivers.All() {
		isDelivered := func(senderIndex int) bool {
			return getPeerValue(reports[header.Ledger][senderIndex].result.AcknowledgedHeights, receiver) >= header.Height ||
				s.hasSentCounts[senderIndex] && hasHonestMatch(func(index int) bool {
					return getPeerValue(reports[receiver][index].result.AppliedCounts, header.Ledger) >= getPeerValue(s.sentCounts[senderIndex], receiver)
				})
		}
		if !hasHonestMatch(isDelivered) {
			uninformed.Add(receiver)
		}
	}
	return uninformed
}

func (s *undeliveredSale) listPolledLedgers() label.Set {
	polled := s.result.awaitedIssuers.Union(label.NewSet(s.result.outcome.certified.Header.Ledger))
	if s.acceptsSources {
		return polled.Union(s.result.awaitedSources)
	}
	return polled
}

// shouldFailFast reports whether a call under WithFailFast waits for one of downLedgers, which no other ledger can replace.
func (s *undeliveredSale) shouldFailFast(downLedgers label.Set) bool {
	result := &s.result
	if downLedgers.IsEmpty() || result.operation.Context.Value(failFastKey{}) == nil || time.Since(clockOrigin)-s.startedAt < failFastDelay {
		return false
	}
	answerCount := 0
	for _, hasAnswered := range s.hasSentCounts {
		if hasAnswered {
			answerCount++
		}
	}
	if answerCount < proof.QuorumSize { // Only a quorum's answers decide acceptsSources.
		return downLedgers.Contains(result.outcome.certified.Header.Ledger)
	}
	return result.awaitedIssuers.Intersects(downLedgers) && (!s.acceptsSources || result.awaitedSources.Intersects(downLedgers))
}

// maybeEndWait reports whether s.result is final. It replaces the outcome by Pending if the wait has failed.
func (s *undeliveredSale) maybeEndWait(c *Client, reports *channelReports, downLedgers label.Set) bool {
	s.removeInformedIssuers(reports)
	result, destination := &s.result, s.result.outcome.certified.Header.Ledger
	result.awaitedIssuers = result.awaitedIssuers.Subtract(c.keyring.RetiredLedgers()).Subtract(c.faults.getProvenFaults())
	if result.awaitedIssuers.IsEmpty() {
		for index := range result.outcome.Receipts {
			c.faults.addTaint(&result.outcome.Receipts[index])
		}
		return true
	}
	result.err = c.checkNotRetired(label.NewSet(destination))
	if c.ctx.Err() != nil {
		result.err = ErrClosed
	}
	if result.err == nil && result.operation.Context.Err() == nil && !s.shouldFailFast(downLedgers) {
		return false
	}
	result.outcome = Outcome{OrderID: result.outcome.OrderID, Reference: result.outcome.Reference, IsSearchUnverified: result.outcome.IsSearchUnverified}
	result.outcome.Cause = fmt.Errorf("%w: %s has settled the order, but its issuer %s has not recorded the settlement yet",
		ErrUnavailable, c.Manifest().DescribeLedger(destination), c.Manifest().DescribeLedger(result.awaitedIssuers.First()))
	return true
}

// saleQueue passes sales to monitorSales, which runs only while there are some.
type saleQueue struct {
	mutex     sync.Mutex
	added     []*undeliveredSale
	isRunning bool
	// reports and responses belong to the running monitorSales.
	reports   *channelReports
	responses chan queryResponse
}

// finishAfterDelivery completes the call of result once its issuers have the sale. The call counts toward MaxInFlight until then.
func (c *Client) finishAfterDelivery(result *outcomeResult) {
	if result.awaitedIssuers.IsEmpty() {
		result.operation.done(result.outcome, nil)
		return
	}
	c.inFlight.Add(1)
	queue := &c.sales
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.added = append(queue.added, &undeliveredSale{result: *result, startedAt: time.Since(clockOrigin)})
	if queue.reports == nil {
		queue.reports, queue.responses = new(channelReports), make(chan queryResponse, label.MaxLedgers*proof.ReplicaCount)
	}
	if !queue.isRunning {
		queue.isRunning = true
		go c.monitorSales()
	}
}

// takeSales appends the added sales. The caller must end if the result is empty.
func (q *saleQueue) takeSales(sales []*undeliveredSale) []*undeliveredSale {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	sales, q.added = append(sales, q.added...), nil
	q.isRunning = len(sales) > 0
	return sales
}

func (c *Client) monitorSales() {
	queue := &c.sales
	var downLedgers label.Set
	for sales := queue.takeSales(nil); len(sales) > 0; sales = queue.takeSales(sales) {
		for len(queue.responses) > 0 {
			c.recordChannelReport(<-queue.responses)
		}
		var polled label.Set
		var newestStart [label.MaxLedgers]time.Duration
		sales = slices.DeleteFunc(sales, func(sale *undeliveredSale) bool {
			result := &sale.result
			if sale.maybeEndWait(c, queue.reports, downLedgers) {
				c.inFlight.Add(-1)
				result.operation.done(result.outcome, result.err)
				return true
			}
			for ledger := range sale.listPolledLedgers().All() {
				polled.Add(ledger)
				newestStart[ledger] = sale.startedAt
			}
			return false
		})
		interval, now := max(minChannelPollInterval, time.Duration(polled.Len())*channelPollIntervalPerLedger), time.Since(clockOrigin)
		downLedgers = label.Set{}
		for ledger := range polled.Intersect(c.keyring.RemainingLedgers()).All() {
			if c.getSession(ledger).seemsDown() {
				downLedgers.Add(ledger)
			}
			c.pollChannels(ledger, now, min(max(interval, (now-newestStart[ledger])/channelPollsPerAge), maxChannelPollInterval))
		}
		time.Sleep(interval / checksPerChannelPoll)
	}
}

func (c *Client) pollChannels(ledger label.LedgerID, now, interval time.Duration) {
	s := c.getSession(ledger)
	for index, replica := range s.streams {
		report := &c.sales.reports[ledger][index]
		if report.cancelQuery == nil && now-report.queriedAt >= interval {
			ctx, cancel := context.WithTimeout(c.ctx, pageTimeout)
			report.queriedAt, report.cancelQuery = now, cancel
			s.startInternalQuery(ctx, replica, api.QueryChannels, nil, c.sales.responses)
		}
	}
}

func (c *Client) recordChannelReport(response queryResponse) {
	report := &c.sales.reports[response.replica.id.Ledger][response.replica.id.Index]
	report.cancelQuery()
	report.cancelQuery = nil
	if errors.Is(response.err, ErrInvalidRequest) {
		report.rejectedAt = report.queriedAt
	}
	var result api.ChannelsResult
	if response.err != nil || boundedjson.Unmarshal(response.body, &result) != nil || len(result.SentCounts) > label.MaxLedgers {
		return
	}
	report.result = result
	if !result.Retired.IsSubsetOf(c.keyring.RetiredLedgers()) {
		s := c.getSession(response.replica.id.Ledger)
		s.lock()
		defer s.unlock()
		s.needsRefresh = true
		s.maybeRefresh()
	}
}
