package auditor

import (
	"runtime"
	"testing"
)

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func TestFullRecentMapStopsGrowing(t *testing.T) {
	const generationSize, generationCount = 64 * 855, 40
	emptyBytes, entries, key := measureHeap(), newRecentMap[versionRange](2*generationSize), uint64(0)
	addGenerations := func(count int) (usedBytes float64) {
		for range count * generationSize {
			key++
			entries.addKey(key)
		}
		return measureHeap() - emptyBytes
	}
	fullBytes := addGenerations(2)
	if laterBytes := addGenerations(generationCount); laterBytes > 1.3*fullBytes {
		t.Errorf("%d entries take %.0f bytes after %d generations, expected about the first %.0f", entries.countEntries(), laterBytes, generationCount, fullBytes)
	}
}
