package checker

import "fmt"

// UncheckedPromise is a part of a promise for which the history has no sample.
type UncheckedPromise struct {
	Promise     Promise `json:"promise"`
	Description string  `json:"description"`
}

// listUnchecked returns what a history without violations still does not show.
func (r *Result) listUnchecked() []UncheckedPromise {
	unchecked := []UncheckedPromise{}
	addIfZero := func(sampleCount int, promise Promise, description string) {
		if sampleCount == 0 {
			unchecked = append(unchecked, UncheckedPromise{promise, description})
		}
	}
	addIfZero(r.FinalReadCount, SingleControl, "durability of the last transfers (final_read_count is 0): the history has no final reads")
	addIfZero(r.ArchiveCheckCount, CompleteLabels,
		"archived endorsements (archive_check_count is 0): the history has no read of a receipt's endorsements from an archive")
	addIfZero(r.ReadCount, LinearizableReads, "order of reads (read_count is 0): the history has no reads")
	addIfZero(r.IsolationCheckCount, Atomicity, fmt.Sprintf(
		"isolation of faults (isolation_check_count is 0): it needs a fault of at least %s, with %d orders in its first half that avoid every affected ledger",
		minIsolationDuration, minIsolationOrderCount))
	return unchecked
}
