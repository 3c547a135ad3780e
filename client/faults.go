package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// falseReportDelay limits how often a lying replica can make the client ask for evidence.
const falseReportDelay = time.Second

// faultMonitor holds the ledgers against which the client has verified evidence,
// because a faulty controller can omit its own taint from a read. Replicas report
// their faulty set on each open stream, so an idle client does not poll.
type faultMonitor struct {
	// proven only grows. It is nil while empty.
	proven atomic.Pointer[label.Set]
	// accusations maps each ledger in proven to its proof.Accusation.
	accusations sync.Map
	start       sync.Once
	// initialized is closed once proven covers the first reports of the panel.
	initialized chan struct{}
}

func newFaultMonitor() *faultMonitor { return &faultMonitor{initialized: make(chan struct{})} }

func (m *faultMonitor) getProvenFaults() label.Set {
	if proven := m.proven.Load(); proven != nil {
		return *proven
	}
	return label.Set{}
}

// getAccusation returns nil unless accused is proven faulty.
func (m *faultMonitor) getAccusation(accused label.LedgerID) proof.Accusation {
	stored, _ := m.accusations.Load(accused)
	accusation, _ := stored.(proof.Accusation)
	return accusation
}

func (m *faultMonitor) addProvenFault(accused label.LedgerID) {
	for {
		previous := m.proven.Load()
		if m.proven.CompareAndSwap(previous, new(m.getProvenFaults().Union(label.NewSet(accused)))) {
			return
		}
	}
}

// startFaultMonitor connects to the panel, once.
func (c *Client) startFaultMonitor() {
	c.faults.start.Do(func() {
		go func() {
			c.collectReports(c.ctx, c.listPanel())
			close(c.faults.initialized)
		}()
	})
}

// waitForFirstReports follows startFaultMonitor.
func (c *Client) waitForFirstReports(ctx context.Context) error {
	if c.faults.isInitialized() {
		return nil
	}
	select {
	case <-c.faults.initialized:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: the other ledgers have not reported: %w", ErrTaintUnverified, ctx.Err())
	}
}

func (m *faultMonitor) isInitialized() bool { return isClosed(m.initialized) }

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// faultReports is what the replicas of one ledger claim to have evidence for.
type faultReports struct {
	// latest is the last report of each replica.
	latest [proof.ReplicaCount]label.Set
	// unverified holds the ledgers that the replicas in reporters accuse.
	unverified  label.Set
	reporters   tracking.ReplicaSet
	isVerifying bool
	retryAt     time.Duration
	// checkedAt is when a report of each replica was last checked.
	checkedAt [proof.ReplicaCount]time.Duration
	// changed, unless nil, is closed when a quorum reports or a connection fails.
	changed chan struct{}
	// round is the wait of this ledger's reads for another ledger's report, or nil.
	round *reportRound
}

// handleFaultReport processes the faulty_ledgers of a response batch.
func (s *session) handleFaultReport(replica *stream, faultyLedgers []byte) {
	var reported label.Set
	for _, ledger := range faultyLedgers {
		reported.Add(label.LedgerID(ledger))
	}
	reports := &s.faultReports
	reports.latest[replica.id.Index] = reported
	reported = reported.Subtract(s.client.faults.getProvenFaults())
	if reported.IsEmpty() {
		s.recordReports(1 << replica.id.Index)
		return
	}
	known := reported.Intersect(label.NewRangeSet(s.client.keyring.LedgerCount()))
	reports.unverified, s.needsRefresh = reports.unverified.Union(known), s.needsRefresh || known != reported
	reports.reporters.Add(replica.id.Index)
	if !reports.isVerifying {
		reports.isVerifying = true
		go s.verifyFaultReports()
	}
}

// verifyFaultReports fetches the evidence for each report until none is left. It takes the lock.
func (s *session) verifyFaultReports() {
	s.lock()
	defer s.unlock()
	reports := &s.faultReports
	for reports.reporters != 0 {
		reported, reporters, delay := reports.unverified, reports.reporters, reports.retryAt-s.now
		reports.unverified, reports.reporters = label.Set{}, 0
		s.unlock()
		time.Sleep(delay)
		ctx, cancel := context.WithTimeout(s.client.ctx, taintTimeout)
		isProven := s.client.verifyAccusations(ctx, s.ledger, reported)
		hasTimedOut := ctx.Err() != nil
		cancel()
		s.lock()
		if !isProven {
			reports.retryAt = s.now + falseReportDelay
		}
		if !hasTimedOut {
			s.recordReports(reporters)
		}
		if isProven { // The accused may be retired too.
			s.needsRefresh = true
			s.maybeRefresh()
		}
	}
	reports.isVerifying = false
}

// verifyAccusations fetches from ledger the evidence that the client lacks against
// reported, and reports whether all of reported is proven.
func (c *Client) verifyAccusations(ctx context.Context, ledger label.LedgerID, reported label.Set) bool {
	for accused := range reported.Subtract(c.faults.getProvenFaults()).All() {
		if accusation, _, err := c.FetchAccusation(ctx, ledger, accused); err == nil {
			c.faults.accusations.Store(accused, accusation)
			c.faults.addProvenFault(accused)
		}
	}
	return reported.IsSubsetOf(c.faults.getProvenFaults())
}

// FetchAccusation returns the verified evidence or declaration that ledger holds
// against accused, and one replica's claim of when ledger committed it.
func (c *Client) FetchAccusation(ctx context.Context, ledger, accused label.LedgerID) (accusation proof.Accusation, committedAt receipt.Timestamp, err error) {
	err = c.Query(ctx, ledger, auditquery.QueryFault, encodeQuery(accused), func(answer []byte) error {
		var fault auditquery.Fault
		if err := boundedjson.Unmarshal(answer, &fault); err != nil {
			return err
		}
		parsed, err := proof.ParseAccusation(fault.Kind, fault.Payload)
		if err != nil {
			return err
		}
		if parsed.Accused() != accused {
			return fmt.Errorf("%w: it accuses ledger %d, expected %d", proof.ErrInvalidEvidence, parsed.Accused(), accused)
		}
		_, err = parsed.VerifyAndDescribe(c.keyring)
		if err == nil {
			accusation, committedAt = parsed, fault.Time
		}
		return err
	})
	return accusation, committedAt, err
}
