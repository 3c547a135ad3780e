package auditor

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"

	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxMoveRounds ends an investigation in which a replica sends pages without end. The path is then investigated again.
	maxMoveRounds = 60
	// maxGapProofBytes leaves room in a request for the rest of a challenge.
	maxGapProofBytes = message.MaxPayloadSize - 16<<10
)

// investigateMoves challenges each exporter of receipt id that cannot answer one of its gaps.
// isFinished is false if a ledger did not list all its moves, or a gap needs another attempt.
func (a *auditor) investigateMoves(ctx context.Context, id receipt.ID) (isFinished, hasChallenged bool) {
	search, checks := a.newMoveSearch(id), map[label.LedgerID]*gapCheck{}
	defer search.releaseQuota()
	for round, timeout := 1, firstMovesTimeout; ; round, timeout = round+1, investigationTimeout {
		advancing := search.collectMoves(ctx, timeout)
		isFinished = search.listIncompleteLedgers().IsEmpty()
		isLastRound := isFinished || round > 1 && advancing.IsEmpty() || round == maxMoveRounds
		exporters := listGapExporters(id, search.statements)
		var disconnected map[label.LedgerID][]challenge.ProvenGap
		if isLastRound {
			disconnected = listDisconnectedGaps(id, search.statements)
		}
		for issuer := range disconnected {
			exporters.Add(issuer)
		}
		exporters = exporters.Intersect(a.archives.Keyring().RemainingLedgers())
		for exporter := range exporters.All() {
			if checks[exporter] == nil {
				checks[exporter] = &gapCheck{auditor: a, id: id, exporter: exporter, isChecked: map[string]bool{}, histories: map[label.LedgerID]*ledgerHistory{}}
			}
		}
		incident.CallLedgers(exporters, func(exporter label.LedgerID) (struct{}, error) {
			// Each export of a ledger that has not listed its arrivals yet looks like a gap.
			gapLimit := 1
			if isLastRound {
				gapLimit = math.MaxInt
			}
			checks[exporter].checkGaps(ctx, search.statements, gapLimit)
			checks[exporter].reportContradictions(ctx, disconnected[exporter])
			return struct{}{}, nil
		})
		if isLastRound {
			for _, check := range checks {
				isFinished, hasChallenged = isFinished && !check.needsRetry, hasChallenged || check.hasChallenged
			}
			return isFinished && !search.hasUnverifiedMoves() && !search.lacksSharedQuota, hasChallenged
		}
	}
}

func listGapExporters(id receipt.ID, statements []proof.StatementProof) (exporters label.Set) {
	for _, gap := range challenge.FindGaps(id, statements) {
		exporters.Add(gap.Exporter)
	}
	return exporters
}

// gapCheck asks one exporter about its gaps of one receipt.
type gapCheck struct {
	*auditor
	id       receipt.ID
	exporter label.LedgerID
	// isChecked has the encoding of each gap that this investigation has handled.
	isChecked map[string]bool
	histories map[label.LedgerID]*ledgerHistory

	isUnreachable, needsRetry, hasChallenged bool
}

// checkGaps handles up to gapLimit new gaps. No answer to one of them excuses another.
func (c *gapCheck) checkGaps(ctx context.Context, statements []proof.StatementProof, gapLimit int) {
	statements = slices.Clone(statements)
	for gaps := c.listGaps(statements); len(gaps) > 0 && gapLimit > 0 && ctx.Err() == nil && !c.submitter.isAccused(c.exporter); gapLimit-- {
		gap := gaps[0]
		logger := c.logger.With("exporter", gap.Exporter, "receipt", c.id, "first_version", gap.FirstVersion, "second_version", gap.SecondVersion)
		c.isChecked[string(gap.AppendTo(nil))], gaps = true, gaps[1:]
		answer := c.requestAnswer(ctx, &gap.Gap)
		switch size := len((&proof.Relay{Statements: gap.Statements}).AppendTo(nil)); {
		case answer != nil && answer.Arrival != nil:
			// If the exporter has returned that order, the gap comes back with this Return.
			statements = append(statements, *answer.Arrival)
			gaps = c.listGaps(statements)
		case size > maxGapProofBytes:
			c.alarmCount.Inc()
			logger.Error("alarm: the proof of a version gap fits in no request", "bytes", size, "limit_bytes", maxGapProofBytes)
			statements = removeLargest(statements, gap.Statements)
			gaps = c.listGaps(statements)
		default:
			c.maybeChallenge(ctx, gap, answer != nil, logger)
		}
	}
}

// listGaps omits each Return without its Export, because a gap lists only so many, and the exporter can invent any number.
func (c *gapCheck) listGaps(statements []proof.StatementProof) []challenge.ProvenGap {
	var selected []proof.StatementProof
	var exportedOrders []receipt.OrderID
	returns := map[receipt.OrderID][]proof.StatementProof{}
	var parsed transition.Statement
	for _, statement := range statements {
		switch {
		case parsed.Parse(statement.Network(), statement.Author(), statement.Message) != nil:
		case parsed.Kind == message.KindReturn:
			returns[parsed.OrderID] = append(returns[parsed.OrderID], statement)
		default:
			selected, exportedOrders = append(selected, statement), append(exportedOrders, parsed.OrderID)
		}
	}
	for _, order := range exportedOrders {
		selected = append(selected, returns[order]...)
		delete(returns, order)
	}
	return slices.DeleteFunc(challenge.FindGaps(c.id, selected), func(gap challenge.ProvenGap) bool {
		return gap.Exporter != c.exporter || c.isChecked[string(gap.AppendTo(nil))]
	})
}

// removeLargest deletes the largest of candidates from statements.
func removeLargest(statements, candidates []proof.StatementProof) []proof.StatementProof {
	largest := slices.MaxFunc(candidates, func(a, b proof.StatementProof) int { return len(a.Message) - len(b.Message) })
	return slices.DeleteFunc(statements, func(statement proof.StatementProof) bool { return bytes.Equal(statement.Message, largest.Message) })
}

// maybeChallenge handles a gap without an arrival. An honest exporter can be down or have pruned its archive, so it is then
// challenged only if a witness shows a second copy. The same excuse can close that challenge, so it also raises an alarm.
func (c *gapCheck) maybeChallenge(ctx context.Context, gap challenge.ProvenGap, isExcused bool, logger *slog.Logger) {
	if isExcused {
		c.prunedGapCount.Inc()
		logger.Warn("a ledger exported two versions of a receipt, and says that it has pruned the blocks between them")
	}
	if isExcused || c.isUnreachable {
		witness, err := c.findWitness(ctx, &gap)
		if witness == nil {
			c.needsRetry = c.needsRetry || err != nil || c.isUnreachable
			return
		}
		logger = logger.With("witness_ledger", witness.Certified.Header.Ledger)
	}
	if isExcused {
		c.maybeAlarmSecondCopy(logger)
	}
	isNew, isQueued := c.challenger.submitChallenge(ctx, gap)
	c.needsRetry = c.needsRetry || !isQueued
	if isNew {
		c.hasChallenged = true
		c.challengeCount.Inc()
		c.progress.addChallenge(gap.Exporter, c.id)
		logger.Error("challenging a ledger that exported two versions of a receipt and shows no arrival between them",
			"is_reachable", !c.isUnreachable)
	}
}

func (c *gapCheck) maybeAlarmSecondCopy(logger *slog.Logger) {
	if c.alarms.addReceipt(c.id) {
		c.alarmCount.Inc()
		logger.Error("alarm: a receipt has a second copy, made by its issuer or by a former holder; run tessera reconcile")
	}
}

// requestAnswer asks the exporter of gap before any ledger does, so that an honest one is not challenged.
// It prefers an answer with an arrival. A quorum of replicas includes an honest one that has committed it.
func (c *gapCheck) requestAnswer(ctx context.Context, gap *challenge.Gap) (best *challenge.Answer) {
	if c.isUnreachable {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, investigationTimeout)
	defer cancel()
	results := callReplicas(label.NewSet(gap.Exporter), func(replica proof.ReplicaID) (*challenge.Answer, error) {
		body, err := c.archives.QueryReplica(ctx, replica, auditquery.QueryAnswer, encodeParameters(gap))
		return c.newStatementVerifier(replica).parseAnswer(ctx, gap, body), err
	})
	responseCount := 0
	for index := 0; index < cap(results) && responseCount < proof.QuorumSize; index++ {
		result := <-results
		if result.err == nil {
			responseCount++
		}
		best = cmp.Or(result.value, best)
		if best != nil && best.Arrival != nil {
			return best
		}
	}
	c.isUnreachable = responseCount < proof.QuorumSize
	return best
}

// parseAnswer returns nil unless encoded is a valid answer to gap.
func (v *statementVerifier) parseAnswer(ctx context.Context, gap *challenge.Gap, encoded []byte) *challenge.Answer {
	answer, err := codec.Parse[challenge.Answer](encoded)
	if err != nil || !answer.Gap.Equal(gap) {
		return nil
	}
	if answer.Arrival == nil {
		err = answer.Verify(v.archives.Keyring())
	} else {
		_, proofErr := v.verifyStatement(ctx, *answer.Arrival)
		err = cmp.Or(answer.CheckArrival(), proofErr)
	}
	if err != nil {
		return nil
	}
	return &answer
}
