package auditor

import (
	"context"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/common/transition"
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
	var proving auditquery.Observation
	for taken := a.takeSuspect(ctx, author); ctx.Err() == nil; {
		isFinished := true
		if !a.submitter.isAccused(author) {
			isFinished, proving = a.investigateObservation(ctx, taken.Observation), taken.Observation
		}
		// The observation that gave evidence stays, so that a restart submits it again.
		if ctx.Err() == nil && (!a.submitter.isAccused(author) || taken.Observation != proving) {
			a.finishSuspect(taken, isFinished)
		}
		taken = a.takeNextSuspect(ctx, taken)
	}
}

// finishSuspect queues a conflict again until every ledger has answered.
func (a *auditor) finishSuspect(finished suspect, isFinished bool) {
	a.progress.mutex.Lock()
	defer a.progress.mutex.Unlock()
	delete(a.progress.suspects, finished.Observation)
	if !isFinished && finished.class == observationConflicting {
		a.queueSuspect(finished, false)
	}
}

// takeNextSuspect lets another suspect follow each conflict, because conflicts can be invented, or stay unfinished forever.
func (a *auditor) takeNextSuspect(ctx context.Context, previous suspect) suspect {
	for _, queue := range []chan auditquery.Observation{a.suspects[previous.Author], a.oldSuspects[previous.Author]} {
		if previous.class == observationConflicting && len(queue) > 0 {
			return suspect{Observation: <-queue, class: observationSuspect}
		}
	}
	return a.takeSuspect(ctx, previous.Author)
}

// takeSuspect waits for the suspect of author that has the highest priority, or until ctx ends.
func (a *auditor) takeSuspect(ctx context.Context, author label.LedgerID) suspect {
	for {
		a.progress.mutex.Lock()
		taken, found := a.conflicts[author].takeConflict()
		a.progress.mutex.Unlock()
		if found {
			return taken
		}
		oldSuspects := a.oldSuspects[author]
		if len(a.suspects[author]) > 0 {
			oldSuspects = nil
		}
		select {
		case <-a.conflicts[author].added:
			continue
		case <-ctx.Done():
		case taken.Observation = <-a.suspects[author]:
		case taken.Observation = <-oldSuspects:
		}
		taken.class = observationSuspect
		return taken
	}
}

// investigateObservation reports whether it has proven the author dishonest, or every other ledger has answered.
func (a *auditor) investigateObservation(ctx context.Context, observation auditquery.Observation) (isFinished bool) {
	for attempt := 0; attempt < maxInvestigationAttempts && !isFinished; attempt++ {
		_, silent := a.collectEvidence(ctx, observation.Subject, label.NewSet(observation.Author))
		if a.submitter.isAccused(observation.Author) {
			return true
		}
		isFinished = silent.IsSubsetOf(label.NewSet(observation.Author))
		timing.Sleep(ctx, investigationInterval)
	}
	if !observation.Subject.IsOrder() {
		a.checkLiveCopies(ctx, observation.Subject.Receipt)
	}
	return isFinished
}

// collectEvidence asks every replica for the statements that decide subject, and reports the evidence against each
// author as it arrives. isFirst is as for reportEvidence. silent holds the ledgers of which no honest replica may have answered.
// It returns once a quorum of each ledger outside optional has answered, so that no single replica delays every search.
func (a *auditor) collectEvidence(ctx context.Context, subject proof.Subject, optional label.Set) (isFirst bool, silent label.Set) {
	attempt, cancel := context.WithTimeout(ctx, investigationTimeout)
	defer cancel()
	silent = a.archives.Keyring().RemainingLedgers()
	results := callReplicas(silent, func(replica proof.ReplicaID) ([]verifiedStatement, error) {
		statements, err := a.queryStatements(attempt, replica, auditquery.QueryDecisions, subject)
		if err != nil {
			return nil, err
		}
		return a.newStatementVerifier(replica).verifyStatements(attempt, statements)
	})
	decisions, answerCounts := decisionTable{}, map[label.LedgerID]int{}
	awaited := silent.Subtract(optional)
	for index := 0; index < cap(results) && !awaited.IsEmpty(); index++ {
		result := <-results
		for _, statement := range result.value {
			parsed, err := transition.ParseStatement(statement.Network(), statement.Author(), statement.Message)
			isFirst = err == nil && a.reportConflicts(ctx, decisions, subject, statement, parsed) || isFirst
		}
		if result.err != nil {
			continue
		}
		answerCounts[result.replica.Ledger]++
		if answerCounts[result.replica.Ledger] > proof.MaxFaultyReplicas {
			silent.Remove(result.replica.Ledger)
		}
		if answerCounts[result.replica.Ledger] == proof.QuorumSize {
			awaited.Remove(result.replica.Ledger)
		}
	}
	return isFirst, silent
}
