package gateway

import (
	"fmt"
	"strings"
	"testing"
)

func TestTradeFileMustFitInMemory(t *testing.T) {
	sdk, profile := newProfileWithoutReplicas(t)
	f := newFixtureWithPartSize(t, sdk, profile, 1)
	f.memory = newMemoryBudget(30 << 20)
	expectError := func(file, code, cause string) {
		t.Helper()
		if actual := f.sendRequest("batch", "", strings.NewReader(file))[0].Error; actual.Code != code || !strings.Contains(actual.Message, cause) {
			t.Errorf("error is %+v, expected %s with %q", actual, code, cause)
		}
	}
	expectError(strings.Repeat("{}\n", 20_000), "invalid_file", "MiB of memory")
	basket := `"to_ledger": 0, "receipts": ["a#1"`
	for index := range 999 {
		basket += fmt.Sprintf(`, "a#%d"`, index+2)
	}
	basket += "]"
	expectError(strings.Repeat(formatTrade("b", "transfer", basket), 50), "invalid_file", "MiB of memory")
	other := f.memory.newReservation("other")
	requireNoError(t, other.reserveBytes(9<<20))
	expectError(strings.Repeat("{}\n", 1000), "overloaded", "bytes of memory")
	other.releaseBytes()
	expectError(strings.Repeat("{}\n", 1000), "invalid_file", "line 1")
	if used := f.memory.requests.used; used != 0 {
		t.Errorf("%d bytes are still reserved, expected none", used)
	}
}
