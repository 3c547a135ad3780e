package auditor

import (
	"context"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/proof"
)

// decisionTable holds the smallest known statement of each decision.
type decisionTable map[challenge.ConflictClass]map[challenge.Decision]verifiedStatement

// reportConflicts adds the decision of subject in statement to decisions, and reports the evidence
// that it forms with them. parsed is the statement's message. isFirst is as for reportEvidence.
func (a *auditor) reportConflicts(
	ctx context.Context, decisions decisionTable, subject proof.Subject, statement verifiedStatement, parsed *transition.Statement,
) (isFirst bool) {
	decision, found := challenge.ExtractDecision(parsed, subject)
	known, isKnown := decisions[decision.Class][decision]
	if !found || isKnown && len(known.Message) <= len(statement.Message) || a.submitter.isAccused(parsed.Author) {
		return false
	}
	if decisions[decision.Class] == nil {
		decisions[decision.Class] = map[challenge.Decision]verifiedStatement{}
	}
	decisions[decision.Class][decision] = statement
	for otherDecision, other := range decisions[decision.Class] {
		if otherDecision == decision {
			continue
		}
		epochChains := [2][]byte{other.epochChain, statement.epochChain}
		evidence := proof.FindEvidenceWithEpochs(a.archives.Keyring(), epochChains, other.StatementProof, statement.StatementProof)
		if evidence != nil && a.reportEvidence(ctx, evidence) {
			return true
		}
	}
	return false
}

// reportEvidence submits evidence if it is the first against its ledger that fits in a request.
func (a *auditor) reportEvidence(ctx context.Context, evidence *proof.Evidence) (isFirst bool) {
	description, _ := evidence.VerifyAndDescribe(a.archives.Keyring())
	logger := a.logger.With("accused", evidence.Accused(), "description", description)
	if err := proof.CheckAccusationLimits(evidence); err != nil {
		a.alarmCount.Inc()
		logger.Error("alarm: discarding evidence that fits in no request; the authority can declare the ledger faulty", "error", err)
		return false
	}
	isFirst = a.submitter.submitEvidence(ctx, evidence)
	if isFirst {
		logger.Error("found evidence of a dishonest ledger")
		a.evidenceCount.Inc()
	}
	return isFirst
}
