package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"encoding/json"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	authorityPollInterval = 250 * time.Millisecond
	optionalCallTimeout   = time.Second
	// retirementTimeout bounds all runs of the command together.
	retirementTimeout = 10 * LivenessTimeout
)

var errInterrupted = errors.New("the command was interrupted")

// RunRetirementSeed is RunDishonestSeed with one dishonest ledger, which may stop at any time, and which the real
// command retires while orders and faults continue. At the end, each honest issuer's metal must be live exactly once.
func RunRetirementSeed(seed uint64, trace io.Writer) (coverage Coverage, err error) {
	defer convertPanic(seed, &err)
	const retired = 0
	options := drawOptions(seed).WithFrequentCompactions()
	options.Trace, options.Storage.RetentionBytes = trace, 0
	d, targets := startDishonestRun(options, label.NewSet(retired))
	defer d.Close()
	d.isAuthorityKeyFixed = true
	d.RunFor(d.DrawDuration(faultPhase/2, faultPhase))
	if d.drawOneIn(2) {
		receiver := d.drawMember(d.honest)
		d.DropPackets(func(packet *Packet) bool {
			return packet.Frame != nil && packet.From.ID.Ledger == retired && packet.To.ID.Ledger == receiver
		})
		d.RunFor(d.DrawDuration(0, faultPhase/2))
	}
	if d.drawOneIn(2) {
		ApplyToNodes(d.Replicas(retired), (*Node).Kill)
	}
	d.scheduleActions(dishonestOrderCount/2, d.submitRandomOrder)
	d.Schedule(faultPhase+maxFaultDuration, func() {
		enableRecovery(targets)
		d.startHonestLedgers()
	})

	network := &authorityNetwork{d, d.elapsed + retirementTimeout}
	config, signed := network.newCommand(retired)
	err = errInterrupted
	for errors.Is(err, errInterrupted) {
		_, err = retirement.RetireLedger(context.Background(), config, signed)
	}
	if err != nil {
		d.Failf("retire ledger %d: %v", retired, err)
	}
	d.RunFor(faultPhase + maxFaultDuration)
	d.WaitUntil(LivenessTimeout, func() error {
		return errors.Join(d.checkConvergence(), soundness.CheckMetalIsLive(d.checkSafety()), network.checkOutboxesAreDropped(retired))
	})
	return d.Coverage, d.err
}

func (a *authorityNetwork) checkOutboxesAreDropped(retired label.LedgerID) error {
	for ledger := range a.honest.All() {
		var backlog api.BacklogResult
		err := a.queryReplicas(ledger, api.QueryBacklog, nil, func(node *Node, answer []byte) bool {
			return !node.IsFaulty && json.Unmarshal(answer, &backlog) == nil
		})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(backlog.Channels, func(channel api.ChannelBacklog) bool { return channel.Peer == retired && channel.BatchCount > 0 }) {
			return fmt.Errorf("ledger %d still has an outbox to the retired ledger", ledger)
		}
	}
	return nil
}

// authorityNetwork implements retirement.Network. Each call runs the simulation until it has its result.
type authorityNetwork struct {
	*dishonestNetwork
	deadline time.Duration
}

// queryReplicas repeats a query to all replicas of ledger until accept takes an answer, or until timeout.
func (a *authorityNetwork) queryReplicas(ledger label.LedgerID, kind string, body []byte, accept func(node *Node, answer []byte) bool) error {
	isAccepted := false
	for !isAccepted && a.checkDeadline() == nil {
		for _, node := range a.Replicas(ledger) {
			a.Client.Query(node, kind, body, func(answer []byte, err error) { isAccepted = isAccepted || err == nil && accept(node, answer) })
		}
		a.RunUntil(authorityPollInterval, func() bool { return isAccepted })
	}
	return a.checkDeadline()
}

func (a *authorityNetwork) checkDeadline() error {
	if a.elapsed > a.deadline {
		return fmt.Errorf("the retirement took over %v\n%s", retirementTimeout, a.describeNodes())
	}
	return a.err
}

func (a *authorityNetwork) QueryMatching(_ context.Context, ledger label.LedgerID, kind string, body []byte) (matching []byte, err error) {
	senders := map[string]*Node{}
	err = a.queryReplicas(ledger, kind, body, func(node *Node, answer []byte) bool {
		previous := cmp.Or(senders[string(answer)], node)
		senders[string(answer)], matching = node, answer
		return previous != node
	})
	return matching, err
}

func (a *authorityNetwork) GetHeight(_ context.Context, ledger label.LedgerID) (uint64, error) {
	return a.Height(ledger), a.checkDeadline()
}

func (a *authorityNetwork) SubmitRequest(_ context.Context, ledger label.LedgerID, kind message.RequestKind, payload []byte) (message.Event, error) {
	a.Coverage["retirement."+kind.String()]++
	call := a.Client.Submit(message.Request{Kind: kind, Ledger: ledger, Payload: payload}, nil)
	// The request of an interrupted run can still commit during the next run.
	if a.drawOneIn(8) || !a.Await(call).IsSaved() {
		return message.Event{}, cmp.Or(a.checkDeadline(), errInterrupted)
	}
	a.checkSafety()
	return *call.Event, nil
}

func (a *authorityNetwork) QueryReplicas(_ context.Context, ledger label.LedgerID, kind string, body []byte) [][]byte {
	var answers [][]byte
	for _, node := range a.Replicas(ledger) {
		a.Client.Query(node, kind, body, func(answer []byte, err error) {
			if err == nil {
				answers = append(answers, answer)
			}
		})
	}
	a.RunUntil(optionalCallTimeout, func() bool { return len(answers) == proof.ReplicaCount })
	return slices.Clone(answers)
}

func (a *authorityNetwork) NotifyRetiredLedger(_ context.Context, ledger label.LedgerID, encoded []byte) bool {
	return a.RunUntil(optionalCallTimeout, a.Client.Submit(message.Request{Kind: message.RequestRetire, Ledger: ledger, Payload: encoded}, nil).IsSaved)
}

func (*authorityNetwork) IsProvenDishonest(_ context.Context, _, _ label.LedgerID) bool { return false }

func (a *authorityNetwork) WaitForPoll(context.Context) error {
	a.RunFor(authorityPollInterval)
	a.checkSafety()
	return a.checkDeadline()
}
