package legacy_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/legacy"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/internal/testkit/planted"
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
	outboxes     [label.MaxLedgers][]legacy.Batch
	// listedIDs is nil until the first complete result of ScanHomelessIDs.
	listedIDs map[receipt.ID]bool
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
	m.checkIDList()
	m.checkEarlierIDsAreReadable()
}

// checkEarlierIDsAreReadable requires a registry that reports no gap to have each live ID of earlier rules.
func (m *member) checkEarlierIDsAreReadable() {
	if m.network.earlierIDs == nil || !m.live.HasReadableEarlierIDs() {
		return
	}
	for id, state := range m.network.expected {
		if !m.network.earlierIDs[id] || !state.Backing.Contains(m.id) {
			continue
		}
		_, hasEntry := m.live.AppendEntryView(nil, id)
		if view, err := message.ParseReceiptView(m.live.AppendReceiptView(nil, id, false)); !hasEntry && (err != nil || !view.Status.IsLive()) {
			m.network.t.Fatalf("issuer %d reports no gap, but its registry lacks receipt %v", m.id, id)
		}
	}
}

// checkIDList requires the earliest list that a replica could sign to have each live ID of earlier rules, also one that is created later.
func (m *member) checkIDList() {
	if listed := map[receipt.ID]bool{}; m.listedIDs == nil && m.live.ScanHomelessIDs(func(id []byte) { listed[receipt.ID(id)] = true }) {
		m.listedIDs = listed
	}
	for id, state := range m.network.expected {
		if m.listedIDs != nil && m.network.earlierIDs[id] && state.Backing.Contains(m.id) && id.GetHome() != m.id && !m.listedIDs[id] {
			m.network.t.Fatalf("the ID list of issuer %d lacks receipt %v", m.id, id)
		}
	}
}

// network runs honest ledgers. Only those on the same side of the cutover exchange messages.
type network struct {
	t       *testing.T
	random  *rand.Rand
	now     receipt.Timestamp
	members []*member
	// expected holds the states that follow from the events.
	expected         map[receipt.ID]receipt.State
	earlierIDs       map[receipt.ID]bool
	issuedQuantities [issuerCount]uint64
	// counts has the number of events by kind and reason.
	counts map[string]int
}

func newNetwork(t *testing.T, seed uint64, counts map[string]int) *network {
	n := &network{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: 1e15, expected: map[receipt.ID]receipt.State{}, earlierIDs: map[receipt.ID]bool{}, counts: counts}
	genesis := prooftest.NewManifest(ledgerCount)
	for index := range genesis.Ledgers {
		genesis.Ledgers[index].Policies = proof.Policies{RequireConfirmed: n.random.IntN(2) == 0}
	}
	genesis.Sign(prooftest.Authority)
	memoryBytes := []int{0, 256}[n.random.IntN(2)]
	for id := range label.LedgerID(ledgerCount) {
		m := n.newMember(id, genesis, memoryBytes)
		t.Cleanup(m.store.Close)
		n.members = append(n.members, m)
		m.executeBlock(uint8(n.random.IntN(int(legacy.UpgradeRulesVersion))), nil, nil)
		if id < issuerCount {
			n.issueReceipts(m, "", 5)
		}
	}
	return n
}

func (n *network) newMember(id label.LedgerID, genesis *proof.Manifest, memoryBytes int) *member {
	m := &member{id: id, network: n, store: table.NewStore(table.Options{})}
	m.live = ledger.New(ledger.Config{ID: id, Genesis: genesis, ParkedStepMemoryBytes: memoryBytes}, m.store, symbolic.Verifier{})
	m.frozen = legacy.New(legacy.Config{ID: id, Genesis: genesis, ParkedStepMemoryBytes: memoryBytes, RunParallel: runSerially}, m.store, symbolic.Verifier{})
	return m
}

func (n *network) issueReceipts(issuer *member, numberPrefix string, count int) []receipt.State {
	issue := message.Request{Kind: message.RequestIssue, Ledger: issuer.id, Deadline: n.now.Add(orderLifetime)}
	for index := range count {
		issue.Warrants = append(issue.Warrants, message.Warrant{Number: fmt.Sprint(numberPrefix, index), Kind: "copper/A", Quantity: 1 << 20, Owner: owners[index%2].PublicKey()})
		n.issuedQuantities[issuer.id] += 1 << 20
	}
	issuer.executeBlock(issuer.rulesVersion, [][]byte{issue.AppendTo(nil)}, nil)
	if issuer.rulesVersion < ledger.LatestRulesVersion {
		return issue.ComputeEarlierIssuedStates(issue.ComputeID(prooftest.Network))
	}
	return issue.ComputeIssuedStates(issue.ComputeID(prooftest.Network))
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
			if n.earlierIDs != nil && view.State.Version == 0 && !n.members[at].isUpgraded() {
				n.earlierIDs[view.State.ID] = true
			}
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

func signOrder(order receipt.Order) []byte {
	request, id := message.Request{Kind: message.RequestOrder, Order: order}, order.ComputeID(prooftest.Network)
	for _, owner := range order.AppendOwners(nil) {
		request.Signatures = append(request.Signatures, message.OwnerSignature{Owner: owner, Signature: symbolic.Signer(owner).Sign(id)})
	}
	return request.AppendTo(nil)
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
	for source := range order.Sources().All() {
		if m := n.members[source]; m.isUpgraded() || !isUpgraded {
			m.executeBlock(m.rulesVersion, [][]byte{signOrder(order)}, nil)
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
	if liveCount != len(n.expected) || quantities != n.issuedQuantities {
		n.t.Errorf("%d receipts are live with the quantities %v, expected %d and %v", liveCount, quantities, len(n.expected), n.issuedQuantities)
	}
}

// checkRegistries requires each issuer to know the states of its backing at other ledgers, as a retirement needs.
func (n *network) checkRegistries() {
	for _, m := range n.members[:issuerCount] {
		if m.listedIDs == nil || !m.live.HasReadableEarlierIDs() {
			n.t.Errorf("issuer %d cannot list its IDs, or reports a gap", m.id)
		}
		expected := slices.DeleteFunc(n.listStates(), func(state receipt.State) bool { return state.Controller == m.id || !state.Backing.Contains(m.id) })
		knownCount := 0
		m.live.ScanStranded(label.NewRangeSet(ledgerCount), 0, math.MaxUint32, func(state *receipt.State) {
			knownCount++
			if !slices.ContainsFunc(expected, func(other receipt.State) bool { return other.Equal(state) }) {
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

// TestHandoverContinuesDeferredReturns has more Returns than the budget of the block that sends them, or of the one that applies them.
func TestHandoverContinuesDeferredReturns(t *testing.T) {
	const orderCount, inputCount = 60, 1000
	for _, expiresFirst := range []bool{false, true} {
		n := newNetwork(t, 0, map[string]int{})
		source, destination := n.members[0], n.members[2]
		for _, m := range n.members {
			m.executeBlock(legacy.UpgradeRulesVersion-1, nil, nil)
		}
		// Its source never gets the orders, so they wait.
		withheld := n.listStates()[slices.IndexFunc(n.listStates(), func(state receipt.State) bool { return state.Controller == 1 })]
		for index := range orderCount {
			order := receipt.Order{Header: receipt.OrderHeader{Destination: destination.id, Deadline: n.now.Add(orderLifetime)}}
			for _, state := range append(n.issueReceipts(source, fmt.Sprint(index, "-"), inputCount), withheld) {
				order.Items = append(order.Items, receipt.NewTransfer(&state, state.Owner))
			}
			source.executeBlock(source.rulesVersion, [][]byte{signOrder(order)}, nil)
		}
		n.deliverMessages(source, destination, math.MaxInt)
		for step := 0; expiresFirst && step < 10; step++ {
			n.now = n.now.Add(orderLifetime)
			destination.executeBlock(destination.rulesVersion, nil, nil)
		}
		n.deliverMessages(destination, source, math.MaxInt)
		for _, m := range n.members {
			m.executeBlock(legacy.UpgradeRulesVersion, nil, nil)
		}
		restoredCount, sentCount := n.counts["Restored expired"], len(destination.outboxes[source.id])
		if expiresFirst && restoredCount == orderCount || !expiresFirst && sentCount >= orderCount {
			t.Fatalf("%d Returns are sent and %d applied, expected the budget to defer some", sentCount, restoredCount)
		}
		n.drainChannels(2 * orderLifetime)
		n.checkAtRest()
	}
}

// TestLiveRulesContinueRecordedLedgers upgrades each recorded ledger halfway, with its lies, challenges and
// retirements. The live rules then get the remaining messages, as if they had been in transit, and fire all timers.
func TestLiveRulesContinueRecordedLedgers(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(recordingRoot, "*"))
	comparedCount := 0
	for _, path := range paths {
		for _, recorded := range readRecording(t, path) {
			blocks := slices.DeleteFunc(recorded.Blocks, func(block recordedBlock) bool { return block.IsReverted })
			if len(blocks) > 1 {
				comparedCount += continueRecordedLedger(t, recorded, blocks[:len(blocks)/2], blocks[len(blocks)/2:])
				comparedCount += continueRecordedLedger(t, recorded, blocks, nil)
			}
		}
	}
	if comparedCount == 0 {
		t.Error("no ledger had a receipt to compare")
	}
}

// continueRecordedLedger requires the upgrade to keep the ACTIVE receipts, and returns their number.
func continueRecordedLedger(t *testing.T, recorded *recordedLedger, earlier, later []recordedBlock) int {
	genesis, _ := proof.ParseManifest(recorded.Genesis) // TestRecordedBlocks checks it.
	n := &network{t: t, expected: map[receipt.ID]receipt.State{}, counts: map[string]int{}}
	m := n.newMember(recorded.ID, genesis, recorded.MemoryBytes)
	defer m.store.Close()
	for _, block := range earlier {
		n.now = block.Time
		m.executeBlock(min(max(m.rulesVersion, block.RulesVersion), legacy.UpgradeRulesVersion-1), block.Requests, block.Batches)
	}
	listActiveStates := func() map[receipt.Digest]bool {
		digests := map[receipt.Digest]bool{}
		m.live.ScanReceipts(0, func(view *message.ReceiptView) bool {
			digests[view.State.Digest()] = view.Status == message.StatusActive
			return true
		})
		maps.DeleteFunc(digests, func(_ receipt.Digest, isActive bool) bool { return !isActive })
		return digests
	}
	before, faulty := listActiveStates(), m.live.FaultyLedgers()
	for range 2 {
		m.executeBlock(legacy.UpgradeRulesVersion, nil, nil)
	}
	after := listActiveStates()
	for digest := range before {
		if !after[digest] || m.live.FaultyLedgers() != faulty {
			t.Fatalf("%s: the upgrade of ledger %d has lost state %x, or one of the faulty ledgers %v", recorded.Name, m.id, digest, faulty)
		}
	}
	for _, block := range later {
		n.now = block.Time
		m.executeBlock(m.rulesVersion, nil, block.Batches)
	}
	for end := n.now.Add(3 * time.Hour); n.now < end; n.now = n.now.Add(10 * time.Minute) {
		m.executeBlock(m.rulesVersion, nil, nil)
	}
	if count := m.live.CountRecords().WaitingOrders; count > 0 {
		t.Errorf("%s: %d orders still wait at ledger %d", recorded.Name, count, m.id)
	}
	return len(before)
}

func TestHandoverCatchesPlantedBugs(t *testing.T) {
	bugs := []planted.Bug{
		{Name: "keeps_undecided_orders", File: "upgrade_block.go", Old: "label.NewRangeSet(label.MaxLedgers)", New: "label.Set{}", ExpectedOutput: "to be spendable"},
		{Name: "keeps_exported_pins", File: "upgrade_block.go", Old: "l.unpinHeight(binary.BigEndian.Uint64(height))", New: "_ = binary.BigEndian.Uint64(height)", ExpectedOutput: "pins height"},
		{Name: "keeps_preimages", File: "../ledger/issuer/state_report.go", Old: " && r.convertPreimages()", New: "", ExpectedOutput: "states, and has"},
		{Name: "lists_before_all_upgrades", File: "../ledger/issuer/read_homeless.go", Old: "(peer) < homeRulesVersion", New: "(peer) > homeRulesVersion", ExpectedOutput: "lacks receipt"},
		{Name: "reads_before_conversion", File: "../ledger/issuer/read_homeless.go", Old: "r.digests.Len() == 0 && ", New: "", ExpectedOutput: "reports no gap"},
		{Name: "lists_before_all_reports", File: "../ledger/issuer/read_homeless.go", Old: "return areAllLocated", New: "return areAllLocated || true", ExpectedOutput: "lacks receipt"},
	}
	for index := range bugs {
		bugs[index].TestArguments = []string{".", "-run", "TestHandoverInRandomSchedules"}
	}
	planted.Run(t, bugs)
}
