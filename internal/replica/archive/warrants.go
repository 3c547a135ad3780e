package archive

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/message"
)

// FindIssuingBlock returns all warrants of the first block with indexKey that issued a
// matching number, or nil if the archive has none.
func FindIssuingBlock(store Store, indexKey uint64, matches func(number string) bool) ([]message.Warrant, error) {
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
	commit, err := ReadCommit(store, height)
	if err != nil {
		return nil, err
	}
	encodedEvents, err := blockdata.SplitEvents(commit.Encoded)
	for _, encoded := range encodedEvents {
		if kind, _, _ := wire.PeekOutcome(encoded); kind != message.EventIssued {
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
				IsIndivisible: state.Terms.IsIndivisible(),
			})
		}
	}
	return warrants, err
}
