package legacy_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/legacy"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var handoverSeedCount = flag.Uint64("handover-seeds", 200, "number of seeds of TestHandoverInRandomSchedules")

const (
	ledgerCount   = 4
	issuerCount   = 3
	orderLifetime = 20 * time.Second
)

var owners = []symbolic.Signer{symbolic.NewSigner("alice"), symbolic.NewSigner("bob")}

// member is one ledger, without consensus.
type member struct {
	id           label.LedgerID
	network      *network
	store        *table.Store
	frozen       *legacy.Ledger
	live         *ledger.Ledger
	height       uint64
	rulesVersion uint8
	outboxes     [ledgerCount][]legacy.Batch
}

func (m *member) isUpgraded() bool { return m.rulesVersion >= legacy.UpgradeRulesVersion }

func (m *member) SendMessage(to label.LedgerID, encoded []byte, _ bool) {
	m.outboxes[to] = append(m.outboxes[to], legacy.Batch{Sender: m.id, SendTime: m.network.now, SenderHeight: m.height, Encoded: [][]byte{bytes.Clone(encoded)}})
}

func (m *member) EmitEvent(encoded []byte) { m.network.recordEvent(m.id, bytes.Clone(encoded)) }
func (*member) AddIndexKey(uint64)         {}

func (m *member) executeBlock(rulesVersion uint8, requests [][]byte, batches []legacy.Batch) {
	m.height++
	m.store.Begin()
	if m.isUpgraded() {
		var prepared []ledger.PreparedBatch
		for _, batch := range batches {
			prepared = append(prepared, ledger.PreparedBatch{Sender: batch.Sender, SendTime: batch.SendTime, SenderHeight: batch.SenderHeight, Encoded: batch.Encoded})
		}
		m.live.PrepareBatches(prepared)
		m.live.ExecuteBlock(ledger.BlockContext{Height: m.height, Time: m.network.now, RulesVersion: rulesVersion}, m.live.PrepareRequests(requests, false), prepared, m)
	} else {
		m.frozen.ExecuteBlock(legacy.Block{Height: m.height, Time: m.network.now, RulesVersion: rulesVersion, Requests: requests, Batches: batches}, m)
		m.store.InvalidateCaches()
	}
	m.rulesVersion = rulesVersion
	if err := m.store.Commit(); err != nil {
		m.network.t.Fatal(err)
	}
}

// network runs honest ledgers. Only those on the same side of the cutover exchange messages.
type network struct {
	t       *testing.T
	random  *rand.Rand
	now     receipt.Timestamp
	members []*member
	// expected holds the states that follow from the events.
	expected map[receipt.ID]receipt.State
	// counts has the number of events by kind and reason.
	counts map[string]int
}

func newNetwork(t *testing.T, seed uint64, counts map[string]int) *network {
	n := &network{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: 1e15, expected: map[receipt.ID]receipt.State{}, counts: counts}
	genesis := prooftest.NewManifest(ledgerCount)
	for index := range genesis.Ledgers {
		genesis.Ledgers[index].Policies = proof.Policies{RequireConfirmed: n.random.IntN(2) == 0}
	}
	genesis.Sign(prooftest.Authority)
	memoryBytes := []int{0, 256}[n.random.IntN(2)]
	for id := range label.LedgerID(ledgerCount) {
		m := &member{id: id, network: n, store: table.NewStore(table.Options{})}
		t.Cleanup(m.store.Close)
		m.live = ledger.New(ledger.Config{ID: id, Genesis: genesis, ParkedStepMemoryBytes: memoryBytes}, m.store, symbolic.Verifier{})
		m.frozen = legacy.New(legacy.Config{ID: id, Genesis: genesis, ParkedStepMemoryBytes: memoryBytes, RunParallel: runSerially}, m.store, symbolic.Verifier{})
		n.members = append(n.members, m)
		issue := message.Request{Kind: message.RequestIssue, Ledger: id, Deadline: n.now.Add(orderLifetime)}
		for index := 0; id < issuerCount && index < 5; index++ {
			issue.Warrants = append(issue.Warrants, message.Warrant{Number: fmt.Sprint(index), Kind: "copper/A", Quantity: 1 << 20, Owner: owners[index%2].PublicKey()})
		}
		m.executeBlock(uint8(n.random.IntN(int(legacy.UpgradeRulesVersion))), [][]byte{issue.AppendTo(nil)}, nil)
	}
	return n
}

func (n *network) recordEvent(at label.LedgerID, encoded []byte) {
	event, err := message.ParseEvent(encoded)
	if err != nil {
		n.t.Fatal(err)
	}
	n.counts[fmt.Sprintf("%v %v", event.Kind, event.Reason)]++
	for _, input := range event.Inputs {
		delete(n.expected, input.ID)
	}
	for _, view := range event.Receipts {
		if event.Kind.CreatesStates() {
			n.expected[view.State.ID] = view.State
		}
	}
}

func (n *network) listStates() []receipt.State {
	return slices.SortedFunc(maps.Values(n.expected), func(a, b receipt.State) int { return bytes.Compare(a.ID[:], b.ID[:]) })
}

// drawOrder returns a transfer, basket, swap, merge or split.
func (n *network) drawOrder() (order receipt.Order, inputs []receipt.State) {
	inputs = n.listStates()
	n.random.Shuffle(len(inputs), func(i, j int) { inputs[i], inputs[j] = inputs[j], inputs[i] })
	owner, first := owners[n.random.IntN(2)].PublicKey(), &inputs[0]
	switch choice := n.random.IntN(8); {
	case choice == 0 && len(inputs) > 8:
		inputs = inputs[:2]
		order.Items = []receipt.Item{receipt.NewMerge(inputs, owner)}
	case choice == 1 && first.Backing[0].Quantity > 1:
		inputs = inputs[:1]
		rest := slices.Clone(first.Backing)
		rest[0].Quantity--
		outputs := []receipt.Output{{Owner: owner, Backing: receipt.Backing{{Issuer: rest[0].Issuer, Quantity: 1}}}, {Owner: first.Owner, Backing: rest}}
		order.Items = []receipt.Item{{Type: receipt.Split, Inputs: []receipt.Input{first.AsInput()}, Outputs: outputs}}
	default:
		inputs = inputs[:max(choice-4, 1)]
		for index := range inputs {
			order.Items = append(order.Items, receipt.NewTransfer(&inputs[index], owner))
		}
	}
	order.Header.Destination = label.LedgerID(n.random.IntN(ledgerCount))
	return order, inputs
}

// submitOrder signs order as a client of its first source's release does.
func (n *network) submitOrder(order receipt.Order, inputs []receipt.State, prefersFast bool) {
	isUpgraded := n.members[inputs[0].Controller].isUpgraded()
	order.Header.Deadline = n.now.Add(orderLifetime)
	if isUpgraded {
		order.SetIssuers(inputs)
	}
	if prefersFast && order.AllowsFastMode() {
		order.Header.Mode = receipt.ModeFast
	}
	request, id := message.Request{Kind: message.RequestOrder, Order: order}, order.ComputeID(prooftest.Network)
	for _, owner := range order.AppendOwners(nil) {
		request.Signatures = append(request.Signatures, message.OwnerSignature{Owner: owner, Signature: symbolic.Signer(owner).Sign(id)})
	}
	for source := range order.Sources().All() {
		if m := n.members[source]; m.isUpgraded() || !isUpgraded {
			m.executeBlock(m.rulesVersion, [][]byte{request.AppendTo(nil)}, nil)
		}
	}
}

// deliverMessages applies up to maxCount messages of a channel, and reports whether it had any.
func (n *network) deliverMessages(from, to *member, maxCount int) bool {
	outbox := from.outboxes[to.id]
	count := min(maxCount, len(outbox))
	if count == 0 || from.isUpgraded() != to.isUpgraded() {
		return false
	}
	from.outboxes[to.id] = outbox[count:]
	to.executeBlock(to.rulesVersion, nil, outbox[:count])
	return true
}

func (n *network) runSteps(count int) {
	for range count {
		n.now = n.now.Add(time.Duration(n.random.IntN(40)) * time.Millisecond)
		from, to := n.members[n.random.IntN(ledgerCount)], n.members[n.random.IntN(ledgerCount)]
		switch choice := n.random.IntN(100); {
		case choice < 15:
			order, inputs := n.drawOrder()
			n.submitOrder(order, inputs, n.random.IntN(3) > 0)
		case choice == 15 && to.rulesVersion < legacy.UpgradeRulesVersion-1:
			to.executeBlock(to.rulesVersion+1, nil, nil)
		default:
			n.deliverMessages(from, to, 1+n.random.IntN(4))
		}
	}
}

// drainChannels delivers all messages and fires all timers for duration.
func (n *network) drainChannels(duration time.Duration) {
	for end := n.now.Add(duration); n.now < end; n.now = n.now.Add(time.Second) {
		for isActive := true; isActive; {
			isActive = false
			for _, to := range n.members {
				if to.live.NextTimer() <= n.now {
					to.executeBlock(to.rulesVersion, nil, nil)
				}
				for _, from := range n.members {
					isActive = n.deliverMessages(from, to, math.MaxInt) || isActive
				}
			}
		}
	}
}

// checkAtRest requires exactly the expected receipts to be live and spendable, and nothing else to remain.
func (n *network) checkAtRest() {
	var quantities [issuerCount]uint64
	liveCount := 0
	for _, m := range n.members {
		m.live.ScanReceipts(0, func(view *message.ReceiptView) bool {
			liveCount++
			if expected := n.expected[view.State.ID]; view.Status != message.StatusActive || !view.Confirmed || !view.Label.DisputedBy.IsEmpty() || !view.State.Equal(&expected) {
				n.t.Errorf("ledger %d has %+v, expected %+v to be spendable", m.id, view, expected)
			}
			for _, share := range view.State.Backing {
				quantities[share.Issuer] += share.Quantity
			}
			return true
		})
		if height := m.live.OldestNeededHeight(); height != math.MaxUint64 {
			n.t.Errorf("ledger %d pins height %d", m.id, height)
		}
	}
	if liveCount != len(n.expected) || quantities != [...]uint64{5 << 20, 5 << 20, 5 << 20} {
		n.t.Errorf("%d receipts are live with the quantities %v, expected %d and those issued", liveCount, quantities, len(n.expected))
	}
}

// checkRegistries requires each issuer to know the states of its backing at other ledgers, as a retirement needs.
func (n *network) checkRegistries() {
	for _, m := range n.members[:issuerCount] {
		expected := slices.DeleteFunc(n.listStates(), func(state receipt.State) bool { return state.Controller == m.id || !state.Backing.Contains(m.id) })
		knownCount := 0
		m.live.ScanStranded(label.NewRangeSet(ledgerCount), 0, math.MaxUint32, func(state *receipt.State) {
			if knownCount++; !slices.ContainsFunc(expected, func(other receipt.State) bool { return other.Equal(state) }) {
				n.t.Errorf("issuer %d has the unexpected entry %+v", m.id, state)
			}
		})
		if counts := m.live.CountRecords(); knownCount != len(expected) || counts.RegistryEntries != knownCount || counts.ParkedSteps > 0 {
			n.t.Errorf("issuer %d knows %d of %d states, and has %+v", m.id, knownCount, len(expected), counts)
		}
	}
}

// TestHandoverInRandomSchedules upgrades ledgers of every earlier rules version one after another, with orders open in every phase.
func TestHandoverInRandomSchedules(t *testing.T) {
	counts := map[string]int{}
	for seed := range *handoverSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n := newNetwork(t, seed, counts)
			n.runSteps(200)
			for _, index := range n.random.Perm(ledgerCount) {
				n.members[index].executeBlock(legacy.UpgradeRulesVersion, nil, nil)
				n.runSteps(n.random.IntN(40))
				n.now = n.now.Add([]time.Duration{0, 0, 0, 5 * time.Minute}[n.random.IntN(4)])
			}
			n.runSteps(100)
			n.drainChannels(2 * orderLifetime)
			n.checkAtRest()
			n.checkRegistries()
			for _, state := range n.listStates() {
				destination := (state.Controller + 1) % ledgerCount
				order := receipt.Order{Header: receipt.OrderHeader{Destination: destination}, Items: []receipt.Item{receipt.NewTransfer(&state, state.Owner)}}
				n.submitOrder(order, []receipt.State{state}, false)
				n.drainChannels(time.Second)
				if n.expected[state.ID].Controller != destination {
					t.Errorf("receipt %+v did not move", state)
				}
			}
			n.drainChannels(2 * orderLifetime)
			n.checkAtRest()
			n.checkRegistries()
		})
	}
	t.Log(counts)
	for _, expected := range []string{"Refused earlier_release", "Rejected earlier_release", "Restored expired", "Registered "} {
		if counts[expected] == 0 {
			t.Errorf("no schedule has an event %q", expected)
		}
	}
}
