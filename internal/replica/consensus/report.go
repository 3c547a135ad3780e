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
	if c.round.report != nil || c.hasCertificateOfView() {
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
	if lock := report.Signed.Lock; lock != nil && c.findBlock(lock.BlockHash) == nil {
		c.counters.LockedBlocksFetched++
		c.requestBlocks(from, c.getNextHeight())
	}
}

// findJustification reports whether the replica may propose now, and returns
// the reports that the proposal needs. It prefers reports with locks, so that
// no replica's reads wait for a block that nobody proposes again.
func (c *Core) findJustification() (reports []SignedReport, isJustified bool) {
	if !c.IsLeader() || !c.canPrepare() {
		return nil, false
	}
	if c.hasCertificateOfView() {
		return nil, true
	}
	for index := range c.peers {
		switch sender := &c.peers[index]; {
		case !c.isReportUsable(sender):
		case sender.report.Signed.Lock != nil:
			reports = slices.Insert(reports, 0, sender.report.Signed)
		default:
			reports = append(reports, sender.report.Signed)
		}
	}
	if len(reports) < proof.QuorumSize {
		return nil, false
	}
	return reports[:proof.QuorumSize], true
}

func (c *Core) isReportUsable(sender *peer) bool {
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
	return lock == nil || c.findBlock(lock.BlockHash) != nil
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

// checkJustification checks a proposal of the current round. isRequired is set
// if the reports allow no other block.
func (c *Core) checkJustification(proposal *Proposal) (isRequired bool, err error) {
	if proposal.Block.Parent != c.committedHash {
		return false, fmt.Errorf("block parent is %x, expected %x", proposal.Block.Parent, c.committedHash)
	}
	if c.hasCertificateOfView() {
		return false, nil
	}
	var signers proof.SignerSet
	for _, report := range proposal.Reports {
		signers |= 1 << report.Signer
	}
	if !signers.IsQuorum() || !c.verifyReports(proposal.Reports) {
		return false, fmt.Errorf("proposal has no certificate of view %d and no %d valid reports", proposal.View, proof.QuorumSize)
	}
	lock := findHighestLock(proposal.Reports)
	if lock != nil && lock.BlockHash != proposal.Block.Hash() {
		return false, fmt.Errorf("block hash is %x, but the reports require %x", proposal.Block.Hash(), lock.BlockHash)
	}
	return lock != nil, nil
}
