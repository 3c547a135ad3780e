package ledger_test

import (
	"flag"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var scheduleCount = flag.Uint64("schedules", 150, "number of seeds of TestRandomSchedules")

const (
	scheduleStepCount = 250
	// earlierConfirmExport no longer decodes, but can be in transit at an upgrade.
	earlierConfirmExport = message.KindSealed - 1
)

// schedule runs random orders, lies, relays, deliveries and delays.
type schedule struct {
	*network
	random *rand.Rand
	liars  []label.LedgerID
	orders []*testOrder
	// statements are those that any ledger has received, and so could prove.
	statements []*transition.Statement
	outcomes   map[receipt.OrderID]message.EventKind
}

// TestRandomSchedules runs networks with 0 to 2 dishonest ledgers. The network
// checks soundness after every block. Replay one seed with -run 'TestRandomSchedules/^SEED$'.
func TestRandomSchedules(t *testing.T) {
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSchedule(t, seed, ledger.LatestRulesVersion)
			for range scheduleStepCount {
				s.runStep()
				s.maybeChangePolicy()
			}
			s.finishAndCheck()
		})
	}
}

// TestRandomSchedulesAcrossAnUpgrade upgrades all ledgers from earlier rules, while orders are open and messages in transit.
func TestRandomSchedulesAcrossAnUpgrade(t *testing.T) {
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSchedule(t, seed, uint8(1+seed/3%3))
			for step := range scheduleStepCount {
				if step == scheduleStepCount/2 {
					s.upgradeLedgers()
				}
				s.runStep()
			}
			s.finishAndCheck()
		})
	}
}

func (n *network) upgradeLedgers() {
	for id := range label.NewRangeSet(len(n.nodes)).All() {
		n.upgradeLedger(id)
	}
}

func (s *schedule) finishAndCheck() {
	s.deliverMessages()
	s.advanceTime(20*time.Minute, label.Set{}, s.deliverMessages)
	s.requireNoError(s.checker.CheckDetection(s.honest))
	s.checkHonestStatements()
	if len(s.liars) == 0 {
		s.checkConservation()
	}
}

func newSchedule(t *testing.T, seed uint64, rulesVersion uint8) *schedule {
	s := &schedule{random: rand.New(rand.NewPCG(seed, 0)), outcomes: map[receipt.OrderID]message.EventKind{}}
	policies := make([]proof.Policies, 4+s.random.IntN(2))
	for index := range policies {
		policies[index] = proof.Policies{ManualEndorsement: s.drawOneIn(4), RequireConfirmed: s.drawOneIn(drawElement(s.random, 1, 5, 5))}
	}
	s.liars = label.NewRangeSet(int(seed % 3)).Members()
	s.network = newNetwork(t, policies, label.NewSet(s.liars...), drawElement(s.random, 0, 256))
	if seed%2 == 1 && s.nodes[0].recorded == nil {
		s.usePartitions()
	}
	s.onEvent = func(at label.LedgerID, event *message.Event) {
		if event.Kind == message.EventSettled || event.Kind == message.EventRefused {
			if previous := s.outcomes[event.ID]; previous == message.EventSettled || (previous != 0 && previous != event.Kind) {
				t.Fatalf("ledger %d: order %v is %v after it was %v", at, event.ID, event.Kind, previous)
			}
			s.outcomes[event.ID] = event.Kind
		}
	}
	s.onMessage = func(from label.LedgerID, sent sentMessage) {
		parsed, err := transition.ParseStatement(networkID, from, sent.encoded)
		if s.honest[from] != nil && wire.PeekKind(sent.encoded) != earlierConfirmExport {
			s.requireNoError(err)
		}
		if err == nil && (parsed.Kind.IsStatement() || parsed.Kind == message.KindSettleNotice) {
			s.statements = append(s.statements, parsed)
		}
	}
	for id := range label.NewRangeSet(len(policies)).All() {
		s.nodes[id].rulesVersion = rulesVersion
		s.issueStates(id, 3)
	}
	return s
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
func (s *schedule) drawOneIn(period int) bool  { return s.random.IntN(period) == 0 }
func (s *schedule) drawLedger() label.LedgerID { return label.LedgerID(s.random.IntN(len(s.nodes))) }
func (s *schedule) drawOwner() receipt.PublicKey {
	return receipt.PublicKey{drawElement[byte](s.random, 1, 1, 2)}
}

func (s *schedule) runStep() {
	switch choice := s.random.IntN(100); {
	case choice < 20:
		if states := s.drawActiveStates(drawElement(s.random, 1, 1, 1, 2, 3)); len(states) > 0 {
			s.submitOrder(s.drawOrder(states, true))
		}
	case choice < 35 && len(s.liars) > 0 && len(s.orders) > 0:
		s.sendLie(drawElement(s.random, s.liars...))
	case choice < 38:
		s.submitOperatorRequests()
	case choice < 43 && len(s.statements) > 0:
		if statement := drawElement(s.random, s.statements[max(0, len(s.statements)-5):]...); len(statement.States) > 0 {
			issuer, request := statement.States[0].Backing[0].Issuer, buildRelay(statement.Author, statement.AppendTo(nil))
			s.addressRequest(issuer, request)
			s.requireNoError(s.submitRequest(issuer, request, false))
		}
	case choice < 47:
		s.advanceTime(drawElement(s.random, time.Millisecond, time.Second, 4*time.Second, time.Minute), label.Set{}, func() {})
	default:
		for range 4 {
			if channel := (route{s.drawLedger(), s.drawLedger()}); len(s.queues[channel]) > 0 && !s.blocked[channel] {
				s.deliverRoute(channel, 1+s.random.IntN(len(s.queues[channel])))
			}
		}
	}
}

func (s *schedule) maybeChangePolicy() {
	if !s.drawOneIn(25) {
		return
	}
	id := s.drawLedger()
	policy := message.Policy{
		Version: s.nodes[id].Policy().Version + 1, ManualEndorsement: s.drawOneIn(4),
		RequireConfirmed: !s.drawOneIn(3), AcceptedSources: label.NewSet(s.drawLedger()),
	}
	s.setPolicy(id, policy)
	if actual := s.nodes[id].Policy(); actual != policy {
		s.t.Fatalf("policy of ledger %d is %+v, expected %+v", id, actual, policy)
	}
}

// drawActiveStates returns up to count ACTIVE states with distinct IDs.
func (s *schedule) drawActiveStates(count int) (states []receipt.State) {
	for range count {
		var candidates []receipt.State
		s.nodes[s.drawLedger()].ScanReceipts(0, func(view *message.ReceiptView) bool {
			if view.Status == message.StatusActive && !slices.ContainsFunc(states, func(state receipt.State) bool { return state.ID == view.State.ID }) {
				candidates = append(candidates, view.State.Clone())
			}
			return true
		})
		if len(candidates) > 0 {
			states = append(states, drawElement(s.random, candidates...))
		}
	}
	return states
}

func (s *schedule) drawOrder(states []receipt.State, isSigned bool) *testOrder {
	order := receipt.Order{Header: receipt.OrderHeader{
		Reference: fmt.Sprint(len(s.orders)), Destination: s.drawLedger(), AllowTainted: s.drawOneIn(2),
		Deadline: s.now.Add(drawElement(s.random, 0, 2*time.Second, 30*time.Second, 5*time.Minute)),
	}}
	for _, state := range states {
		item := receipt.NewTransfer(&state, s.drawOwner())
		if parts, err := state.Backing.Divide([]uint64{state.Backing[0].Quantity / drawElement[uint64](s.random, 1, 2)}); err == nil && s.drawOneIn(3) {
			item = receipt.NewSplit(&state, nil)
			for _, part := range parts {
				item.Outputs = append(item.Outputs, receipt.Output{Owner: s.drawOwner(), Backing: part})
			}
		}
		order.Items = append(order.Items, item)
	}
	if len(states) > 1 && s.drawOneIn(2) {
		order.Items = []receipt.Item{receipt.NewMerge(states, s.drawOwner())}
	}
	if !s.nodes[0].runsEarlierRules() && !s.drawOneIn(30) {
		order.SetIssuers(states)
	}
	if s.drawOneIn(2) && order.AllowsFastMode() {
		order.Header.Mode = receipt.ModeFast
	}
	drawn := signOrder(&order, states)
	if isSigned {
		s.checker.RecordSignedOrder(drawn.id, &order, states)
	} else {
		for index := range drawn.request.Signatures {
			drawn.request.Signatures[index].Signature[0]++
		}
	}
	s.orders = append(s.orders, drawn)
	return drawn
}

func (s *schedule) submitOperatorRequests() {
	for _, state := range s.drawActiveStates(2) {
		kind := drawElement(s.random, message.RequestRedeem, message.RequestEndorse)
		request := &message.Request{Kind: kind, Input: state.AsInput(), ReceiptIDs: []receipt.ID{state.ID}}
		request.OwnerSignature = symbolic.Signer(state.Owner).Sign(s.addressRequest(state.Controller, request))
		s.requireNoError(s.submitRequest(state.Controller, request, true))
	}
}

var forgedKinds = []message.Kind{
	message.KindExport, message.KindSettle, message.KindReturn, message.KindRestore, message.KindSettleNotice, message.KindDecline,
	message.KindConfirm, message.KindDispute, message.KindConfirmExport, message.KindForget, message.KindRecovered,
}

// sendLie sends any kind of message about any order to any ledgers, or exports
// a state that liar has spent, does not control or has invented.
func (s *schedule) sendLie(liar label.LedgerID) {
	order := drawElement(s.random, s.orders[max(0, len(s.orders)-drawElement(s.random, 4, 100)):]...)
	kind, states := drawElement(s.random, forgedKinds...), order.states
	if s.drawOneIn(2) {
		state := drawElement(s.random, append(s.drawActiveStates(1), states[0], byzantine.InventState(liar, s.drawLedger(), s.drawOwner(), 0))...)
		if state.Controller != liar {
			state.Controller, state.Version = liar, state.Version+drawElement(s.random, 0, 1, 2, 3, receipt.MaxInputVersion-state.Version)
		}
		isVariant := s.drawOneIn(2)
		if isVariant {
			state.Backing = receipt.Backing{{Issuer: drawElement(s.random, liar, liar, s.drawLedger()), Quantity: drawElement[uint64](s.random, 2, 4)}}
		}
		kind, states = message.KindExport, []receipt.State{state}
		order = s.drawOrder(states, !s.drawOneIn(5))
		if destination := order.request.Order.Header.Destination; isVariant && destination != liar {
			confirm := byzantine.ForgeNotice(message.KindConfirmExport, order.id, &state, label.Set{})
			s.enqueueMessage(liar, sentMessage{to: destination, encoded: confirm.Encoded, sendTime: s.now})
		}
	} else if source := drawElement(s.random, states...).Controller; kind != message.KindSettle {
		states = slices.DeleteFunc(slices.Clone(states), func(state receipt.State) bool { return state.Controller != source })
	}
	forgery := byzantine.ForgeNotice(kind, order.id, &order.states[0], label.Set{})
	if kind.IsStatement() || kind == message.KindDecline {
		forgery = byzantine.ForgeStatement(kind, order.request, states, label.Set{})
	}
	sendTime := s.now.Add(drawElement(s.random, 0, 0, -time.Hour, time.Second))
	for to := range label.NewRangeSet(len(s.nodes)).All() {
		if to != liar && !s.drawOneIn(4) {
			// The liar can also reorder it before the messages that it has not yet delivered.
			queue := s.queues[route{liar, to}]
			s.queues[route{liar, to}] = slices.Insert(queue, s.random.IntN(len(queue)+1), sentMessage{to: to, encoded: forgery.Encoded, sendTime: sendTime})
		}
	}
}

// checkHonestStatements checks that nothing an honest ledger has sent is evidence against it.
func (s *schedule) checkHonestStatements() {
	type export struct {
		author label.LedgerID
		message.ReceiptVersion
		variant receipt.Variant
	}
	exports, isReturned := map[export]receipt.OrderID{}, map[receipt.OrderID]bool{}
	for _, statement := range slices.DeleteFunc(s.statements, func(sent *transition.Statement) bool { return s.honest[sent.Author] == nil }) {
		if kind := statement.Kind; kind != message.KindExport && kind != message.KindRestore {
			if previous, found := isReturned[statement.OrderID]; found && previous != (kind == message.KindReturn) {
				s.t.Fatalf("honest ledger %d settled and returned order %v", statement.Author, statement.OrderID)
			}
			isReturned[statement.OrderID] = kind == message.KindReturn
		}
		for _, step := range statement.Steps {
			s.requireNoError(step.Err)
			if statement.Kind == message.KindExport {
				state := &step.States[0]
				key := export{statement.Author, message.ReceiptVersion{ID: state.ID, Version: state.Version}, state.ComputeVariant(statement.Author)}
				if previous, found := exports[key]; found && previous != statement.OrderID {
					s.t.Fatalf("an honest ledger exported twice: %+v", key)
				}
				exports[key] = statement.OrderID
			}
		}
	}
}

// checkConservation checks a quiescent, honest network: the ACTIVE receipts
// hold exactly what is outstanding, and no record of an order is left.
func (s *schedule) checkConservation() {
	quantities, entryCounts := make([]uint64, len(s.nodes)), make([]int, len(s.nodes))
	for _, holder := range s.nodes {
		holder.ScanReceipts(0, func(view *message.ReceiptView) bool {
			for _, share := range view.State.Backing {
				quantities[share.Issuer] += share.Quantity
				if share.Issuer != view.State.Controller {
					entryCounts[share.Issuer]++
				}
			}
			return true
		})
	}
	for id, issuer := range s.nodes {
		total, counts := issuer.ListIssuerTotals()[0], issuer.CountRecords()
		if outstanding := new(big.Int).Sub(total.Issued, total.Redeemed).Uint64(); quantities[id] != outstanding {
			s.t.Errorf("receipts hold %d of issuer %d, expected %d", quantities[id], id, outstanding)
		}
		if height := issuer.OldestNeededHeight(); height != math.MaxUint64 {
			s.t.Errorf("ledger %d still needs the block at height %d", id, height)
		}
		expected := ledger.RecordCounts{Receipts: counts.Receipts, Tombstones: counts.Tombstones}
		expected.RegistryEntries = entryCounts[id]
		if counts != expected || issuer.NextTimer() != receipt.Never {
			s.t.Errorf("ledger %d has records %+v and next timer %d, expected %+v and none", id, counts, issuer.NextTimer(), expected)
		}
	}
}
