package auditor

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// movePageDelayFactor times the duration of a page separates it from the next, because searches must not load a replica.
const movePageDelayFactor = 3

type statementKey struct {
	author label.LedgerID
	hash   proof.Hash
}

// moveSearch collects all Exports and Returns of one receipt, page by page, and reports the evidence among them.
type moveSearch struct {
	*auditor
	id receipt.ID
	// mutex guards the other fields during collectMoves.
	mutex    sync.Mutex
	scans    map[proof.ReplicaID]challenge.MoveScan
	finished [label.MaxLedgers]proof.SignerSet
	// unverified holds the replicas that have listed a statement that does not verify.
	unverified [label.MaxLedgers]proof.SignerSet
	statements []proof.StatementProof
	isKnown    map[statementKey]bool
	usedBytes  map[moveQuotaKey]int
	decisions  decisionTable
	// lacksSharedQuota means that other searches have kept this one from storing a move.
	lacksSharedQuota bool
}

func (a *auditor) newMoveSearch(id receipt.ID) *moveSearch {
	return &moveSearch{
		auditor: a, id: id, scans: map[proof.ReplicaID]challenge.MoveScan{},
		isKnown: map[statementKey]bool{}, usedBytes: map[moveQuotaKey]int{}, decisions: decisionTable{},
	}
}

// listIncompleteLedgers returns the ledgers of which no honest replica is known to have listed all moves.
func (s *moveSearch) listIncompleteLedgers() (incomplete label.Set) {
	for ledger := range s.archives.Keyring().RemainingLedgers().All() {
		if s.finished[ledger].Len() <= proof.MaxFaultyReplicas {
			incomplete.Add(ledger)
		}
	}
	return incomplete
}

// hasUnverifiedMoves reports whether an honest replica may have listed a move that the search lacks.
func (s *moveSearch) hasUnverifiedMoves() bool {
	return slices.ContainsFunc(s.unverified[:], func(replicas proof.SignerSet) bool { return replicas.Len() > proof.MaxFaultyReplicas })
}

// collectMoves continues the search for up to timeout. It returns the incomplete ledgers that have sent a page.
func (s *moveSearch) collectMoves(ctx context.Context, timeout time.Duration) (advancing label.Set) {
	round, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := callReplicas(s.listIncompleteLedgers(), func(replica proof.ReplicaID) (hasAdvanced bool, err error) {
		verifier := s.newStatementVerifier(replica)
		for scan, isFinished := s.getScan(replica); !isFinished && round.Err() == nil; scan, isFinished = s.getScan(replica) {
			startTime := time.Now()
			page, err := s.queryMovePage(round, replica, scan)
			verified, verifyErr := verifier.verifyStatements(round, page.Statements)
			s.addMoves(ctx, verified)
			if err != nil || verifyErr != nil && round.Err() != nil {
				return hasAdvanced, err
			}
			hasAdvanced = true
			s.advanceScan(replica, &page, verifyErr == nil)
			if page.Height != 0 {
				timing.Sleep(round, movePageDelayFactor*time.Since(startTime))
			}
		}
		return hasAdvanced, nil
	})
	for range cap(results) {
		if result := <-results; result.value {
			advancing.Add(result.replica.Ledger)
		}
	}
	return advancing.Intersect(s.listIncompleteLedgers())
}

func (s *moveSearch) getScan(replica proof.ReplicaID) (scan challenge.MoveScan, isFinished bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	scan = s.scans[replica]
	scan.Receipt = s.id
	return scan, s.finished[replica.Ledger].Contains(replica.Index)
}

func (s *moveSearch) advanceScan(replica proof.ReplicaID, page *challenge.MovePage, isVerified bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scans[replica] = challenge.MoveScan{Height: page.Height, Cursor: page.Cursor}
	if !isVerified {
		s.unverified[replica.Ledger] |= 1 << replica.Index
	}
	if page.Height == 0 {
		s.finished[replica.Ledger] |= 1 << replica.Index
	}
}

func (s *moveSearch) queryMovePage(ctx context.Context, replica proof.ReplicaID, scan challenge.MoveScan) (challenge.MovePage, error) {
	body, queryErr := s.archives.QueryReplica(ctx, replica, auditquery.QueryMovePage, encodeParameters(scan))
	page, err := codec.Parse[challenge.MovePage](body)
	if err := cmp.Or(queryErr, err); err != nil {
		return challenge.MovePage{}, err
	}
	return page, nil
}

func (s *moveSearch) addMoves(ctx context.Context, statements []verifiedStatement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, statement := range statements {
		key := statementKey{statement.Author(), sha256.Sum256(statement.Message)}
		if s.isKnown[key] {
			continue
		}
		// The copy keeps a statement from retaining the whole page.
		encoded := statement.AppendTo(nil)
		statement.StatementProof, _ = proof.ParseStatementProof(encoded)
		parsed, err := transition.ParseStatement(statement.Network(), statement.Author(), statement.Message)
		state := challenge.FindState(parsed, s.id)
		if err == nil && state != nil && s.chargeQuota(statement.Author(), len(encoded)) {
			s.isKnown[key], s.statements = true, append(s.statements, statement.StatementProof)
			s.reportConflicts(ctx, s.decisions, proof.Subject{Receipt: s.id, Version: state.Version}, statement, parsed)
		}
	}
}
