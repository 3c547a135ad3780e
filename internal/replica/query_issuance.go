package replica

import (
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
)

func init() {
	registerStateQuery(api.QueryIssuance, (*Replica).handleIssuanceQuery)
	registerStateQuery(api.QueryWarrantMigration, (*Replica).handleWarrantMigrationQuery)
}

func (r *Replica) handleIssuanceQuery(q query) {
	if !r.requireLedgerAccess(q) {
		return
	}
	number := string(q.body)
	indexKeys := r.ledger.ListWarrantIndexKeys(number)
	r.answerInBackground(q, func() ([]byte, api.ErrorCode, error) {
		digests, err := findIssuanceDigests(r.store, number, indexKeys)
		return digests, api.ErrorCode_INTERNAL, err
	})
}

func (r *Replica) handleWarrantMigrationQuery(q query) {
	if !r.requireLedgerAccess(q) {
		return
	}
	progress := r.ledger.GetWarrantMigration()
	r.respondWithJSON(q, api.WarrantMigration{
		HasStarted: progress.HasStarted, IsRunning: r.isRulesUpgradeImminent() || r.isSearchingForWarrants(),
		UnmigratedCount: progress.UnmigratedCount, AreGapsAccepted: progress.AreGapsAccepted,
	})
}

func findIssuanceDigests(store Store, number string, indexKeys []uint64) (digests []byte, _ error) {
	normalized := message.NormalizeWarrantNumber(number)
	for _, key := range indexKeys {
		warrants, err := findIssuingBlock(store, key, func(issued string) bool { return message.NormalizeWarrantNumber(issued) == normalized })
		if err != nil {
			return nil, err
		}
		for index := range warrants {
			digest := warrants[index].Digest()
			digests = append(digests, digest[:]...)
		}
		if len(digests) > 0 {
			break
		}
	}
	return digests, nil
}

// findIssuingBlock returns all warrants of the first block with indexKey that issued a
// matching number, or nil if the archive has none.
func findIssuingBlock(store Store, indexKey uint64, matches func(number string) bool) ([]message.Warrant, error) {
	heights, err := store.FindHeights(indexKey)
	for _, height := range heights {
		warrants, err := readIssuedWarrants(store, height)
		if err != nil || slices.ContainsFunc(warrants, func(warrant message.Warrant) bool { return matches(warrant.Number) }) {
			return warrants, err
		}
	}
	return nil, err
}

func readIssuedWarrants(store Store, height uint64) (warrants []message.Warrant, _ error) {
	commit, err := readCommit(store, height)
	if err != nil {
		return nil, err
	}
	encodedEvents, err := SplitEvents(commit.encoded)
	for _, encoded := range encodedEvents {
		if kind, _, _ := message.PeekOutcome(encoded); kind != message.EventIssued {
			continue
		}
		event, err := message.ParseEvent(encoded)
		if err != nil {
			return nil, err
		}
		for index, details := range event.Warrants {
			state := &event.Receipts[index].State
			warrants = append(warrants, message.Warrant{
				Number: details.Number, Kind: state.Kind, Quantity: state.Backing.Total(), Owner: state.Owner, Attributes: details.Attributes,
			})
		}
	}
	return warrants, err
}
