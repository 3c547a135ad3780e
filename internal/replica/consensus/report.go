package consensus

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// hasCertificateOfView reports whether the committed block justifies the next
// one. Genesis counts as a certificate of view 0.
func (c *Core) hasCertificateOfView() bool {
	if c.committed == nil {
		return c.state.View == 0
	}
	return c.committed.Certificate.View == c.state.View
}

func (c *Core) maybeReport() {
	if c.round.report != nil || c.hasCertificateOfView() || c.isBehind() {
		return
	}
	c.counters.ReportsSigned++
	if c.lock != nil {
		c.counters.ReportsWithLock++
	}
	signed := SignedReport{Signer: c.index, Lock: c.lock}
	signed.Signature = c.signer.Sign(c.domain.ReportDigest(c.state.View, c.CommittedHeight(), signed.Lock))
	c.round.report = &Report{View: c.state.View, Committed: c.committed, Signed: signed}
	c.peers[c.index].report, c.peers[c.index].isReportVerified = c.round.report, true
	c.sendMessage(c.Leader(), c.round.report)
}

func (c *Core) handleReport(from uint8, report *Report) {
	c.observeCertificate(report.Committed)
	if proof.LeaderIndex(report.View) != c.index || report.View < c.state.View || report.Signed.Signer != from {
		return
	}
	if getHeight(report.Committed) < c.CommittedHeight() {
		c.sendMessage(from, c.buildStatus())
		return
	}
	c.peers[from].report, c.peers[from].isReportVerified = report, false
	c.peers[from].fetchedHeight = 0
}

// selectReports returns a quorum of reports, or nil. It prefers the highest locks, so that
// no replica's reads wait for a block that nobody proposes again.
func (c *Core) selectReports() []SignedReport { return takeQuorum(c.listUsableReports()) }

// selectReportsFor returns a quorum of reports whose highest lock is that of block, or nil.
func (c *Core) selectReportsFor(block *Block) []SignedReport {
	reports := c.listUsableReports()
	first := slices.IndexFunc(reports, func(report SignedReport) bool { return report.Lock != nil && report.Lock.BlockHash == block.Hash() })
	if first < 0 {
		return nil
	}
	return takeQuorum(reports[first:])
}

func takeQuorum(reports []SignedReport) []SignedReport {
	if len(reports) < proof.QuorumSize {
		return nil
	}
	return reports[:proof.QuorumSize]
}

// listUsableReports starts with the highest lock.
func (c *Core) listUsableReports() (reports []SignedReport) {
	for index := range uint8(proof.ReplicaCount) {
		if c.isReportUsable(index) {
			report := c.peers[index].report.Signed
			position := slices.IndexFunc(reports, func(other SignedReport) bool { return report.Lock.outranks(other.Lock) })
			if position < 0 {
				position = len(reports)
			}
			reports = slices.Insert(reports, position, report)
		}
	}
	return reports
}

// isReportUsable fetches the blocks of the report's lock that the replica lacks.
func (c *Core) isReportUsable(from uint8) bool {
	sender := &c.peers[from]
	report := sender.report
	if report == nil || report.View != c.state.View || getHeight(report.Committed) != c.CommittedHeight() {
		return false
	}
	lock := report.Signed.Lock
	if !sender.isReportVerified {
		if !c.verifyReports([]SignedReport{report.Signed}) {
			sender.report = nil
			return false
		}
		sender.isReportVerified = true
	}
	if lock == nil {
		return true
	}
	chain, missingHeight := c.findChain(lock.Height, lock.BlockHash)
	if missingHeight != 0 && missingHeight != sender.fetchedHeight {
		sender.fetchedHeight = missingHeight
		c.counters.LockedBlocksFetched++
		c.requestBlocks(from, FetchRequest{Height: missingHeight})
	}
	return chain != nil
}

// verifyReports checks that reports are of the current view and the committed
// height, and that their highest lock is valid.
func (c *Core) verifyReports(reports []SignedReport) bool {
	items := make([]signing.Item, len(reports))
	for position, report := range reports {
		digest := c.domain.ReportDigest(c.state.View, c.CommittedHeight(), report.Lock)
		items[position] = signing.Item{PublicKey: c.keys[report.Signer], Digest: digest, Signature: report.Signature}
	}
	lock := findHighestLock(reports)
	return c.verifySignatures(items) && (lock == nil || c.verifyLock(lock))
}

func findHighestLock(reports []SignedReport) (highest *Lock) {
	for _, report := range reports {
		if report.Lock.outranks(highest) {
			highest = report.Lock
		}
	}
	return highest
}

// checkReports checks the first proposal of a view, and returns the lock that it must repeat, if any.
func (c *Core) checkReports(proposal *Proposal) (*Lock, error) {
	var signers proof.SignerSet
	for _, report := range proposal.Reports {
		signers |= 1 << report.Signer
	}
	if !signers.IsQuorum() || !c.verifyReports(proposal.Reports) {
		return nil, fmt.Errorf("proposal has no certificate of view %d and no %d valid reports", proposal.View, proof.QuorumSize)
	}
	lock := findHighestLock(proposal.Reports)
	if lock != nil && lock.BlockHash != proposal.Block.Hash() {
		return nil, fmt.Errorf("block hash is %x, but the reports require %x", proposal.Block.Hash(), lock.BlockHash)
	}
	return lock, nil
}
