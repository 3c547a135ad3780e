package loadgen

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The history gets the archived endorsements of at most archiveSamplesPerRead
// receipts of each final read, and of maxArchiveSamples in all.
const (
	archiveSamplesPerRead = 4
	maxArchiveSamples     = 256
	// maxConcurrentSamples keeps their queries from timing out in the queue for the certificate's budget.
	maxConcurrentSamples = 8
)

// sampleEndorsements records what ledger's archive says about some of the views that have removed ledgers.
func (r *runner) sampleEndorsements(ledger label.LedgerID, views []message.ReceiptView) error {
	for index, count := 0, 0; r.History != nil && index < len(views) && count < archiveSamplesPerRead; index++ {
		if views[index].Label.Removed.IsEmpty() || r.archiveSampleCount.Add(1) > maxArchiveSamples {
			continue
		}
		count++
		if err := r.recordEndorsements(ledger, views[index].State.ID); err != nil {
			return fmt.Errorf("read the history of receipt %v: %w", views[index].State.ID, err)
		}
	}
	return nil
}

func (r *runner) recordEndorsements(ledger label.LedgerID, id receipt.ID) error {
	r.archiveSampleSlots <- struct{}{}
	defer func() { <-r.archiveSampleSlots }()
	start := readClock()
	archived, err := r.client.GetHistory(r.ctx, ledger, id)
	for r.shouldRepeatCall(err) {
		r.sleepFor(transientErrorDelay)
		archived, err = r.client.GetHistory(r.ctx, ledger, id)
	}
	if err != nil || archived.Pruned.Contains(ledger) {
		return err
	}
	if archived.Unavailable.Contains(ledger) {
		return fmt.Errorf("ledger %d did not answer", ledger)
	}
	var removed label.Set
	for _, event := range archived.Events {
		details := &event.Details
		isEndorsement := details.Kind == message.EventEndorsed &&
			slices.ContainsFunc(details.Versions, func(version message.ReceiptVersion) bool { return version.ID == id })
		isAdoption := details.Kind == message.EventSettled &&
			slices.ContainsFunc(details.Receipts, func(view message.ReceiptView) bool { return view.State.ID == id })
		if event.Ledger == ledger && (isEndorsement || isAdoption) {
			removed = removed.Union(details.Ledgers)
		}
	}
	r.History.WriteRecord(&calllog.Record{
		Type: calllog.TypeEndorsements, Start: start, End: max(start, readClock()), Ledger: ledger,
		Receipts: []calllog.Receipt{{ID: id, Removed: calllog.ListLedgers(removed)}},
	})
	return nil
}
