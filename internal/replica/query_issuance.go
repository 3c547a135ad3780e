package replica

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
)

func init() { registerStateQuery(api.QueryIssuance, (*Replica).handleIssuanceQuery) }

func (r *Replica) handleIssuanceQuery(q query) {
	if r.requireLedgerAccess(q) {
		r.answerInBackground(q, func() ([]byte, api.ErrorCode, error) {
			digests, err := findIssuanceDigests(r.store, string(q.body))
			return digests, api.ErrorCode_INTERNAL, err
		})
	}
}

func findIssuanceDigests(store Store, number string) ([]byte, error) {
	heights, err := store.FindHeights(message.IndexKeyOfWarrant(number))
	for _, height := range heights {
		events, err := readEvents(store, height)
		if err != nil {
			return nil, err
		}
		var digests []byte
		hasNumber := false
		for _, encoded := range events.list {
			if kind, _, _ := message.PeekOutcome(encoded); kind != message.EventIssued {
				continue
			}
			event, err := message.ParseEvent(encoded)
			if err != nil {
				return nil, err
			}
			for index, details := range event.Warrants {
				state := &event.Receipts[index].State
				digest := (&message.Warrant{
					Number: details.Number, Kind: state.Kind, Quantity: state.Backing.Total(), Owner: state.Owner, Attributes: details.Attributes,
				}).Digest()
				digests, hasNumber = append(digests, digest[:]...), hasNumber || details.Number == number
			}
		}
		if hasNumber {
			return digests, nil
		}
	}
	return nil, err
}
