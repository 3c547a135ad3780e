package heapsize

import (
	"math"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// runtimePercent is the part of the memory that the Go runtime may use. Pebble allocates outside of it.
const runtimePercent = 70

// ReadMemoryBytes returns the lower of the machine's memory and the cgroup's limit.
func ReadMemoryBytes() int64 {
	totalBytes := uint64(math.MaxInt64)
	for _, getLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		limit, err := getLimit()
		if err == nil { // Otherwise the platform has no such limit.
			totalBytes = min(totalBytes, limit)
		}
	}
	return int64(totalBytes)
}

func getRuntimeLimit() int64 {
	return min(ReadMemoryBytes()/100*runtimePercent, debug.SetMemoryLimit(-1))
}

// ReadUsableBytes returns ReadMemoryBytes, or less if the user has set a lower GOMEMLIMIT.
func ReadUsableBytes() int64 { return getRuntimeLimit() / runtimePercent * 100 }

// ApplyMemoryLimit makes the garbage collector keep the process within ReadUsableBytes.
func ApplyMemoryLimit() { debug.SetMemoryLimit(getRuntimeLimit()) }
