package ledger_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

var mutationSeedCount = flag.Uint64("mutation-seeds", 20, "number of seeds of TestMutatedMessagesExecuteDeterministically")

// TestMutatedMessagesExecuteDeterministically executes altered copies of each message of a random schedule twice,
// and rolls them back. None may panic, make the receiver send evidence against itself, or affect a later block.
func TestMutatedMessagesExecuteDeterministically(t *testing.T) {
	t.Parallel()
	for seed := range *mutationSeedCount {
		s, random := newSchedule(t, seed, ledger.LatestRulesVersion), rand.New(rand.NewPCG(seed, 1))
		recordMessage := s.onMessage
		s.onMessage = func(from label.LedgerID, sent sentMessage) {
			recordMessage(from, sent)
			for range 10 {
				mutated := mutateMessage(random, from, sent.encoded)
				other := label.LedgerID(random.IntN(len(s.nodes)))
				channel := drawElement(random, route{from, sent.to}, route{from, sent.to}, route{from, sent.to}, route{other, sent.to}, route{from, other})
				if channel.from != channel.to {
					s.executeAndRollBack(channel, sent.sendTime, mutated, sent.encoded, mutated)
				}
			}
		}
		for range scheduleStepCount {
			s.runStep()
		}
		s.finishAndCheck()
	}
}

func (n *network) executeAndRollBack(channel route, sendTime receipt.Timestamp, messages ...[]byte) {
	target := n.nodes[channel.to]
	batches := []ledger.PreparedBatch{{Sender: channel.from, SendTime: sendTime, SenderHeight: n.nodes[channel.from].height, Encoded: messages}}
	target.PrepareBatches(batches)
	defer batches[0].Release()
	execute := func() *blockOutput {
		defer target.store.Rollback()
		block := ledger.BlockContext{Height: target.height + 1, Time: n.getBlockTime(channel.to), RulesVersion: ledger.LatestRulesVersion}
		output, err := target.executeUncommitted(block, nil, batches)
		n.requireNoError(err)
		return output
	}
	output := execute()
	if !reflect.DeepEqual(output, execute()) {
		n.t.Fatalf("messages %x on channel %v have different effects after a rollback", messages, channel)
	}
	for _, sent := range output.messages {
		parsed, err := transition.ParseStatement(networkID, channel.to, sent.encoded)
		if err != nil || slices.ContainsFunc(parsed.Steps, func(step transition.Step) bool { return step.Err != nil }) {
			n.t.Fatalf("messages %x on channel %v cause the invalid %v %x (%v)", messages, channel, parsed.Kind, sent.encoded, err)
		}
	}
}

func mutateMessage(random *rand.Rand, author label.LedgerID, encoded []byte) []byte {
	parsed, err := transition.ParseStatement(networkID, author, encoded)
	if err == nil && len(parsed.States) > 0 && random.IntN(2) == 0 {
		mutateStatement(random, &parsed.Message)
		return parsed.AppendTo(nil)
	}
	mutated, offset := slices.Clone(encoded), random.IntN(len(encoded))
	switch random.IntN(6) {
	case 0:
		mutated[0] = byte(random.IntN(int(message.KindRecovered) + 2))
	case 1: // a padded varint
		return slices.Replace(mutated, offset, offset+1, mutated[offset]|0x80, 0)
	case 2:
		return slices.Insert(mutated, drawElement(random, offset, len(mutated)), byte(random.IntN(3)))
	case 3:
		return slices.Delete(mutated, offset, drawElement(random, offset+1, len(mutated)))
	case 4:
		mutated[offset] = byte(random.IntN(6))
	default:
		mutated[offset] ^= 1 << random.IntN(8)
	}
	return mutated
}

// mutateStatement keeps a single transfer's order and signature consistent with its altered state.
func mutateStatement(random *rand.Rand, m *message.Message) {
	state, header, other := &m.States[0], &m.Order.Header, label.LedgerID(drawElement(random, 0, 1, 2, 3, 4, 5, 255))
	for range 2 {
		switch random.IntN(12) {
		case 0:
			state.Version = drawElement(random, state.Version+1, 127, 1<<14-1, receipt.MaxInputVersion, receipt.MaxInputVersion+1, math.MaxUint64)
		case 1:
			state.Kind = strings.Repeat("k", drawElement(random, 0, 1, 64, 65, 128))
		case 2:
			state.Backing[0].Issuer = other
		case 3:
			state.Backing[0].Quantity = drawElement[uint64](random, 0, math.MaxUint64)
		case 4:
			state.Controller = other
		case 5:
			header.Destination = other
		case 6:
			header.Trusted = label.NewRangeSet(5).Subtract(label.NewSet(other))
		case 7:
			header.Reference = strings.Repeat("r", drawElement(random, 0, 128, 256, 257))
		case 8:
			header.Mode ^= 1
		case 9:
			state.Terms = &receipt.Terms{Warrant: "W-1"}
		}
	}
	if item := &m.Order.Items[0]; len(m.Order.Items) == 1 && item.Type == receipt.Transfer {
		item.Inputs[0] = state.AsInput()
		if random.IntN(4) > 0 {
			m.Order.SetIssuers(m.States)
		}
		if len(m.Signatures) > 0 {
			m.Signatures = signOrder(&m.Order.Order, nil).request.Signatures
		}
	}
	switch choice := random.IntN(12); {
	case choice == 0:
		m.Signatures = slices.Repeat(m.Signatures, 2*random.IntN(2))
	case choice == 1:
		m.Labels = make([]label.Label, random.IntN(3))
	case choice == 2 && len(m.Labels) > 0:
		m.Labels[0].AddEdge(other, state.Controller)
	case choice == 3 && len(m.Labels) > 0:
		m.Labels[0] = label.Label{Removed: label.NewSet(other, header.Destination)}
	case choice == 4 && len(m.Labels) > 0:
		m.Labels[0].DisputedBy.Add(other)
	}
}
