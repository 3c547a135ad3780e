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
		var claim auditfeed.Claim
		oldSuspects := a.oldSuspects[author]
		if len(a.suspects[author]) > 0 {
			oldSuspects = nil
		}
		select {
		case <-ctx.Done():
			return
		case claim = <-a.suspects[author]:
		case claim = <-oldSuspects:
		}
		if evidence == nil {
			evidence = a.investigateClaim(ctx, claim)
		}
	}
}

func (a *auditor) investigateClaim(ctx context.Context, claim auditfeed.Claim) *proof.Evidence {
	for range maxInvestigationAttempts {
		evidence, isComplete := a.collectEvidence(ctx, claim.Subject)
		if evidence != nil {
			a.reportEvidence(ctx, evidence)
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

func (a *auditor) reportEvidence(ctx context.Context, evidence *proof.Evidence) {
	if a.submitter.submitEvidence(ctx, evidence) {
		description, _ := evidence.Explain(a.client.Keyring())
		a.logger.Error("found evidence of a dishonest ledger", "accused", evidence.Accused(), "description", description)
		a.evidenceCount.Inc()
	}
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
