package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	issuerrules "github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// TestBacklogCausesNoDispute delays the source's statements to the issuer,
// while those of the later controllers arrive and stay parked.
func TestBacklogCausesNoDispute(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(s scenario, moveReceipt func()){
		"slow_channel":         runSlowChannel,
		"issuer_restart":       runIssuerRestart,
		"source_restart":       runSourceRestart,
		"three_minute_backlog": runLongBacklog,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := DefaultOptions(1)
			options.LedgerCount, options.Replica.Channel.DeliveryBytes, options.Replica.Channel.WindowBytes = 4, 1, 1
			// It needs fast, because the receipt moves on before its Confirm.
			runScenario(t, options.withPolicies(fastPolicies), func(s scenario) {
				state := s.issueToSource()
				s.RunFor(time.Second)
				// No other ledger can relay the statements of the first transfer.
				injectFault(s, func() { s.moveReceipt(s.moveReceipt(s.moveReceipt(state, source), destination), destination+1) })
				s.RunFor(20 * time.Second)
				for id := range s.Ledgers().All() {
					s.expect(s.countEvents(id, message.EventDisputed, receipt.OrderID{}) == 0, "ledger %d has a Disputed event", id)
				}
			})
		})
	}
}

func (s scenario) delayChannelToIssuer(delay time.Duration) (remove func()) {
	return s.AddRule(func(p *Packet) {
		if isDelivery(p, source, issuer) {
			p.Delay = delay
		}
	})
}

func (s scenario) dropChannelToIssuer() (remove func()) {
	return s.DropPackets(func(p *Packet) bool { return isDelivery(p, source, issuer) })
}

func runSlowChannel(s scenario, moveReceipt func()) {
	defer s.delayChannelToIssuer(5 * time.Second)()
	moveReceipt()
	s.RunFor(10 * time.Second)
}

// runIssuerRestart lets the source reconnect later than the other ledgers.
func runIssuerRestart(s scenario, moveReceipt func()) {
	defer s.dropChannelToIssuer()()
	moveReceipt()
	s.RunFor(time.Second)
	ApplyToNodes(s.Replicas(issuer), (*Node).CutPower)
	s.RunFor(10 * time.Minute)
	ApplyToNodes(s.Replicas(issuer), (*Node).Start)
	s.RunFor(5 * time.Second)
}

func runSourceRestart(s scenario, moveReceipt func()) {
	remove := s.dropChannelToIssuer()
	moveReceipt()
	ApplyToNodes(s.Replicas(source), (*Node).CutPower)
	remove()
	s.RunFor(40 * time.Second)
	ApplyToNodes(s.Replicas(source), (*Node).Start)
}

// runLongBacklog queues batches ahead of the Export on a channel that carries one at a time.
func runLongBacklog(s scenario, moveReceipt func()) {
	var states []receipt.State
	for range 100 {
		states = append(states, s.issueToSource())
	}
	s.RunFor(time.Minute)
	defer s.delayChannelToIssuer(2 * time.Second)()
	for _, state := range states {
		s.moveReceipt(state, destination)
	}
	moveReceipt()
	s.RunFor(150 * time.Second)
	s.expect(s.countEvents(destination+1, message.EventEndorsed, receipt.OrderID{}) == 0, "the backlog ended within 150 s")
	s.RunFor(time.Minute)
}

// TestCensoringLeaderCausesNoDispute has a leader of the issuer that omits the source's channel and
// each Relay. Until it is replaced, its blocks are those of an issuer whose source withholds everything.
func TestCensoringLeaderCausesNoDispute(t *testing.T) {
	t.Parallel()
	d := newDishonestNetwork(DefaultOptions(1), label.Set{})
	defer d.Close()
	s := scenario{d.Simulation, t}
	state := s.issueToSource()
	s.RunFor(time.Second)
	leader := s.FindLeader(issuer)
	s.DropPackets(func(p *Packet) bool {
		isAccepted := p.Frame == nil || p.Frame[0] == replica.FrameConsensus || isDelivery(p, destination, issuer)
		return p.To == leader && !isAccepted
	})
	s.moveReceipt(state, destination)
	var parkedDuration time.Duration
	for range 100 {
		s.submitIssue(issuer, 1) // A leader that commits nothing is replaced sooner.
		s.RunFor(100 * time.Millisecond)
		d.ledgers[leader].ScanParkedSteps(0, func(step issuerrules.ParkedStep) bool {
			parkedDuration = leader.Status().BlockTime.Sub(step.ParkedAt)
			return false
		})
	}
	s.expect(parkedDuration > 4*time.Second, "the Settle was parked for %s, expected over 4 s", parkedDuration)
	s.expect(s.countEvents(destination, message.EventDisputed, receipt.OrderID{}) == 0, "the destination has a Disputed event")
	s.expect(s.ReadReceipt(destination, state.ID).Confirmed, "the receipt is not confirmed")
}

func TestPartitionDisputeClears(t *testing.T) {
	t.Parallel()
	// It needs fast, because only an unconfirmed receipt can be disputed.
	runScenario(t, DefaultOptions(1).withPolicies(fastPolicies), func(s scenario) {
		state := s.issueToSource()
		s.RunFor(time.Second)
		heal := s.DropPackets(func(p *Packet) bool {
			return p.Frame != nil && p.From.ID.Ledger == source && p.To.ID.Ledger == issuer
		})
		// The destination cannot relay the statements of the first transfer.
		state = s.moveReceipt(s.moveReceipt(state, source), destination)
		s.RunFor(block.SilenceTimeout + 10*time.Second)
		view := s.ReadReceipt(destination, state.ID)
		s.expect(view.Label.DisputedBy == label.NewSet(issuer), "receipt is %+v, expected it disputed", view)
		heal()
		s.RunFor(5 * time.Second)
		view = s.ReadReceipt(destination, state.ID)
		s.expect(view.Confirmed && view.Label.DisputedBy.IsEmpty(), "receipt is %+v, expected it confirmed", view)
	})
}
