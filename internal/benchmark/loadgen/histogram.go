package loadgen

import (
	"math"
	"math/bits"
	"time"
)

// mantissaBits gives 64 buckets per power of two: a relative error below 1.6%.
const mantissaBits = 6

// Histogram counts durations in log-linear buckets of microseconds.
type Histogram struct {
	Buckets []uint64      `json:"buckets"`
	Count   uint64        `json:"count"`
	Max     time.Duration `json:"max_ns"`
}

func (h *Histogram) addDuration(duration time.Duration) {
	microseconds := uint64(max(duration.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-mantissaBits-1, 0)
	h.addToBucket(shift<<mantissaBits+int(microseconds>>shift), 1)
	h.Max = max(h.Max, duration)
}

func (h *Histogram) addToBucket(index int, count uint64) {
	if missing := index + 1 - len(h.Buckets); missing > 0 {
		h.Buckets = append(h.Buckets, make([]uint64, missing)...)
	}
	h.Buckets[index] += count
	h.Count += count
}

func (h *Histogram) addHistogram(other *Histogram) {
	for index, count := range other.Buckets {
		h.addToBucket(index, count)
	}
	h.Max = max(h.Max, other.Max)
}

// computeQuantile returns the upper bound of the quantile's bucket, so it never understates.
func (h *Histogram) computeQuantile(quantile float64) time.Duration {
	rank := uint64(math.Ceil(quantile * float64(h.Count)))
	for index, count := range h.Buckets {
		if rank <= count {
			shift := max(index>>mantissaBits-1, 0)
			return min(time.Duration(index-shift<<mantissaBits+1)<<shift*time.Microsecond, h.Max)
		}
		rank -= count
	}
	return h.Max
}
