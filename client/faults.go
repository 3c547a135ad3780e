package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// falseClaimDelay limits how often a lying replica can make the client ask for evidence.
const falseClaimDelay = time.Second

// faultMonitor holds the ledgers against which the client has verified evidence,
// because a faulty controller can omit its own taint from a read. Replicas report
// their faulty set on each open stream, so an idle client does not poll.
type faultMonitor struct {
	// proven only grows. It is nil while empty.
	proven atomic.Pointer[label.Set]
	start  sync.Once
	// firstReports gets one element per ledger: whether the client could reach it.
	firstReports chan bool
	// initialized is closed once proven covers the first reports.
	initialized chan struct{}
}

func newFaultMonitor() *faultMonitor {
	return &faultMonitor{firstReports: make(chan bool, label.MaxLedgers), initialized: make(chan struct{})}
}

func (m *faultMonitor) getProvenFaults() label.Set {
	if proven := m.proven.Load(); proven != nil {
		return *proven
	}
	return label.Set{}
}

func (m *faultMonitor) addProvenFault(accused label.LedgerID) {
	for {
		previous := m.proven.Load()
		if m.proven.CompareAndSwap(previous, new(m.getProvenFaults().Union(label.NewSet(accused)))) {
			return
		}
	}
}

// addTaint adds to view.TaintedBy the proven faults that its label names.
func (m *faultMonitor) addTaint(view *message.ReceiptView) {
	if proven := m.proven.Load(); proven != nil {
		view.TaintedBy = view.TaintedBy.Union(view.Label.Ledgers().Intersect(*proven))
	}
}

// startFaultMonitor connects to all ledgers, once.
func (c *Client) startFaultMonitor() {
	c.faults.start.Do(func() { go c.waitForFirstReports() })
}

func (c *Client) waitForFirstReports() {
	defer close(c.faults.initialized)
	ledgers := label.NewRangeSet(c.keyring.LedgerCount())
	for ledger := range ledgers.All() {
		c.getSession(ledger)
	}
	timeout, reachedCount := time.After(recordGracePeriod), 0
	for range ledgers.Len() {
		select {
		case <-timeout:
			return
		case isReached := <-c.faults.firstReports:
			if !isReached {
				continue
			}
			// Once two ledgers have reported, every controller has a report from a ledger other than
			// itself, so the wait for the rest can be short.
			reachedCount++
			if reachedCount == 2 {
				timeout = time.After(activeGracePeriod)
			}
		}
	}
}

func (m *faultMonitor) isInitialized() bool {
	select {
	case <-m.initialized:
		return true
	default:
		return false
	}
}

// waitForTaint returns once the proven faults cover the first reports and, for each
// of controllers, a recent one of another ledger.
func (c *Client) waitForTaint(ctx context.Context, controllers label.Set) error {
	select {
	case <-c.faults.initialized:
	case <-ctx.Done():
	}
	if !c.faults.isInitialized() {
		return fmt.Errorf("%w: the other ledgers have not reported: %w", ErrTaintUnverified, ctx.Err())
	}
	for controller := range controllers.All() {
		if err := c.waitForReport(ctx, controller); err != nil {
			return err
		}
	}
	return nil
}

// completeTaint adds the proven faults to the views of call, and ends it.
func (c *Client) completeTaint(call *readCall) {
	var unverified label.Set
	if call.verifiesTaint && !c.hasRecentReport(call.ledger) &&
		slices.ContainsFunc(call.views, func(view message.ReceiptView) bool { return view.Status.IsLive() }) {
		unverified.Add(call.ledger)
	}
	if unverified.IsEmpty() && c.faults.isInitialized() {
		c.finishRead(call, nil)
	} else {
		go func(controllers label.Set) { c.finishRead(call, c.waitForTaint(call.ctx, controllers)) }(unverified)
	}
}

func (c *Client) finishRead(call *readCall, err error) {
	for index := range call.views {
		c.faults.addTaint(&call.views[index])
	}
	call.runCallback(call.views, err)
}

// faultReports is what the replicas of one ledger claim to have evidence for.
type faultReports struct {
	// unverified holds the ledgers that the replicas in claimants accuse.
	unverified  label.Set
	claimants   replicaSet
	isVerifying bool
	retryAt     time.Duration
	// verified holds the replicas of which a report has been checked.
	verified      replicaSet
	isInitialized bool
	// checkedAt is when that last happened for each replica.
	checkedAt [proof.ReplicaCount]time.Duration
	// round is the wait of this ledger's reads for another ledger's report, or nil.
	round *reportRound
}

// handleFaultReport processes the faulty_ledgers of a response batch.
func (s *session) handleFaultReport(replica *stream, faultyLedgers []byte) {
	var claimed label.Set
	for _, ledger := range faultyLedgers {
		claimed.Add(label.LedgerID(ledger))
	}
	reports := &s.faultReports
	claimed = claimed.Subtract(s.client.faults.getProvenFaults())
	if claimed.IsEmpty() {
		reports.verified.add(replica)
		s.recordReports(1 << replica.id.Index)
		s.maybeSendFirstReport()
		return
	}
	known := claimed.Intersect(label.NewRangeSet(s.client.keyring.LedgerCount()))
	reports.unverified, s.needsRefresh = reports.unverified.Union(known), s.needsRefresh || known != claimed
	reports.claimants.add(replica)
	if !reports.isVerifying {
		reports.isVerifying = true
		go s.verifyFaultReports()
	}
}

// maybeSendFirstReport tells the monitor once a quorum has reported or cannot report.
func (s *session) maybeSendFirstReport() {
	reports := &s.faultReports
	if reports.isInitialized {
		return
	}
	finished := reports.verified
	for _, replica := range s.streams {
		if replica.err != nil {
			finished.add(replica)
		}
	}
	if hasQuorum := reports.verified.count() >= proof.QuorumSize; hasQuorum || finished == allReplicas {
		reports.isInitialized = true
		s.client.faults.firstReports <- hasQuorum
	}
}

// verifyFaultReports fetches the evidence for each claim until none is left. It takes the lock.
func (s *session) verifyFaultReports() {
	s.lock()
	defer s.unlock()
	reports := &s.faultReports
	for reports.claimants != 0 {
		claimed, claimants, delay := reports.unverified, reports.claimants, reports.retryAt-s.now
		reports.unverified, reports.claimants = label.Set{}, 0
		s.unlock()
		time.Sleep(delay)
		ctx, cancel := context.WithTimeout(s.client.ctx, taintTimeout)
		isProven := s.client.verifyClaims(ctx, s.ledger, claimed)
		hasTimedOut := ctx.Err() != nil
		cancel()
		s.lock()
		if !isProven {
			reports.retryAt = s.now + falseClaimDelay
		}
		if !hasTimedOut {
			s.recordReports(claimants)
		}
		reports.verified |= claimants
		s.maybeSendFirstReport()
	}
	reports.isVerifying = false
}
