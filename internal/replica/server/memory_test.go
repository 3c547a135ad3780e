package server

import "testing"

func TestOnlyADedicatedMachineGetsLargerBuffers(t *testing.T) {
	for _, testCase := range []struct {
		totalGiB, expectedMiB int64
		isShared              bool
	}{{1, 64 + 32 + 128 + 32, false}, {8, 3*256 + 128, false}, {64, 512 + 128 + 1024 + 256, false}, {64, 64 + 8 + 128 + 8, true}} {
		budget := newMemoryBudget(testCase.totalGiB<<30, testCase.isShared)
		bufferBytes := int64(budget.pendingBytes+budget.recentEventBytes) + budget.recentCommitBytes + budget.heap.MaxExtraBytes
		if bufferBytes != testCase.expectedMiB<<20 {
			t.Errorf("the buffers of %+v are %+v", testCase, budget)
		}
	}
}
