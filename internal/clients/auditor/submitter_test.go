package auditor

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/proof"
)

func TestEvidenceIsResubmittedUntilEveryLedgerHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 10 * time.Minute
		startTime, attemptCount := time.Now(), 0
		var completedAfter []time.Duration
		s := submitter{logger: slog.New(slog.DiscardHandler)}
		// At first no ledger answers, and then all but one.
		s.submitToAll = func(ctx context.Context, _ proof.Accusation) (incident.Submission, error) {
			attemptCount++
			if attemptCount == 1 {
				<-ctx.Done()
				return incident.Submission{}, ctx.Err()
			}
			if time.Since(startTime) < outage {
				return incident.Submission{Failures: make([]incident.Failure, 1)}, nil
			}
			completedAfter = append(completedAfter, time.Since(startTime))
			return incident.Submission{}, nil
		}
		accusation := &proof.Declaration{Ledger: 3}
		if first, second := s.submitEvidence(t.Context(), accusation), s.submitEvidence(t.Context(), accusation); !first || second {
			t.Errorf("isFirst is %t and then %t, expected true and then false", first, second)
		}
		time.Sleep(time.Hour)
		synctest.Wait()
		if len(completedAfter) != 1 || completedAfter[0] > outage+resubmissionInterval {
			t.Errorf("all ledgers committed after %v, expected once within %v of %v", completedAfter, resubmissionInterval, outage)
		}
	})
}
