package auditor

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// resubmissionInterval is the period at which evidence goes to ledgers that have not committed it.
const resubmissionInterval = 3 * time.Second

// relayInterval is the period at which an auditor looks for accusations that a ledger has reported to its client.
const relayInterval = 250 * time.Millisecond

// submitter gets evidence committed. It is safe for concurrent use.
type submitter struct {
	// submitToAll makes one attempt at every ledger but the accused one. It fails if none commits.
	submitToAll func(context.Context, proof.Accusation) (incident.Submission, error)
	logger      *slog.Logger
	// accused holds the ledgers whose evidence has been taken.
	accused     sync.Map
	submissions sync.WaitGroup
}

func (s *submitter) isAccused(ledger label.LedgerID) bool {
	_, found := s.accused.Load(ledger)
	return found
}

// relayAccusations submits each result of listAccusations to all ledgers, until ctx ends. A ledger that is
// cut off cannot forward its evidence, and most clients do not ask it. An auditor is connected to all.
func (s *submitter) relayAccusations(ctx context.Context, listAccusations func() []proof.Accusation) {
	relay := &submitter{submitToAll: s.submitToAll, logger: s.logger} // s.accused has only the auditor's own findings.
	defer relay.submissions.Wait()
	for timing.Sleep(ctx, relayInterval) {
		for _, accusation := range listAccusations() {
			if !s.isAccused(accusation.Accused()) {
				relay.submitEvidence(ctx, accusation)
			}
		}
	}
}

// submitEvidence submits the first evidence against a ledger in the background,
// until every other ledger has committed it. Those that have it so far may
// collude with the accused one and not forward it.
func (s *submitter) submitEvidence(ctx context.Context, evidence proof.Accusation) (isFirst bool) {
	if _, isRepeated := s.accused.LoadOrStore(evidence.Accused(), true); isRepeated {
		return false
	}
	s.submissions.Go(func() {
		for ctx.Err() == nil {
			attempt, cancel := context.WithTimeout(ctx, investigationTimeout)
			result, err := s.submitToAll(attempt, evidence)
			cancel()
			switch {
			case err != nil:
				s.logger.Warn("cannot submit evidence; retrying", "accused", evidence.Accused(), "error", err)
				timing.Sleep(ctx, investigationInterval)
			case len(result.Failures) > 0:
				timing.Sleep(ctx, resubmissionInterval)
			default:
				return
			}
		}
	})
	return true
}
