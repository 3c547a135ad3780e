package challenge

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Contradiction shows the ledger of Witness that an issuer has exported a receipt while that ledger had the
// confirmed copy. It has no answer. It is no Evidence, because only that ledger knows that its event is true.
type Contradiction struct {
	Receipt receipt.ID
	Export  proof.StatementProof
	Witness proof.EventProof
}

// Check returns an error unless the messages of c contradict each other. It verifies no proof.
// If Witness is a merge, merged is the input that has the ID. The event does not show its backing, so the caller must check that.
func (c *Contradiction) Check() (merged *message.SettledInput, err error) {
	export, err := transition.ParseStatement(c.Export.Network(), c.Export.Author(), c.Export.Message)
	if err != nil {
		return nil, err
	}
	event, err := message.ParseEvent(c.Witness.Event)
	if err != nil {
		return nil, err
	}
	state, holder := FindState(export, c.Receipt), c.Witness.Certified.Header.Ledger
	if export.Kind != message.KindExport || state == nil || !state.Backing.Contains(export.Author) || holder == export.Author {
		return nil, fmt.Errorf("%w: the %v of ledger %d is no export of receipt %v by its issuer", proof.ErrInvalidProof, export.Kind, export.Author, c.Receipt)
	}
	// Any ledger can forge an unconfirmed copy.
	for index := range event.Receipts {
		if !event.Receipts[index].Confirmed {
			event.Receipts[index].Status = message.StatusUnknown
		}
	}
	gap := Gap{Exporter: export.Author, Receipt: c.Receipt, SecondVersion: state.Version}
	if gap.isHeldAfterExport(&event, &c.Export) || gap.hasSecondVersion(&event) {
		return nil, nil
	}
	input := gap.findConsumedInput(&event)
	if input == nil || input.Version >= state.Version {
		return nil, fmt.Errorf("%w: the %v event of ledger %d has no confirmed copy that contradicts version %d of receipt %v",
			proof.ErrInvalidProof, event.Kind, holder, state.Version, c.Receipt)
	}
	itemInputs := slices.DeleteFunc(event.Inputs, func(other message.SettledInput) bool { return other.FirstOutput != input.FirstOutput })
	if len(itemInputs) > 1 {
		return input, nil
	}
	return nil, nil
}

// ComputeExportTime returns the earliest time at which an honest issuer can have sent the Export. c must have passed Check.
// A dishonest one chooses the send time, but no destination saves an order whose deadline it has backdated too.
func (c *Contradiction) ComputeExportTime() receipt.Timestamp {
	export, _ := transition.ParseStatement(c.Export.Network(), c.Export.Author(), c.Export.Message)
	return max(c.Export.Time, export.OrderID.Deadline().Add(-message.MaxLifetime))
}

// Decode reads c from reader. The messages alias the input.
func (c *Contradiction) Decode(reader *codec.Reader) {
	reader.ReadInto(c.Receipt[:])
	reader.Advance(c.Export.DecodeAt(reader.Position()))
	var err error
	c.Witness, err = proof.ParseEventProof(reader.ReadBytes())
	if err != nil {
		reader.Failf("witness: %v", err)
	}
}
