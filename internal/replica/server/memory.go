package server

import (
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// computeReceiptMemoryBytes returns three quarters of the lower of the machine's memory and the cgroup's limit.
func computeReceiptMemoryBytes() int64 {
	totalBytes := uint64(math.MaxInt64)
	for _, getLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		limit, err := getLimit()
		if err == nil { // Otherwise the platform has no such limit.
			totalBytes = min(totalBytes, limit)
		}
	}
	return int64(totalBytes / 4 * 3)
}
