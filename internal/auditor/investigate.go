package auditor

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/auditfeed"
	"github.com/tevora-clearing/tessera/internal/incident"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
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
	for {
		select {
		case <-ctx.Done():
			return
		case claim := <-a.suspects[author]:
			if evidence == nil {
				evidence = a.investigateClaim(ctx, claim)
			}
		}
	}
}

func (a *auditor) investigateClaim(ctx context.Context, claim auditfeed.Claim) *proof.Evidence {
	for range maxInvestigationAttempts {
		evidence, isComplete := a.collectEvidence(ctx, claim.Subject)
		if evidence != nil {
			a.submitEvidence(ctx, evidence)
			if evidence.Accused() == claim.Author {
				return evidence
			}
		}
		if sleepFor(ctx, investigationInterval); isComplete || evidence != nil {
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
	ctx, cancel := context.WithTimeout(ctx, investigationTimeout)
	defer cancel()
	body, _ := json.Marshal(subject) // A Subject always marshals.
	type answer struct {
		ledger label.LedgerID
		body   []byte
	}
	answerCounts := make([]int, len(a.client.Manifest().Ledgers))
	answers := make(chan answer, len(answerCounts)*proof.ReplicaCount)
	for index := range cap(answers) {
		replica := proof.ReplicaID{Ledger: label.LedgerID(index / proof.ReplicaCount), Index: uint8(index % proof.ReplicaCount)}
		go func() {
			result, _ := a.client.QueryReplica(ctx, replica, auditfeed.QueryDecisions, body) // An empty result does not parse.
			answers <- answer{replica.Ledger, result}
		}()
	}
	var statements []proof.StatementProof
	for range cap(answers) {
		received := <-answers
		relay, err := proof.ParseRelay(received.body)
		if err != nil {
			continue
		}
		answerCounts[received.ledger]++
		for _, statement := range relay.Statements {
			if statement.Verify(a.client.Keyring()) != nil {
				continue
			}
			if evidence := proof.FindConflict(a.client.Keyring(), &statement, statements); evidence != nil {
				return evidence, true
			}
			statements = append(statements, statement)
		}
	}
	return nil, slices.Min(answerCounts) > proof.MaxFaultyReplicas
}

// submitEvidence retries until a ledger other than the accused one has committed evidence.
func (a *auditor) submitEvidence(ctx context.Context, evidence *proof.Evidence) {
	description, _ := evidence.Explain(a.client.Keyring())
	a.logger.Error("found evidence of a dishonest ledger", "accused", evidence.Accused(), "description", description)
	a.evidenceCount.Inc()
	if a.submitUntil(ctx, evidence, investigationInterval, false) {
		return
	}
	// The ledgers that have it so far may collude with the accused one and not forward it.
	if _, isRepeating := a.repeatedAccusations.LoadOrStore(evidence.Accused(), true); !isRepeating {
		go a.submitUntil(ctx, evidence, resubmissionInterval, true)
	}
}

// resubmissionInterval is the period at which evidence goes to ledgers that have not committed it.
const resubmissionInterval = 3 * time.Second

// submitUntil submits evidence until one ledger or, with needsAll, every ledger
// but the accused one has committed it. It reports whether all have.
func (a *auditor) submitUntil(ctx context.Context, evidence *proof.Evidence, interval time.Duration, needsAll bool) bool {
	for ; ctx.Err() == nil; sleepFor(ctx, interval) {
		attempt, cancel := context.WithTimeout(ctx, investigationTimeout)
		result, err := incident.SubmitAccusation(attempt, a.client, evidence)
		if cancel(); err != nil {
			a.logger.Warn("cannot submit evidence; retrying", "accused", evidence.Accused(), "error", err)
		} else if isComplete := len(result.Failures) == 0; isComplete || !needsAll {
			return isComplete
		}
	}
	return false
}

// checkLiveCopies raises an alarm if id is ACTIVE and untainted at two ledgers.
// Versions never repeat, so copies that two successive rounds of reads both
// show were live at the same moment.
func (a *auditor) checkLiveCopies(ctx context.Context, id receipt.ID) {
	first := a.readActiveVersions(ctx, id)
	if len(first) < 2 {
		return
	}
	var controllers label.Set
	for ledger, version := range a.readActiveVersions(ctx, id) {
		if earlier, found := first[ledger]; found && earlier == version {
			controllers.Add(ledger)
		}
	}
	if controllers.Len() > 1 {
		a.alarmCount.Inc()
		a.logger.Error("alarm: a receipt is live at several ledgers and no evidence exists", "receipt", id, "controllers", controllers)
	}
}

func (a *auditor) readActiveVersions(ctx context.Context, id receipt.ID) map[label.LedgerID]uint64 {
	ctx, cancel := context.WithTimeout(ctx, investigationTimeout)
	defer cancel()
	views, errs := incident.CallLedgers(a.client.Keyring().LedgerCount(), func(ledger label.LedgerID) ([]message.ReceiptView, error) { return a.client.Read(ctx, ledger, id) })
	versions := map[label.LedgerID]uint64{}
	for ledger := range views {
		if errs[ledger] == nil && views[ledger][0].Status == message.StatusActive && views[ledger][0].TaintedBy.IsEmpty() {
			versions[label.LedgerID(ledger)] = views[ledger][0].State.Version
		}
	}
	return versions
}
