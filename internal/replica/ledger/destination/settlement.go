package destination

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// settlement holds the order that the destination is deciding.
type settlement struct {
	orderID receipt.OrderID
	// exports has one Export of each source. The first has every item.
	exports []*block.Message
	// states, labels, inputs and inputSlots are parallel to the order's inputs. The first two alias exports.
	states     []receipt.State
	labels     []*label.Label
	inputs     []message.SettledInput
	inputSlots []slotAssignment
	// outputs and records are parallel to its outputs.
	outputs []receipt.State
	records []state.Record

	// hasSecondarySlot makes the order wait for all issuers, so that no forgery takes an honest issuer's slot.
	hasSecondarySlot bool
	// isBlocked means that the order waits for the outcome of this ledger's export of blockingOrderID.
	isBlocked       bool
	blockingOrderID receipt.OrderID

	// nextInputs locates, by source, the next state that collectInputs takes.
	nextInputs   [label.MaxLedgers]struct{ exportIndex, stateIndex uint16 }
	encodedOrder []byte
}

func (s *settlement) getOrder() *receipt.Order { return &s.exports[0].Order.Order }

// collectInputs merges the states of the Exports in the order of the inputs, and reports whether none is missing.
func (s *settlement) collectInputs() bool {
	for index, export := range s.exports {
		s.nextInputs[export.Author].exportIndex, s.nextInputs[export.Author].stateIndex = uint16(index), 0
	}
	s.states, s.labels, s.inputs = s.states[:0], s.labels[:0], s.inputs[:0]
	for _, input := range s.getOrder().Inputs {
		next := &s.nextInputs[input.Source]
		export := s.exports[next.exportIndex]
		if int(next.stateIndex) == len(export.States) {
			return false
		}
		exported := &export.States[next.stateIndex]
		s.states, s.labels = append(s.states, *exported), append(s.labels, &export.Labels[next.stateIndex])
		s.inputs = append(s.inputs, message.NewSettledInput(exported))
		s.inputs[len(s.inputs)-1].SourceHeight = export.SenderHeight
		next.stateIndex++
	}
	return true
}

// computeOutputs sets the states and labels of the outputs, and reports whether the order is valid.
func (s *settlement) computeOutputs() bool {
	order := s.getOrder()
	s.outputs, s.records = s.outputs[:0], s.records[:0]
	if !s.collectInputs() {
		return false
	}
	firstInput := 0
	for itemIndex := range order.Items {
		item, firstOutput := &order.Items[itemIndex], len(s.outputs)
		var err error
		s.outputs, err = receipt.ApplyDecodedItem(s.outputs, s.orderID, &order.Header, itemIndex, item, s.states[firstInput:][:len(item.Inputs)])
		if err != nil {
			return false
		}
		s.records = codec.Resize(s.records, len(s.outputs))
		joined := &s.records[firstOutput].Label
		joined.CopyFrom(s.labels[firstInput])
		for index := range item.Inputs {
			input := &s.states[firstInput+index]
			if index > 0 {
				joined.Join(s.labels[firstInput+index])
			}
			// A dishonest source could omit itself or an issuer from the label to hide a later taint, so they are added here.
			joined.AddLedgers(input.Backing.Issuers())
			joined.AddEdge(input.Controller, order.Header.Destination)
			s.inputs[firstInput+index].FirstOutput, s.inputs[firstInput+index].OutputCount = firstOutput, item.OutputCount()
		}
		for index := firstOutput; index < len(s.outputs); index++ {
			output := &s.records[index]
			if index > firstOutput {
				output.Label.CopyFrom(joined)
			}
			output.SetState(&s.outputs[index])
			output.IsOutgoing = false
		}
		firstInput += len(item.Inputs)
	}
	return order.Header.HasIssuersOf(s.states)
}

// hasNewID distinguishes the output of a merge or split from that of a transfer.
func hasNewID(output *state.Record) bool { return output.State.Version == 0 }
