package sim

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// The roles of the three default ledgers in a scenario.
const (
	issuer label.LedgerID = iota
	source
	destination
)

// scenario is a Simulation whose failed checks fail a test.
type scenario struct {
	*Simulation
	t *testing.T
}

// runScenario runs body, and then the healed phase with the checks of the five promises.
func runScenario(t *testing.T, options Options, body func(scenario)) {
	t.Helper()
	if *printsTrace {
		options.Trace = os.Stdout
	}
	s := scenario{New(drawPolicies(t, options)), t}
	defer s.Close()
	body(s)
	if err := s.Finish(); err != nil {
		t.Fatal(err)
	}
}

// runUnderLoad runs body with several seeds, starting in the middle of a workload.
func runUnderLoad(t *testing.T, id string, body func(scenario)) {
	runUnderLoadWithPolicies(t, id, nil, body)
}

func runUnderLoadWithPolicies(t *testing.T, id string, policies []proof.Policies, body func(scenario)) {
	t.Run(id, func(t *testing.T) {
		t.Parallel()
		for seed := range uint64(2) {
			options := DefaultOptions(seed).WithFrequentSnapshots()
			options.Policies = policies
			runScenario(t, options, func(s scenario) {
				s.StartWorkload(100, 10*time.Second)
				s.RunFor(s.DrawDuration(time.Second, 2*time.Second))
				body(s)
			})
		}
	})
}

func (s scenario) expect(condition bool, format string, arguments ...any) {
	s.t.Helper()
	if !condition {
		s.Failf("%s\n%s", fmt.Sprintf(format, arguments...), s.describeNodes())
	}
	if s.Err() != nil {
		s.t.Fatal(s.Err())
	}
}

func (s scenario) expectSaved(call *Call) []receipt.State {
	s.t.Helper()
	s.expect(s.Await(call).IsSaved(), "the outcome is %+v, expected the request to be saved", call.Event)
	return call.Outputs()
}

func (s scenario) expectStatus(ledger label.LedgerID, id receipt.ID, expected message.Status) message.ReceiptView {
	s.t.Helper()
	view := s.ReadReceipt(ledger, id)
	s.expect(view.Status == expected, "receipt %s is %s at ledger %d, expected %s", id, view.Status, ledger, expected)
	return view
}

func (s scenario) expectNotReady(node *Node, cause string) {
	s.t.Helper()
	status := node.Status()
	s.expect(!status.Ready && strings.Contains(status.Cause, cause), "replica %s has ready=%t and cause %q, expected %q", node, status.Ready, status.Cause, cause)
}

func (s scenario) issueReceipt(ledger label.LedgerID) receipt.State {
	s.t.Helper()
	return s.expectSaved(s.submitIssue(ledger, 1))[0]
}

func (s scenario) moveReceipt(state receipt.State, to label.LedgerID) receipt.State {
	s.t.Helper()
	return s.expectSaved(s.SubmitTransfer(state, to, time.Minute))[0]
}

// issueToSource returns a receipt of issuer that source controls.
func (s scenario) issueToSource() receipt.State {
	s.t.Helper()
	return s.moveReceipt(s.issueReceipt(issuer), source)
}

// measure returns the simulated duration of action.
func (s scenario) measure(action func()) time.Duration {
	start := s.elapsed
	action()
	return s.elapsed - start
}

func (s scenario) countEvents(ledger label.LedgerID, kind message.EventKind, id receipt.OrderID) (count int) {
	for _, event := range s.Events(ledger) {
		if event.Kind == kind && event.ID == id {
			count++
		}
	}
	return count
}

func (s scenario) listFollowers(ledger label.LedgerID) []*Node {
	leader := s.FindLeader(ledger)
	return slices.DeleteFunc(slices.Clone(s.Replicas(ledger)), func(node *Node) bool { return node == leader })
}

// carries reports whether p is a consensus message of type M.
func carries[M consensus.Message](p *Packet) bool {
	if p.Frame == nil || p.Frame[0] != replica.FrameConsensus {
		return false
	}
	sent, _ := consensus.ParseMessage(p.Frame[1:])
	_, matches := sent.(M)
	return matches
}

// triggerAtEffect calls action before the effect of nodes with the given
// number, from 0. The result reports whether that has happened.
func (s scenario) triggerAtEffect(nodes []*Node, number int, action func()) (hasTriggered func() bool) {
	s.OnEffect = func(node *Node) {
		if slices.Contains(nodes, node) {
			number--
			if number == -1 {
				action()
			}
		}
	}
	return func() bool { return number < 0 }
}
