package tracking

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
)

func TestLateWatchWaitsForRejectionOfOnlySource(t *testing.T) {
	host := newFakeHost(t, destinationLedger, 0, 0)
	host.AddOperation(1, &Operation{Context: t.Context(), ExpiresAt: startTime - time.Minute}, label.NewSet(sourceLedger), destinationLedger)
	expireEntry := func(m *Machine, entry sentEntry) {
		m.HandleNotFound(entry.replica, &api.NotFound{Tag: entry.tag, Covered: true})
	}
	host.runFor(sourceProofTimeout/2, expireEntry)
	if len(host.results) != 0 {
		t.Fatalf("results are %v before the source has answered, expected none", host.results)
	}
	host.runFor(sourceProofTimeout, expireEntry)
	if !slices.Equal(host.results, []Result{Expired}) {
		t.Errorf("results are %v, expected Expired", host.results)
	}
}
