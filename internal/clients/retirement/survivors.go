package retirement

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// While its issuer is down, the Export of a fast sale reaches only its destination. If both ends are
// retired, this file gets it from the destination's surviving replicas. Those deliver their own Settle in the drain.

// survivorSearchTimeout bounds the delay that a retired ledger's replica can cause.
const survivorSearchTimeout = 2 * time.Minute

// ReplicaNetwork calls single replicas, also those of retired ledgers.
type ReplicaNetwork interface {
	QueryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error)
}

// survivorSearch reads the archive of one replica, which is not trusted.
type survivorSearch struct {
	*run
	replica proof.ReplicaID
	// keyring is separate, so that a forked key change cannot invalidate the remaining ledgers' proofs.
	keyring     *proof.Keyring
	hasAnswered bool
	exports     []*statement
	err         error
}

// collectSurvivingExports sets r.survivingExports.
func (r *run) collectSurvivingExports(ctx context.Context) error {
	if r.Survivors == nil || r.retired.Len() < 2 {
		return nil
	}
	var byLedger [label.MaxLedgers][]*statement
	err := r.callLedgers(ctx, r.retired, func(ctx context.Context, ledger label.LedgerID) (err error) {
		byLedger[ledger], err = r.searchSurvivors(ctx, ledger)
		if err != nil && r.IsForced {
			r.ReportProgress("The search of retired ledger %d is incomplete, so its last orders need claims.", ledger)
			return ctx.Err()
		}
		return err
	})
	r.survivingExports = slices.Concat(byLedger[:]...)
	return err
}

// searchSurvivors fails if the search of a replica that has answered is incomplete, unless f+1 others are complete.
func (r *run) searchSurvivors(ctx context.Context, ledger label.LedgerID) (exports []*statement, err error) {
	var searches [proof.ReplicaCount]survivorSearch
	var group sync.WaitGroup
	for index := range searches {
		search := &searches[index]
		search.run, search.replica = r, proof.ReplicaID{Ledger: ledger, Index: uint8(index)}
		search.keyring = proof.NewKeyring(r.Keyring.Manifest(), r.Keyring.Verifier())
		group.Go(func() { search.err = search.readArchive(ctx) })
	}
	group.Wait()
	completeCount, isAdded := 0, map[receipt.Digest]bool{}
	for _, search := range searches {
		if search.err == nil {
			completeCount++
		} else if search.hasAnswered {
			err = fmt.Errorf("%w: replica %v: %s", ErrIncompleteSurvivor, search.replica, search.err.Error())
		}
		for _, found := range search.exports {
			if hash := (reclaim.Statement{Author: found.Author, Message: found.witnesses[0].record.Message}).ComputeHash(); !isAdded[hash] {
				exports, isAdded[hash] = append(exports, found), true
			}
		}
	}
	if completeCount > proof.MaxFaultyReplicas {
		return exports, nil
	}
	return exports, err
}

// ErrIncompleteSurvivor ends a run before its first relay, unless Config.IsForced is set.
var ErrIncompleteSurvivor = errors.New("a retired ledger answers, but its archive could not be searched")

func (s *survivorSearch) queryJSON(ctx context.Context, timeout time.Duration, kind string, body []byte, result any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answer, err := s.Survivors.QueryReplica(ctx, s.replica, kind, body)
	if err != nil {
		return err
	}
	return boundedjson.Unmarshal(answer, result)
}

// readArchive reads the newest blocks first.
func (s *survivorSearch) readArchive(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, survivorSearchTimeout)
	defer cancel()
	var firstHeight uint64
	err := s.queryJSON(ctx, optionalCallTimeout, reclaim.QueryFirstHeight, nil, &firstHeight)
	if err != nil {
		return err
	}
	s.hasAnswered, firstHeight = true, max(firstHeight, 1)
	// A replica that has restarted without a quorum rejects api.QueryHeight.
	var status api.StatusResult
	err = s.queryJSON(ctx, callTimeout, api.QueryStatus, nil, &status)
	query := reclaim.RecordsQuery{Heights: reclaim.Heights{Through: status.Height}, Retired: s.retired.Subtract(label.NewSet(s.replica.Ledger))}
	for err == nil && query.Through >= firstHeight {
		query.After = query.Through - min(query.Through-firstHeight+1, reclaim.MaxPageBlocks)
		query.Through, err = s.readPage(ctx, query)
	}
	return err
}

// readPage returns the highest unread height.
func (s *survivorSearch) readPage(ctx context.Context, query reclaim.RecordsQuery) (uint64, error) {
	var page reclaim.RecordsPage
	body, _ := json.Marshal(query) // No field can fail.
	err := s.queryJSON(ctx, callTimeout, reclaim.QueryRecords, body, &page)
	err = cmp.Or(err, checkPageEnd(query.Heights, page.After))
	for index := 0; err == nil && index < len(page.Records); index++ {
		err = s.maybeAddExport(ctx, &page.Records[index])
	}
	return page.After, err
}

// maybeAddExport verifies and keeps another retired ledger's Export that an issuer may lack.
func (s *survivorSearch) maybeAddExport(ctx context.Context, record *reclaim.Record) error {
	parsed, err := transition.ParseStatement(s.Keyring.Network(), record.Author, record.Message)
	found := &statement{Statement: parsed, witnesses: []witness{{record: *record, isVerified: true}}, isOpen: true}
	if isNeeded := err == nil && found.Kind == message.KindExport && found.Author != s.replica.Ledger && s.mayBeUndelivered(found); !isNeeded {
		return nil
	}
	answer, err := s.Survivors.QueryReplica(ctx, s.replica, reclaim.QueryProof, record.EncodeProofQuery())
	if err == nil {
		err = record.VerifyProof(s.keyring, answer)
	}
	if err == nil {
		s.exports = append(s.exports, found)
	}
	return err
}
