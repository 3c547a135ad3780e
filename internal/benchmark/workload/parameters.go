package workload

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrInvalidWorkload matches the errors of Parameters.Validate.
var ErrInvalidWorkload = errors.New("invalid workload")

// Parameters sets the size of the standard workload.
type Parameters struct {
	LedgerCount int
	// ReceiptCount is the number of issued receipts. If the merges consume more
	// than half of them, the excess is issued in addition.
	ReceiptCount int
	// Rate is the number of transfers per second, without those of merged receipts.
	Rate    int
	Seconds int
	Seed    uint64
	// RateStep is added to the rate after each StepSeconds, so that one run tries several rates.
	RateStep, StepSeconds int
	// PartCount, if above 1, keeps only the lines that Partition writes to output Part of PartCount. The receipts of a basket stay in one part.
	Part, PartCount int
	// BasketSize, if above 1, is the number of receipts that each transfer moves.
	BasketSize int
	// IssuerCount, if above 1, makes each hot receipt a merge of that many issuers' receipts.
	IssuerCount int
	// IsLocked locks each basket to one holder, in the set-up and again after each of its transfers.
	IsLocked bool
	Shape

	// hotBasketCount, unless zero, replaces the size of the hot set that ReceiptCount gives.
	hotBasketCount int
}

// computeRate returns the number of transfers in the second with that index.
func (w Parameters) computeRate(second int) int {
	rate := w.Rate
	if w.RateStep > 0 {
		rate += second / w.StepSeconds * w.RateStep
	}
	if second%burstPeriodSeconds == burstPeriodSeconds-1 {
		rate *= max(w.BurstFactor, 1)
	}
	return rate
}

// countTransfers includes the merges and splits that replace one.
func (w Parameters) countTransfers() (count int) {
	for second := 0; second < w.Seconds && w.Rate+w.RateStep > 0 && count <= maxGeneratedCount; second++ {
		count += w.computeRate(second)
	}
	return count
}

// countMerges includes those of the set-up that produce the inputs of splits.
func (w Parameters) countMerges() int {
	transferCount := w.countTransfers()
	mergeCount, splitCount := w.countReplacements(transferCount)
	if w.HasOnlyOrders {
		return mergeCount + splitCount
	}
	return mergeCount + splitCount + transferCount/transfersPerMerge
}

// countBaskets returns the number of baskets that transfers draw from, and how many of them are hot.
func (w Parameters) countBaskets() (total, hot int) {
	total = (w.ReceiptCount - min(w.countMerges()*w.countMergeInputs(), w.ReceiptCount/2)) / max(w.BasketSize, 1)
	return total, cmp.Or(w.hotBasketCount, max(total*cmp.Or(w.HotPercent, defaultHotPercent)/100, 1))
}

// countReceipts includes the inputs of the merges.
func (w Parameters) countReceipts(basketCount int) int {
	return basketCount*max(w.BasketSize, 1) + w.countMerges()*w.countMergeInputs()
}

// ReduceColdSet returns the workload for a network that already holds ReceiptCount
// receipts. It has the same hot set, and one cold receipt for each cold transfer.
func (w Parameters) ReduceColdSet() Parameters {
	_, w.hotBasketCount = w.countBaskets()
	coldBasketCount := max(int(float64(w.countTransfers())*(1-hotOperationFraction)), minBasketCount)
	w.ReceiptCount = min(w.ReceiptCount, w.countReceipts(w.hotBasketCount+coldBasketCount))
	return w
}

// ExpandHotSet returns the workload with at least hotBasketCount hot baskets. A receipt has one
// transfer at a time, so the hot set divided by the latency limits the rate.
func (w Parameters) ExpandHotSet(hotBasketCount int) Parameters {
	totalCount, previousCount := w.countBaskets()
	w.hotBasketCount = max(previousCount, hotBasketCount)
	w.ReceiptCount = w.countReceipts(totalCount - previousCount + w.hotBasketCount)
	return w
}

// Validate checks the ranges of w's fields.
func (w Parameters) Validate() error {
	if err := w.validateShape(); err != nil {
		return err
	}
	switch {
	case w.LedgerCount < 2 || w.LedgerCount > label.MaxLedgers:
		return fmt.Errorf("%w: ledgers is %d, expected 2 to %d", ErrInvalidWorkload, w.LedgerCount, label.MaxLedgers)
	case w.BasketSize < 0 || w.BasketSize > receipt.MaxInputs:
		return fmt.Errorf("%w: basket size is %d, expected 1 to %d", ErrInvalidWorkload, w.BasketSize, receipt.MaxInputs)
	case w.IssuerCount < 0 || w.IssuerCount > w.LedgerCount:
		return fmt.Errorf("%w: issuers is %d, expected 1 to %d", ErrInvalidWorkload, w.IssuerCount, w.LedgerCount)
	case w.ReceiptCount < minBasketCount*max(w.BasketSize, 1) || w.ReceiptCount > maxGeneratedCount:
		return fmt.Errorf("%w: receipts is %d, expected %d to %d", ErrInvalidWorkload, w.ReceiptCount, minBasketCount*max(w.BasketSize, 1), maxGeneratedCount)
	case w.Rate < 0 || w.Seconds < 0 || float64(w.Rate)*float64(w.Seconds) > maxGeneratedCount:
		return fmt.Errorf("%w: rate is %d and seconds is %d, expected non-negative values with a product of at most %d",
			ErrInvalidWorkload, w.Rate, w.Seconds, maxGeneratedCount)
	case w.RateStep < 0 || w.RateStep > 0 && w.StepSeconds < 1:
		return fmt.Errorf("%w: rate step is %d and step seconds is %d, expected at least 0 and 1", ErrInvalidWorkload, w.RateStep, w.StepSeconds)
	case float64(w.RateStep)*float64(w.Seconds) > maxGeneratedCount || w.countTransfers() > maxGeneratedCount:
		return fmt.Errorf("%w: rate step is %d and burst factor is %d, which gives over %d transfers", ErrInvalidWorkload, w.RateStep, w.BurstFactor, maxGeneratedCount)
	case w.countMerges()*w.countMergeInputs() > maxGeneratedCount/2:
		return fmt.Errorf("%w: %d merges of %d inputs need over %d receipts", ErrInvalidWorkload, w.countMerges(), w.countMergeInputs(), maxGeneratedCount/2)
	case w.PartCount < 0 || w.Part < 0 || w.Part >= max(w.PartCount, 1):
		return fmt.Errorf("%w: part is %d and parts is %d, expected 0 <= part < parts", ErrInvalidWorkload, w.Part, w.PartCount)
	}
	return nil
}
