package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// A retirement of the destination undoes a sale that no other ledger knows. So the client reports
// Saved only once the sale's issuers have the settlement. The channel positions, whose polls all sales
// share, tell when to ask them, and replace the answer of a ledger that is down.

const (
	// The interval between two queries to one replica grows with the number of polled ledgers, and with the age of their newest sale.
	minChannelPollInterval, maxChannelPollInterval = 20 * time.Millisecond, 500 * time.Millisecond
	channelPollIntervalPerLedger                   = 2 * time.Millisecond
	channelPollsPerAge                             = 8
	checksPerChannelPoll                           = 4
)

// hasSeveralOwners reports whether the inputs and outputs of order have more than one owner.
func hasSeveralOwners(order *receipt.Order) bool {
	for index := range order.Items {
		item := &order.Items[index]
		if len(item.Inputs) == 0 {
			return false // No ledger accepts the order.
		}
		owner := order.Items[0].Inputs[0].Owner
		if item.Type != receipt.Split && item.Owner != owner ||
			slices.ContainsFunc(item.Inputs, func(input receipt.Input) bool { return input.Owner != owner }) ||
			slices.ContainsFunc(item.Outputs, func(output receipt.Output) bool { return output.Owner != owner }) {
			return true
		}
	}
	return false
}

func listIssuers(views []message.ReceiptView) (issuers label.Set) {
	for index := range views {
		issuers = issuers.Union(views[index].State.Backing.Issuers())
	}
	return issuers
}

// saleRoute describes where the inputs of a sale came from.
type saleRoute struct {
	sources label.Set
	// earlierLedgers passed an unconfirmed input to its source, and are not its only issuer. Only they may have some of its statements.
	earlierLedgers       label.Set
	hasUnconfirmedOutput bool
}

func newSaleRoute(event *message.Event) (route saleRoute) {
	for index := range event.Inputs {
		route.sources.Add(event.Inputs[index].Source)
	}
	for index := range event.Receipts {
		output := &event.Receipts[index]
		if output.Confirmed {
			continue
		}
		route.hasUnconfirmedOutput = true
		issuers := output.State.Backing.Issuers()
		exemptIssuers := issuers
		for _, entry := range output.Label.Entries {
			// An issuer with an incoming edge has held the receipt since its endorsement, so the other issuers need its statements.
			// If the only other issuer is the source, the destination's statements have reached it with the receipt.
			isBetweenIssuers := entry.Ledger == output.State.Controller && route.sources.Len() == 1 && issuers.Subtract(route.sources) == label.NewSet(entry.Ledger)
			if issuers.Len() > 1 && !entry.From.IsEmpty() && !isBetweenIssuers {
				exemptIssuers.Remove(entry.Ledger)
			}
		}
		for _, entry := range output.Label.Entries {
			senders := entry.From.Subtract(exemptIssuers)
			if entry.Ledger == output.State.Controller && !route.sources.Contains(entry.Ledger) {
				senders = senders.Subtract(route.sources) // The sale itself has added these edges.
			}
			route.earlierLedgers = route.earlierLedgers.Union(senders)
		}
	}
	return route
}

// mayHaveLostStatements reports whether a retirement can have voided the sale although its issuers have acknowledged its Settle.
func (r *saleRoute) mayHaveLostStatements(c *Client) bool {
	return r.earlierLedgers.Intersects(c.keyring.RetiredLedgers())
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

// selectReplicas returns the replicas whose indexes isMatch accepts.
func selectReplicas(isMatch func(replicaIndex uint8) bool) (selected tracking.ReplicaSet) {
	for index := range uint8(proof.ReplicaCount) {
		if isMatch(index) {
			selected.Add(index)
		}
	}
	return selected
}

// undeliveredSale is a certified sale that result.awaitedIssuers may lack.
type undeliveredSale struct {
	result    outcomeResult
	startedAt time.Duration
	// reporting holds the destination's replicas whose answer covers the settling block.
	reporting tracking.ReplicaSet
	// acceptsSources means that the sources can replace the issuers.
	acceptsSources bool
	// mayHaveUnconfirmedInput means that a source has failed to show that the route's earlier ledgers are irrelevant.
	mayHaveUnconfirmedInput atomic.Bool

	// The checks that have been started run until cancelChecks is called.
	checkedIssuers    label.Set
	issuerChecks      []*issuerCheck
	isCheckingSources bool
	checkContext      context.Context
	cancelChecks      context.CancelFunc
	// informedIssuers and informedSources are the results of the checks.
	informedIssuers, informedSources label.Set
	informedMutex                    sync.Mutex
	// awaitedSources may lack the sale.
	awaitedSources    label.Set
	hasCheckedProfile bool
}

// removeInformedLedgers updates s.result.awaitedIssuers and s.awaitedSources.
func (s *undeliveredSale) removeInformedLedgers(reports *channelReports, downLedgers label.Set) {
	result := &s.result
	s.informedMutex.Lock()
	result.awaitedIssuers, s.awaitedSources = result.awaitedIssuers.Subtract(s.informedIssuers), result.route.sources.Subtract(s.informedSources)
	s.informedMutex.Unlock()
	for source := range s.awaitedSources.Intersect(downLedgers).All() {
		if result.route.earlierLedgers.IsEmpty() && s.isDelivered(reports, source) {
			s.awaitedSources.Remove(source)
		}
	}
	if s.isCheckingSources && s.awaitedSources.IsEmpty() && !result.route.sources.IsEmpty() {
		result.awaitedIssuers = label.Set{}
	}
}

// startChecks asks each issuer that probably has the sale by now, and the sources if the issuers are late.
func (s *undeliveredSale) startChecks(c *Client, reports *channelReports, downLedgers label.Set) {
	result, header := &s.result, &s.result.outcome.certified.Header
	destination, route := &reports[header.Ledger], &s.result.route
	for index := range uint8(proof.ReplicaCount) {
		if destination[index].result.Height >= header.Height {
			s.reporting.Add(index)
		}
	}
	lacksPositions := s.runsEarlierRelease(reports, header.Ledger)
	for issuer := range result.awaitedIssuers.Subtract(s.checkedIssuers).All() {
		if isDelivered := s.isDelivered(reports, issuer); (isDelivered || lacksPositions) && c.checkLedger(issuer) == nil {
			s.checkedIssuers.Add(issuer)
			check := newIssuerCheck(c.getSession(issuer), result, isDelivered)
			s.issuerChecks = append(s.issuerChecks, check)
			go s.runCheck(&s.informedIssuers, issuer, check.waitForSettlement)
		}
	}
	for _, check := range s.issuerChecks {
		if s.runsEarlierRelease(reports, check.ledger) {
			check.isOld.Store(true)
		}
		if check.fallback == nil && (check.cannotAnswer.Load() || check.isOld.Load() || downLedgers.Contains(check.ledger)) {
			check.fallback = newFallbackCheck(check, &result.outcome, lacksPositions)
			go s.runCheck(&s.informedIssuers, check.ledger, check.fallback.waitForAgreement)
		}
	}
	// A fast order must not wait for an issuer that is down. A retirement relays the sources' records to it.
	s.acceptsSources = route.hasUnconfirmedOutput && !result.operation.isConfirmedMode && !route.sources.Contains(header.Ledger)
	if s.acceptsSources && !s.isCheckingSources && (result.awaitedIssuers.Intersects(downLedgers) || time.Since(clockOrigin)-s.startedAt > maxHoldDuration) {
		s.isCheckingSources = true
		inputs := result.outcome.Event().Inputs
		for source := range route.sources.All() {
			go s.runCheck(&s.informedSources, source, func(ctx context.Context) bool { return s.waitForSource(ctx, c, source, header.Ledger, inputs) })
		}
	}
}

// runCheck adds ledger to informed once waitForSuccess reports true.
func (s *undeliveredSale) runCheck(informed *label.Set, ledger label.LedgerID, waitForSuccess func(context.Context) bool) {
	if waitForSuccess(s.checkContext) {
		s.informedMutex.Lock()
		defer s.informedMutex.Unlock()
		informed.Add(ledger)
	}
}

// runsEarlierRelease reports whether f+1 replicas of ledger have rejected api.QueryChannels during this wait.
func (s *undeliveredSale) runsEarlierRelease(reports *channelReports, ledger label.LedgerID) bool {
	return selectReplicas(func(index uint8) bool { return reports[ledger][index].rejectedAt > s.startedAt }).HasHonestReplica()
}

// isDelivered reports whether the destination has issuer's acknowledgement of its messages up to the settling block.
// The issuer's own answer does not suffice: a later call could not repeat it during the issuer's outage.
func (s *undeliveredSale) isDelivered(reports *channelReports, issuer label.LedgerID) bool {
	header := &s.result.outcome.certified.Header
	return selectReplicas(func(senderIndex uint8) bool {
		return getPeerValue(reports[header.Ledger][senderIndex].result.AcknowledgedHeights, issuer) >= header.Height
	}).HasHonestReplica()
}

func (s *undeliveredSale) listPolledLedgers() label.Set {
	polled := s.result.awaitedIssuers.Union(label.NewSet(s.result.outcome.certified.Header.Ledger))
	if s.acceptsSources {
		return polled.Union(s.result.route.sources)
	}
	return polled
}

// shouldFailFast reports whether a call under WithFailFast waits for one of downLedgers, which no other ledger can replace.
func (s *undeliveredSale) shouldFailFast(downLedgers label.Set) bool {
	result := &s.result
	if downLedgers.IsEmpty() || getSkippedLedgers(result.operation.Context) == nil || time.Since(clockOrigin)-s.startedAt < failFastDelay {
		return false
	}
	for _, check := range s.issuerChecks {
		if check.fallback != nil && !check.fallback.hasFailed.Load() {
			downLedgers.Remove(check.ledger)
		}
	}
	if s.reporting.Len() < proof.QuorumSize && s.checkedIssuers.IsEmpty() { // The destination's positions are still unknown.
		return downLedgers.Contains(result.outcome.certified.Header.Ledger)
	}
	if result.route.earlierLedgers.Intersects(downLedgers) && time.Since(clockOrigin)-s.startedAt > maxHoldDuration {
		return true
	}
	return result.awaitedIssuers.Intersects(downLedgers) && (!s.acceptsSources || s.mayHaveUnconfirmedInput.Load() || s.awaitedSources.Intersects(downLedgers))
}

// maybeEndWait reports whether s.result is final. It replaces the outcome by Pending if the wait has failed.
func (s *undeliveredSale) maybeEndWait(c *Client, reports *channelReports, downLedgers label.Set) bool {
	result, destination := &s.result, s.result.outcome.certified.Header.Ledger
	previousIssuers := result.awaitedIssuers
	result.awaitedIssuers = result.awaitedIssuers.Subtract(c.keyring.RetiredLedgers()).Subtract(c.faults.getProvenFaults())
	s.startChecks(c, reports, downLedgers)
	s.removeInformedLedgers(reports, downLedgers)
	if !s.hasCheckedProfile && result.awaitedIssuers.Intersects(downLedgers) {
		// An issuer can go down after a sale is Saved, and before its acknowledgement or Confirm reaches the destination.
		s.hasCheckedProfile = true
		if !result.route.mayHaveLostStatements(c) && c.loadTradeProof(destination, result.outcome.OrderID) != nil {
			result.awaitedIssuers = label.Set{}
		}
	}
	result.err = c.checkNotRetired(label.NewSet(destination))
	if result.err == nil && result.awaitedIssuers.IsEmpty() {
		for index := range result.outcome.Receipts {
			c.faults.addTaint(&result.outcome.Receipts[index])
		}
		return true
	}
	if c.ctx.Err() != nil {
		result.err = ErrClosed
	}
	if result.err == nil && result.operation.Context.Err() == nil && !s.shouldFailFast(downLedgers) {
		return false
	}
	result.outcome = Outcome{OrderID: result.outcome.OrderID, Reference: result.outcome.Reference, IsSearchUnverified: result.outcome.IsSearchUnverified}
	result.outcome.Cause = fmt.Errorf("%w: %s has settled the order, but its issuer %s has not recorded the settlement yet",
		ErrUnavailable, c.Manifest().DescribeLedger(destination), c.Manifest().DescribeLedger(cmp.Or(result.awaitedIssuers, previousIssuers).First()))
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
	if !result.operation.isSale || result.awaitedIssuers.IsEmpty() {
		result.operation.done(result.outcome, nil)
		return
	}
	c.inFlight.Add(1)
	queue := &c.sales
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	sale := &undeliveredSale{result: *result, startedAt: time.Since(clockOrigin)}
	sale.checkContext, sale.cancelChecks = context.WithCancel(context.Background())
	queue.added = append(queue.added, sale)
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
				sale.cancelChecks()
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
	if response.err != nil || boundedjson.Unmarshal(response.body, &result) != nil || len(result.AcknowledgedHeights) > label.MaxLedgers {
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
