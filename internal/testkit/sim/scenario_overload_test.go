package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestLedgerShedsOrdersWhileTwoReplicasAreShortOfStorage(t *testing.T) {
	t.Parallel()
	options, shortages := DefaultOptions(1), map[*Node]error{}
	options.ConfigureReplica = func(node *Node, config *replica.Config, host replica.Host) replica.Host {
		config.CheckStorage = func(int64) error { return shortages[node] }
		return host
	}
	runScenario(t, options, func(s scenario) {
		states, nodes, shortage := s.Issue(issuer, 2), s.Replicas(issuer), errors.New("scripted")
		shortages[nodes[0]] = shortage
		s.RunFor(5 * time.Second)
		s.expectSaved(s.Await(s.SubmitTransfer(states[0], source, time.Minute)))

		shortages[nodes[0]], shortages[nodes[1]], shortages[nodes[2]] = nil, shortage, shortage
		s.RunFor(5 * time.Second)
		height := s.Height(issuer)
		call := s.SubmitTransfer(states[1], source, time.Minute)
		s.RunFor(20 * time.Second)
		s.ReadReceipt(issuer, states[1].ID)
		s.expect(!call.IsDone() && s.Height(issuer) == height, "expected no outcome and no block during the shortage")
		for _, node := range nodes {
			s.expect(node.Status().SheddingCause != "" && node.Status().Ready, "expected replica %s to be ready and to report the shortage", node)
		}
		clear(shortages)
		s.expectSaved(s.Await(call))
	})
}

func (s scenario) submitBasket(states []receipt.State, destination label.LedgerID) *Call {
	var items []receipt.Item
	for index := range states {
		items = append(items, receipt.NewTransfer(&states[index], Owner(1)))
	}
	return s.SubmitOrder(destination, time.Hour, states, items...)
}

// runBehindSlowChannel gives body receiptCount receipts at source, whose channel to the destination or the issuer is slow.
func runBehindSlowChannel(t *testing.T, receiptCount, bytesPerSecond int, body func(scenario, []receipt.State)) {
	for name, slowLedger := range map[string]label.LedgerID{"destination": destination, "issuer": issuer} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := DefaultOptions(1).withPolicies(proof.DefaultPolicies())
			options.Storage.SegmentBytes = 4 << 20
			runScenario(t, options, func(s scenario) {
				s.Client.startsAtLeaders = true
				var states []receipt.State
				for len(states) < receiptCount {
					states = append(states, s.Await(s.submitBasket(s.Issue(issuer, 500), source)).Outputs()...)
				}
				s.RunFor(2 * time.Second)
				remove := s.LimitBandwidth(bytesPerSecond, func(p *Packet) bool {
					return p.Frame != nil && p.From.ID.Ledger == source && p.To.ID.Ledger == slowLedger
				})
				body(s, states)
				remove()
			})
		})
	}
}

func TestSmallOrderOvertakesBaskets(t *testing.T) {
	t.Parallel()
	runBehindSlowChannel(t, 20_000, 2<<20, func(s scenario, states []receipt.State) {
		var last *Call
		for basket := range slices.Chunk(states[1:], receipt.MaxInputs) {
			last = s.submitBasket(basket, destination)
		}
		s.RunFor(100 * time.Millisecond)
		latency := s.measure(func() { s.expectSaved(s.Await(s.SubmitTransfer(states[0], destination, time.Minute))) })
		s.t.Logf("latency is %v", latency)
		s.expect(latency < time.Second && !last.IsDone(), "the small order took %v, expected less than 1s and less than the baskets", latency)
		s.expectSaved(s.Await(last))
	})
}

func TestSourceShedsOrdersForCongestedLedger(t *testing.T) {
	t.Parallel()
	runBehindSlowChannel(t, 2000, 40_000, func(s scenario, states []receipt.State) {
		var calls []*Call
		for _, state := range states {
			calls = append(calls, s.SubmitTransfer(state, destination, time.Minute))
			s.RunFor(3 * time.Millisecond)
		}
		s.expect(s.FindLeader(source).Status().EntriesOverloaded > 0, "expected the source to shed orders")
		for _, call := range calls {
			s.expectSaved(s.Await(call))
		}
	})
}
