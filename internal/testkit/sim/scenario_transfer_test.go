package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var mergeStride = flag.Int("merge-stride", 25, "test every Nth step of the ten-ledger merge; 1 tests all")

func isDelivery(p *Packet, from, to label.LedgerID) bool {
	return p.Frame != nil && p.Frame[0] == replica.FrameDelivery && p.From.ID.Ledger == from && p.To.ID.Ledger == to
}

func TestTransferFaults(t *testing.T) {
	t.Parallel()
	t.Run("deadline_races_settle", testDeadlineRacesSettle)
	t.Run("crash_at_each_transfer_step", testFaultAtEachStep)
	t.Run("long_receipt_history", func(t *testing.T) {
		for _, isManual := range []bool{false, true} {
			t.Run(fmt.Sprint("manual=", isManual), func(t *testing.T) { testLongHistory(t, isManual) })
		}
	})
	// It needs fast, because the receipt moves while an issuer is down.
	runUnderLoadWithPolicies(t, "silent_issuer_in_merge", []proof.Policies{issuer: fastPolicies, destination: fastPolicies}, runSilentIssuer)
	runUnderLoad(t, "client_timeout_after_commit", runClientTimeout)
}

// testDeadlineRacesSettle moves the deadline across the time of the block that receives the Export.
func testDeadlineRacesSettle(t *testing.T) {
	runTransfer := func(lifetime time.Duration) (isSaved bool, decisionDelay time.Duration) {
		// It needs fast, so that this block decides the order.
		runScenario(t, DefaultOptions(1).withPolicies(fastPolicies), func(s scenario) {
			state := s.issueToSource()
			remove := s.DropPackets(func(p *Packet) bool { return isDelivery(p, destination, source) })
			start := s.Now()
			call := s.Await(s.SubmitTransfer(state, destination, lifetime))
			isSaved, decisionDelay = call.IsSaved(), s.chains[destination].headers[0].Time.Sub(start)
			s.SkipTime(5 * time.Hour)
			s.RunFor(10 * time.Second)
			s.expectStatus(source, state.ID, message.StatusOutgoing)
			remove()
			s.RunFor(time.Minute)
			settled, restored := s.countEvents(destination, message.EventSettled, call.ID), s.countEvents(source, message.EventRestored, call.ID)
			s.expect(settled+restored == 1, "the order was settled %d times and restored %d times", settled, restored)
		})
		return isSaved, decisionDelay
	}
	_, decisionDelay := runTransfer(time.Minute)
	for _, margin := range []time.Duration{-time.Microsecond, 0, time.Microsecond} {
		if isSaved, _ := runTransfer(decisionDelay + margin); isSaved != (margin >= 0) {
			t.Errorf("with the deadline %s after the Export's arrival, saved is %t", margin, isSaved)
		}
	}
}

// testFaultAtEachStep cuts the power or the network of a whole ledger before each of its sends and syncs.
func testFaultAtEachStep(t *testing.T) {
	operations := map[string]struct {
		ledgerCount, stride int
		prepare             func(scenario) (receipt.Item, []receipt.State)
	}{
		"transfer": {3, 1, func(s scenario) (receipt.Item, []receipt.State) {
			state := s.issueToSource()
			return receipt.NewTransfer(&state, Owner(2)), []receipt.State{state}
		}},
		"merge": {12, *mergeStride, func(s scenario) (receipt.Item, []receipt.State) {
			states := []receipt.State{s.issueToSource()}
			for ledger := destination + 1; len(states) < 10; ledger++ {
				states = append(states, s.issueReceipt(ledger))
			}
			return receipt.NewMerge(states, Owner(2)), states
		}},
	}
	injections := map[string]func(scenario, []*Node) (heal func()){
		"power":     func(_ scenario, nodes []*Node) func() { return stopNodes(nodes, (*Node).CutPower) },
		"partition": func(s scenario, nodes []*Node) func() { return s.Partition(nodes...) },
	}
	for operationName, operation := range operations {
		for injectionName, inject := range injections {
			for role, roleName := range []string{issuer: "issuer", source: "source", destination: "destination"} {
				t.Run(operationName+"/"+injectionName+"/"+roleName, func(t *testing.T) {
					t.Parallel()
					outcomeCounts := map[bool]int{}
					for step, hasStep := 0, true; hasStep; step += operation.stride {
						// The outage ends before the first deadline and after the second.
						for _, lifetime := range []time.Duration{20 * time.Second, time.Second} {
							options := DefaultOptions(1)
							options.LedgerCount = operation.ledgerCount
							runScenario(t, options, func(s scenario) {
								item, states := operation.prepare(s)
								nodes := s.Replicas(label.LedgerID(role))
								hasTriggered := s.triggerAtEffect(nodes, step, func() { s.Schedule(2*time.Second, inject(s, nodes)) })
								call := s.SubmitOrder(destination, lifetime, states, item)
								s.RunFor(time.Second)
								s.OnEffect, hasStep = nil, hasTriggered()
								s.expect(hasStep || call.IsSaved() && s.ReadReceipt(source, states[0].ID).Status > message.StatusOutgoing,
									"the order has steps after the last one tested")
								s.RunFor(2 * time.Second)
								outcomeCounts[s.Await(call).IsSaved()]++
							})
						}
					}
					t.Logf("%d runs saved the order and %d refused it", outcomeCounts[true], outcomeCounts[false])
				})
			}
		}
	}
}

func testLongHistory(t *testing.T, isManual bool) {
	t.Parallel()
	const hopCount, mergeInterval, maxLabelBytes = 500, 50, 512
	options := DefaultOptions(1)
	options.LedgerCount = 40
	for range options.LedgerCount {
		options.Policies = append(options.Policies, proof.Policies{ManualEndorsement: isManual})
	}
	runScenario(t, options, func(s scenario) {
		state, visited := s.issueReceipt(issuer), label.NewSet(issuer)
		for hop := range hopCount {
			item, inputs := receipt.NewTransfer(&state, Owner(0)), []receipt.State{state}
			if hop%mergeInterval == mergeInterval/2 {
				inputs = append(inputs, s.issueReceipt(issuer))
				item = receipt.NewMerge(inputs, Owner(0))
			}
			call := s.SubmitOrder(s.drawLedger(), time.Minute, inputs, item)
			state = s.expectSaved(call)[0]
			visited.Add(state.Controller)
			size := call.Event.Receipts[0].Label.Size()
			s.expect(size == visited.Len() || !isManual && size < visited.Len(), "after hop %d over %d ledgers, the label has %d entries", hop, visited.Len(), size)
			byteCount := len(call.Event.Receipts[0].Label.AppendTo(nil))
			s.expect(byteCount <= maxLabelBytes, "after hop %d, the label has %d bytes", hop, byteCount)
		}
	})
}

func runSilentIssuer(s scenario) {
	const silent = source
	inputs := []receipt.State{s.issueReceipt(issuer), s.issueReceipt(silent)}
	merged := s.expectSaved(s.SubmitOrder(destination, time.Minute, inputs, receipt.NewMerge(inputs, Owner(1))))[0]
	ApplyToNodes(s.Replicas(silent), (*Node).Kill)
	split := s.NewOrder(destination, time.Minute, []receipt.State{merged}, receipt.NewSplit(&merged, []receipt.Output{
		{Owner: Owner(1), Backing: inputs[0].Backing}, {Owner: Owner(1), Backing: inputs[1].Backing},
	}))
	split.Order.Header.Mode = receipt.ModeFast
	parts := s.expectSaved(s.Client.Submit(split, []receipt.State{merged}))
	returned := []receipt.State{s.moveReceipt(parts[0], issuer)}
	s.expectSaved(s.Client.Submit(message.Request{Kind: message.RequestRedeem, Ledger: issuer, Input: returned[0].AsInput()}, returned))
	s.expect(!s.ReadReceipt(issuer, s.moveReceipt(parts[1], issuer).ID).Confirmed, "the silent issuer's part is confirmed")
}

func runClientTimeout(s scenario) {
	state := s.issueToSource()
	remove := s.DropPackets(func(p *Packet) bool { return p.To == nil })
	call := s.SubmitTransfer(state, destination, 5*time.Second)
	s.RunFor(3 * time.Second)
	s.expect(!call.IsDone() && s.hasEvent(destination, call.ID), "expected the order to be settled and pending")
	remove()
	s.expectSaved(s.Client.Submit(call.Request, call.Inputs))
	s.RunFor(time.Minute)
	s.expectSaved(s.Client.Submit(call.Request, call.Inputs))
	exported, settled := s.countEvents(source, message.EventExported, call.ID), s.countEvents(destination, message.EventSettled, call.ID)
	s.expect(exported == 1 && settled == 1, "the order was exported %d times and settled %d times", exported, settled)
}
