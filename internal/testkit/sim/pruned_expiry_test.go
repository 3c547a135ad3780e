package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/message"
)

func TestExpiryIsProvenByAShortArchive(t *testing.T) { expectProvenExpiry(t, func(scenario) {}) }

// Neither a peer nor a backup supplies the index of pruned blocks.
func TestExpiryIsProvenAfterReplacedDisks(t *testing.T) {
	knownbug.ExpectFailure(t, "ended the order as pruned", func(t *testing.T) {
		expectProvenExpiry(t, func(s scenario) { s.replaceDisks(s.Replicas(source)) })
	})
}

// The simulated client knows no earlier height, like a gateway after a restart.
func expectProvenExpiry(t *testing.T, afterPruning func(scenario)) {
	options := DefaultOptions(1).WithFrequentSnapshots()
	options.Storage.RetentionBytes = 16 << 10
	runScenario(t, options, func(s scenario) {
		state := s.issueReceipt(source)
		s.pruneThroughHeight(source, 1)
		afterPruning(s)
		call := s.Await(s.SubmitTransfer(state, source, -2*time.Second))
		s.expect(call.Event.Reason == message.ReasonExpired, "the outcome is %+v, expected an expiry", call.Event)
		s.expect(s.Coverage["client.ExpiriesFromArchive"] == 1, "the client has ended the order as pruned, expected a proven expiry")
	})
}
