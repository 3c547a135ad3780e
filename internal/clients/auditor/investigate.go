package auditor

import (
	"context"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	investigationTimeout = 5 * time.Second
	// investigationInterval separates two investigations of one author, each of
	// which searches every archive.
	investigationInterval = time.Second
	// maxInvestigationAttempts bounds the repetitions of an investigation that a ledger did not answer.
	maxInvestigationAttempts = 3
)

// investigateAuthor examines the suspect observations of author until it is proven dishonest.
func (a *auditor) investigateAuthor(ctx context.Context, author label.LedgerID) {
	var evidence *proof.Evidence
	var investigated auditquery.Observation
	for observation := a.takeSuspect(ctx, author); ctx.Err() == nil; observation = a.takeSuspect(ctx, author) {
		if evidence == nil {
			evidence, investigated = a.investigateObservation(ctx, observation), observation
		}
		if ctx.Err() == nil && (evidence == nil || observation != investigated) {
			a.progress.removeSuspect(observation)
		}
	}
}

// takeSuspect waits for the queued observation of author that has the highest priority, or until ctx ends.
func (a *auditor) takeSuspect(ctx context.Context, author label.LedgerID) (observation auditquery.Observation) {
	for _, queue := range []chan auditquery.Observation{a.conflicts[author], a.suspects[author]} {
		if len(queue) > 0 {
			return <-queue
		}
	}
	select {
	case <-ctx.Done():
	case observation = <-a.conflicts[author]:
	case observation = <-a.suspects[author]:
	case observation = <-a.oldSuspects[author]:
	}
	return observation
}

func (a *auditor) investigateObservation(ctx context.Context, observation auditquery.Observation) *proof.Evidence {
	for range maxInvestigationAttempts {
		evidence, isComplete := a.collectEvidence(ctx, observation.Subject)
		if evidence != nil {
			a.reportEvidence(ctx, evidence)
			if evidence.Accused() == observation.Author {
				return evidence
			}
		}
		timing.Sleep(ctx, investigationInterval)
		if isComplete || evidence != nil {
			break
		}
	}
	if !observation.Subject.IsOrder() {
		a.checkLiveCopies(ctx, observation.Subject.Receipt)
	}
	return nil
}

// collectEvidence asks every replica for the statements that decide subject, until
// two conflict. isComplete reports whether an honest replica of each ledger answered.
func (a *auditor) collectEvidence(ctx context.Context, subject proof.Subject) (evidence *proof.Evidence, isComplete bool) {
	var statements []proof.StatementProof
	isComplete = a.collectStatements(ctx, investigationTimeout, auditquery.QueryDecisions, subject, func(statement proof.StatementProof) bool {
		evidence = proof.FindConflict(a.client.Keyring(), &statement, statements)
		statements = append(statements, statement)
		return evidence == nil
	})
	return evidence, isComplete
}

func (a *auditor) reportEvidence(ctx context.Context, evidence *proof.Evidence) (isFirst bool) {
	isFirst = a.submitter.submitEvidence(ctx, evidence)
	if isFirst {
		description, _ := evidence.VerifyAndDescribe(a.client.Keyring())
		a.logger.Error("found evidence of a dishonest ledger", "accused", evidence.Accused(), "description", description)
		a.evidenceCount.Inc()
	}
	return isFirst
}
