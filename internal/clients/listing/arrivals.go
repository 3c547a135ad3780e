package listing

import (
	"context"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// hasArrived reports whether view, the destination's record, shows that it has consumed exported.
func hasArrived(exported HeldVersion, view *message.ReceiptView) bool {
	return view.State.Version > exported.Version || view.State.Version == exported.Version && view.Status > message.StatusOutgoing
}

// FindArrivedVersions returns those of the states that source has exported which destination has consumed.
func FindArrivedVersions(ctx context.Context, reader ClaimReader, source, destination label.LedgerID, states []receipt.State) (arrived []HeldVersion, err error) {
	records := make([]heldRecord, len(states))
	for index := range states {
		state := &states[index]
		records[index] = heldRecord{HeldVersion{message.ReceiptVersion{ID: state.ID, Version: state.Version}, source}, ComputeVariant(state)}
	}
	err = readVersions(ctx, reader, destination, records, func(exported heldRecord, view *message.ReceiptView) {
		if hasArrived(exported.HeldVersion, view) {
			arrived = append(arrived, exported.HeldVersion)
		}
	})
	return arrived, err
}
