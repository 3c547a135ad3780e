package loadgen

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Limits of the final read.
const (
	// The receipts are read in windows, of which finalWindowCount are in flight.
	finalWindowSize  = 1 << 16
	finalWindowCount = 4
	finalReadSize    = 1000
	// drainTimeout is how long a source may still show an input of a finished order as OUTGOING.
	drainTimeout = time.Minute
)

// finalEntry is one receipt of the final state.
type finalEntry struct {
	number int64
	id     receipt.ID
	// owner and controller are as read back. owner is nil unless the receipt is ACTIVE.
	owner      *owner
	controller label.LedgerID
}

// readFinalState reads every receipt back and adds the live ones to state and to the partial result.
func (r *runner) readFinalState(state *finalState) error {
	partialResult, drainDeadline := bufio.NewWriter(r.PartialResult), time.Now().Add(drainTimeout)
	var windows errgroup.Group
	windows.SetLimit(finalWindowCount)
	lastWritten := make(chan struct{})
	close(lastWritten)
	for numbers := range slices.Chunk(r.model.listNumbers(), finalWindowSize) {
		previousWritten, written := lastWritten, make(chan struct{})
		lastWritten = written
		windows.Go(func() error {
			defer close(written)
			entries, err := r.readFinalWindow(numbers, drainDeadline)
			<-previousWritten
			return cmp.Or(err, writeFinalEntries(entries, state, partialResult))
		})
	}
	return cmp.Or(windows.Wait(), partialResult.Flush())
}

func (r *runner) readFinalWindow(numbers []int64, drainDeadline time.Time) ([]finalEntry, error) {
	entries, entriesByLedger := r.planFinalReads(numbers)
	var reads errgroup.Group
	for ledger, ledgerEntries := range entriesByLedger {
		for chunk := range slices.Chunk(ledgerEntries, finalReadSize) {
			reads.Go(func() error { return r.readFinalEntries(label.LedgerID(ledger), chunk, drainDeadline) })
		}
	}
	return entries, reads.Wait()
}

func writeFinalEntries(entries []finalEntry, state *finalState, partialResult io.Writer) error {
	var line []byte
	for _, entry := range entries {
		if entry.owner == nil {
			continue
		}
		line = append(strconv.AppendInt(line[:0], entry.number, 10), ',')
		line = append(strconv.AppendInt(line, entry.owner.number, 10), ',')
		line = append(strconv.AppendInt(line, int64(entry.controller), 10), '\n')
		state.addLine(line)
		if _, err := partialResult.Write(line); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) planFinalReads(numbers []int64) (entries []finalEntry, entriesByLedger [][]*finalEntry) {
	entries, entriesByLedger = make([]finalEntry, len(numbers)), make([][]*finalEntry, len(r.operatorKeys))
	for index, number := range numbers {
		expected := r.model.loadExpectation(r.model.findRecord(number), make(receipt.Backing, 0, 1))
		entries[index] = finalEntry{number: number, id: expected.state.ID}
		var ledgers label.Set
		if r.History != nil {
			ledgers = expected.visited
		} else if expected.status == recordLive {
			ledgers.Add(expected.state.Controller)
		}
		for ledger := range ledgers.All() {
			entriesByLedger[ledger] = append(entriesByLedger[ledger], &entries[index])
		}
	}
	return entries, entriesByLedger
}

func (r *runner) readFinalEntries(ledger label.LedgerID, entries []*finalEntry, drainDeadline time.Time) error {
	ids := make([]receipt.ID, len(entries))
	for index, entry := range entries {
		ids[index] = entry.id
	}
	r.runningCount.Add(int64(len(ids)))
	defer r.runningCount.Add(-int64(len(ids)))
	views, err := r.readUntilDrained(ledger, ids, drainDeadline)
	if err == nil {
		err = r.sampleEndorsements(ledger, views)
	}
	if err != nil {
		return fmt.Errorf("read ledger %d: %w", ledger, err)
	}
	var failures []string
	for index, entry := range entries {
		if err := r.checkFinalView(ledger, entry, &views[index]); err != nil {
			failures = append(failures, fmt.Sprintf("final read of receipt %d: %v", entry.number, err))
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.finishedCount += len(ids)
	r.measurements.addFailures(len(failures), failures...)
	return nil
}

func (r *runner) readUntilDrained(ledger label.LedgerID, ids []receipt.ID, drainDeadline time.Time) ([]message.ReceiptView, error) {
	for ; ; r.sleepFor(transientErrorDelay) {
		start := readClock()
		views, err := r.client.Read(r.ctx, ledger, ids...)
		err = ignoreUnverifiedTaint(err)
		hasOutgoing := slices.ContainsFunc(views, func(view message.ReceiptView) bool { return view.Status == message.StatusOutgoing })
		if r.shouldRepeatCall(err) || (hasOutgoing && time.Now().Before(drainDeadline)) {
			continue
		}
		if err == nil && r.History != nil {
			record := calllog.NewReadRecord(start, max(start, readClock()), ledger, views...)
			record.Final = true
			r.History.WriteRecord(record)
		}
		return views, err
	}
}

func (r *runner) checkFinalView(ledger label.LedgerID, entry *finalEntry, view *message.ReceiptView) error {
	expected := r.model.loadExpectation(r.model.findRecord(entry.number), nil)
	if expected.status != recordLive || ledger != expected.state.Controller {
		if view.Status.IsLive() {
			return fmt.Errorf("receipt %v is %v at ledger %d, which does not control it", entry.id, view.Status, ledger)
		}
		return nil
	}
	if view.Status == message.StatusActive {
		entry.owner, entry.controller = r.model.findOwner(view.State.Owner, expected.owner), view.State.Controller
	}
	return expected.checkView(view)
}
