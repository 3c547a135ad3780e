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
	host.AddOperation(1, &Operation{Destination: destinationLedger, Context: t.Context(), ExpiresAt: startTime - time.Minute}, label.NewSet(sourceLedger))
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

func TestLateWatchEndsEarlyIfTheOnlySourceIsPruned(t *testing.T) {
	for prunedCount, expected := range map[uint8][]Result{1: nil, 2: {Expired}, 4: {Expired}} {
		source, destination := newFakeHost(t, sourceLedger, 0, 0), newFakeHost(t, destinationLedger, 0, 0)
		operation := &Operation{Destination: destinationLedger, Context: t.Context(), ExpiresAt: startTime - time.Minute}
		for _, host := range []*fakeHost{source, destination} {
			host.AddOperation(1, operation, label.NewSet(sourceLedger))
		}
		const callTimeout = 3 * time.Second
		source.runFor(callTimeout, func(m *Machine, entry sentEntry) {
			if entry.replica < prunedCount {
				m.HandleNotFound(entry.replica, &api.NotFound{Tag: entry.tag})
			}
		})
		destination.runFor(callTimeout, expireEntry)
		if results := slices.Concat(source.results, destination.results); !slices.Equal(results, expected) {
			t.Errorf("results with %d pruned replicas are %v, expected %v", prunedCount, results, expected)
		}
	}
}
