package auditor

import (
	"context"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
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

// investigateAuthor examines the suspect claims of author until it is proven dishonest.
func (a *auditor) investigateAuthor(ctx context.Context, author label.LedgerID) {
	var evidence *proof.Evidence
	for claim := a.takeSuspect(ctx, author); ctx.Err() == nil; claim = a.takeSuspect(ctx, author) {
		if evidence == nil {
			evidence = a.investigateClaim(ctx, claim)
		}
	}
}

// takeSuspect waits for the queued claim of author that has the highest priority, or until ctx ends.
func (a *auditor) takeSuspect(ctx context.Context, author label.LedgerID) (claim auditquery.Claim) {
	for _, queue := range []chan auditquery.Claim{a.conflicts[author], a.suspects[author]} {
		if len(queue) > 0 {
			return <-queue
		}
	}
	select {
	case <-ctx.Done():
	case claim = <-a.conflicts[author]:
	case claim = <-a.suspects[author]:
	case claim = <-a.oldSuspects[author]:
	}
	return claim
}

func (a *auditor) investigateClaim(ctx context.Context, claim auditquery.Claim) *proof.Evidence {
	for range maxInvestigationAttempts {
		evidence, isComplete := a.collectEvidence(ctx, claim.Subject)
		if evidence != nil {
			a.reportEvidence(ctx, evidence)
			if evidence.Accused() == claim.Author {
				return evidence
			}
		}
		sleepFor(ctx, investigationInterval)
		if isComplete || evidence != nil {
			break
		}
	}
	if !claim.Subject.IsOrder() {
		a.checkLiveCopies(ctx, claim.Subject.Receipt)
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
		description, _ := evidence.Explain(a.client.Keyring())
		a.logger.Error("found evidence of a dishonest ledger", "accused", evidence.Accused(), "description", description)
		a.evidenceCount.Inc()
	}
	return isFirst
}
