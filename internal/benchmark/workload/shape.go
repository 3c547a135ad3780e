package workload

import (
	"cmp"
	"fmt"

	"github.com/tevora-clearing/tessera/receipt"
)

// burstPeriodSeconds is the distance between two seconds of a burst.
const burstPeriodSeconds = 5

// Shape varies the standard workload, which is its zero value. RegisterFlags describes the fields.
type Shape struct {
	HotPercent, MergePercent, SplitPercent int
	MergeInputCount, BurstFactor           int
	IsUniform, HasOnlyOrders               bool
}

// FlagSet is a set of package flag or pflag.
type FlagSet interface {
	IntVar(target *int, name string, value int, usage string)
	BoolVar(target *bool, name string, value bool, usage string)
}

// RegisterFlags adds one flag for each field of s.
func (s *Shape) RegisterFlags(flags FlagSet) {
	flags.IntVar(&s.HotPercent, "hot-percent", defaultHotPercent, "share of the receipts that are hot")
	flags.IntVar(&s.MergePercent, "merge-percent", 0, "share of the rate that is merges of new receipts instead of transfers")
	flags.IntVar(&s.SplitPercent, "split-percent", 0, "share of the rate that is splits of merged receipts instead of transfers")
	flags.IntVar(&s.MergeInputCount, "merge-inputs", defaultMergeInputCount, "inputs of each merge, and outputs of each split")
	flags.IntVar(&s.BurstFactor, "burst-factor", 1, "multiplies the rate in every fifth second")
	flags.BoolVar(&s.IsUniform, "uniform", false, "draw ledgers and owners uniformly")
	flags.BoolVar(&s.HasOnlyOrders, "only-orders", false, "omit the reads, and the merges that are not part of the rate")
}

func (s Shape) countMergeInputs() int { return cmp.Or(s.MergeInputCount, defaultMergeInputCount) }

func (s Shape) selectExponent(standard float64) float64 {
	if s.IsUniform {
		return 0
	}
	return standard
}

// countReplacements returns how many of the first orderCount orders of the rate are merges and splits.
func (s Shape) countReplacements(orderCount int) (mergeCount, splitCount int) {
	percent := s.MergePercent + s.SplitPercent
	totalCount := orderCount * percent / 100
	mergeCount = totalCount * s.MergePercent / max(percent, 1)
	return mergeCount, totalCount - mergeCount
}

func (s Shape) validateShape() error {
	const maxBurstFactor = 100
	switch {
	case s.HotPercent < 0 || s.HotPercent > 100:
		return fmt.Errorf("%w: hot percent is %d, expected 1 to 100", ErrInvalidWorkload, s.HotPercent)
	case min(s.MergePercent, s.SplitPercent) < 0 || s.MergePercent > 100-s.SplitPercent:
		return fmt.Errorf("%w: merge percent is %d and split percent is %d, expected non-negative values with a sum of at most 100",
			ErrInvalidWorkload, s.MergePercent, s.SplitPercent)
	case s.countMergeInputs() < 2 || s.MergeInputCount > receipt.MaxInputs:
		return fmt.Errorf("%w: merge inputs is %d, expected 2 to %d", ErrInvalidWorkload, s.MergeInputCount, receipt.MaxInputs)
	case s.BurstFactor < 0 || s.BurstFactor > maxBurstFactor:
		return fmt.Errorf("%w: burst factor is %d, expected 1 to %d", ErrInvalidWorkload, s.BurstFactor, maxBurstFactor)
	}
	return nil
}
