package retirement

import (
	"bytes"
	"context"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// This file finds the preimages that an issuer has pruned and does not keep in its state: in claims, in the sources' sealed exports and in other archives.

func (s *archiveScan) isPruned() bool { return s.heights.After > 0 }

func (r *run) listPrunedLedgers() label.Set { return r.selectScans((*archiveScan).isPruned) }

// listsOpenExports reports whether source has kept the exports that were open at its seal of destination.
func (r *run) listsOpenExports(source, destination label.LedgerID) bool {
	return r.progress[source].KeepsExports && !r.progress[source].EarlierSeals.Contains(destination)
}

func (r *run) supplyStates(states ...receipt.State) {
	for index := range states {
		r.suppliedStates[states[index].Digest()] = states[index]
	}
}

// collectSuppliedStates sets r.claims, r.sealedExports, r.openSources and r.suppliedStates.
func (r *run) collectSuppliedStates(ctx context.Context) error {
	r.indexClaims()
	var bySource [label.MaxLedgers][]reclaim.SealedExport
	err := r.callLedgers(ctx, r.remaining, func(ctx context.Context, source label.LedgerID) (err error) {
		if r.progress[source].KeepsExports {
			bySource[source], err = r.fetchSealedExports(ctx, source)
		}
		return err
	})
	r.openSources = map[receipt.OrderID]label.Set{}
	for source := range r.remaining.All() {
		for _, export := range bySource[source] {
			r.openSources[export.OrderID] = r.openSources[export.OrderID].Union(label.NewSet(source))
		}
	}
	for _, exports := range append(bySource[:], r.SavedExports) {
		r.sealedExports = append(r.sealedExports, exports...)
	}
	for _, export := range r.sealedExports {
		for _, input := range export.Inputs {
			r.supplyStates(input.State)
		}
	}
	return err
}

func (r *run) fetchSealedExports(ctx context.Context, source label.LedgerID) (exports []reclaim.SealedExport, _ error) {
	for query := (reclaim.ExportsQuery{Retired: r.retired}); ; {
		page, err := queryLedger[[][]byte](ctx, r.Network, source, reclaim.QueryExports, query)
		if err != nil || len(page) == 0 {
			return exports, err
		}
		for _, encoded := range page {
			export, err := reclaim.ParseSealedExport(encoded)
			if err != nil {
				return nil, err
			}
			if bytes.Compare(export.OrderID[:], query.After) <= 0 {
				return nil, fmt.Errorf("a sealed export has order ID %v, expected one above %x", export.OrderID, query.After)
			}
			exports, query.After = append(exports, export), export.OrderID[:]
		}
	}
}

// shareStatements keeps those of statements that have the preimage of a digest in the registry of one of issuers.
func (s *archiveScan) shareStatements(ctx context.Context, statements []*statement, issuers label.Set) error {
	isShared := map[*statement]bool{}
	for issuer := range issuers.All() {
		var candidates []candidate
		for _, found := range statements {
			candidates = s.scans[issuer].appendCandidates(candidates, found)
		}
		err := s.scans[issuer].visitRegisteredDigests(ctx, candidates, func(found *candidate) { isShared[found.source] = true })
		if err != nil {
			return err
		}
	}
	for _, found := range statements {
		if isShared[found] {
			s.sharedStatements, found.isUsed = append(s.sharedStatements, found), true
		}
	}
	return nil
}

// listSuppliedCandidates copies each source, because other scans use the same statements concurrently.
func (s *archiveScan) listSuppliedCandidates() (candidates []candidate) {
	for _, trade := range s.trades {
		candidates = s.appendCandidates(candidates, new(*trade.settle))
	}
	for _, order := range s.orders {
		candidates = s.appendCandidates(candidates, new(*order))
	}
	for _, held := range s.HeldStates {
		candidates = s.appendStateCandidates(candidates, nil, held.State)
	}
	for ledger := range s.remaining.All() {
		for _, shared := range s.scans[ledger].sharedStatements {
			candidates = s.appendCandidates(candidates, new(*shared))
		}
	}
	for _, export := range s.sealedExports {
		if export.Order == nil || export.Order.Summary.ComputeID(s.Keyring.Network()) != export.OrderID || !s.retired.Contains(export.Order.Summary.Header.Destination) {
			continue
		}
		source := newSummarySource(export.OrderID, &export.Order.Summary)
		for _, input := range export.Inputs {
			if input.State.Backing.Contains(s.ledger) {
				candidates = s.appendInputCandidates(candidates, source, &input.State, input.State.Digest(), input.Position)
			}
		}
	}
	return candidates
}
