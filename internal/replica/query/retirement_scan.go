package query

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// retirementScanSlots is the number of registry slots that a step reads, in a few milliseconds.
const retirementScanSlots = 16 * checkpointStepSlots

// retirementScan finds out whether a retirement has left stranded entries, which no block records.
// Once all ledgers have sealed, no further entry strands, so each slot needs to be clean only once.
type retirementScan struct {
	retired            label.Set
	cleanSlotCount     uint64
	isClean, isRunning bool
}

// checkRetirements reports whether this issuer has reclaimed all that the retired ledgers have stranded.
// It needs the tables. Unless isKnown, the scan continues in the background.
func (s *Service) checkRetirements() (isComplete, isKnown bool) {
	scan, ledger := &s.retirements, s.config.Ledger
	retired := ledger.RetiredLedgers()
	if scan.retired != retired {
		*scan = retirementScan{retired: retired, isRunning: scan.isRunning}
	}
	if retired.IsEmpty() || scan.isClean {
		return true, true
	}
	isIncomplete := ledger.IsResolvingRetirements() || ledger.HasParkedExport(retired)
	for _, senders := range ledger.Seals() {
		isIncomplete = isIncomplete || !label.NewRangeSet(len(ledger.Manifest().Ledgers)).Subtract(retired).IsSubsetOf(senders)
	}
	startSlot := scan.cleanSlotCount
	isLastRange := !isIncomplete && ledger.ScanStranded(retired, startSlot, startSlot+retirementScanSlots, func(*receipt.State) { isIncomplete = true })
	if isIncomplete {
		return false, true
	}
	s.config.Engine.GetReadPoint().AfterCommit(func(isCommitted bool) {
		if !isCommitted || scan.retired != retired || scan.cleanSlotCount != startSlot {
			return
		}
		scan.cleanSlotCount, scan.isClean = startSlot+retirementScanSlots, isLastRange
		if !isLastRange && !scan.isRunning {
			scan.isRunning = true
			s.loop.RunInBackground(func() {}, func() {
				scan.isRunning = false
				if s.loop.Err() == nil && s.config.Consensus.CanServeReads() {
					s.checkRetirements()
				}
			})
		}
	})
	return isLastRange, isLastRange
}
