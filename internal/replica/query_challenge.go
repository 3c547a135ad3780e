package replica

import (
	"fmt"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func init() {
	registerQuery(auditquery.QueryMoves, (*Replica).handleMovesQuery)
	registerQuery(auditquery.QueryAnswer, (*Replica).handleAnswerQuery)
}

func (r *Replica) handleMovesQuery(q query) {
	var id receipt.ID
	if !r.requireLedgerAccess(q) || !r.parseQuery(q, &id) {
		return
	}
	archive := r.detection.archive
	r.answerInBackground(q, func() ([]byte, api.ErrorCode, error) {
		statements, err := archive.FindMoves(id, maxDecisionBlocks)
		return (&proof.Relay{Statements: statements}).AppendTo(nil), classifyArchiveError(err), err
	})
}

func (r *Replica) handleAnswerQuery(q query) {
	var gap challenge.Gap
	if !r.requireLedgerAccess(q) || !r.parseQuery(q, &gap) {
		return
	}
	if gap.Exporter != r.config.ID.Ledger {
		r.respondWithError(q.replyAddress, api.ErrorCode_INVALID, fmt.Errorf("exporter is %d, this is ledger %d", gap.Exporter, r.config.ID.Ledger))
		return
	}
	challenges := r.detection.challenges
	r.answerInBackground(q, func() (body []byte, _ api.ErrorCode, _ error) {
		answer := challenges.FindAnswer(gap)
		if answer != nil {
			body = answer.AppendTo(nil)
		}
		return body, 0, nil
	})
}
