package sim

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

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

// beginRetirement excludes ledgers from the soundness statement, and signs their retirements.
func (d *dishonestNetwork) beginRetirement(ledgers ...label.LedgerID) *authorityNetwork {
	for _, retired := range ledgers {
		d.honest.Remove(retired)
		d.retired.Add(retired)
		d.retirements[retired] = d.signRetirement(retired).AppendTo(nil)
	}
	return &authorityNetwork{d, d.elapsed + retirementTimeout}
}

func (d *dishonestNetwork) signRetirement(retired label.LedgerID) *proof.Retirement {
	return proof.NewRetirement(AuthoritySigner(), d.Manifest.Network, retired, "simulated")
}

func (a *authorityNetwork) newConfig() retirement.Config {
	return retirement.Config{Network: a, Keyring: a.Client.keyring, MaxConcurrency: 1, ReportProgress: a.Tracef}
}

func (a *authorityNetwork) prepareSeal(retired label.LedgerID, isForced bool) error {
	return retirement.PrepareSeal(context.Background(), a.newConfig(), a, a.signRetirement(retired), isForced)
}

// retireLedgers repeats the command until it ends. It retires all the ledgers of beginRetirement at once, without draining them.
func (a *authorityNetwork) retireLedgers() {
	for retired := range a.retired.All() {
		a.requireNoError(a.Client.keyring.AddRetirement(a.retirements[retired]))
	}
	err := errInterrupted
	for errors.Is(err, errInterrupted) {
		_, err = retirement.RetireLedger(context.Background(), a.newConfig(), a.signRetirement(a.retired.First()))
	}
	if err != nil {
		a.Failf("retire ledgers %v: %v", a.retired, err)
	}
}

// awaitRecovery waits until every order has its outcome, and each remaining issuer's metal is live once, with its last registered owner.
func (a *authorityNetwork) awaitRecovery() {
	a.WaitUntil(LivenessTimeout, func() error {
		err := errors.Join(a.checkConvergence(), a.checkOutboxesAreDropped())
		current := a.checkSafety()
		return errors.Join(err, soundness.CheckMetalIsLive(current), a.outcomes.CheckOwners(current))
	})
}

func (a *authorityNetwork) checkOutboxesAreDropped() error {
	for ledger := range a.honest.All() {
		var backlog api.BacklogResult
		err := a.queryReplicas(ledger, api.QueryBacklog, nil, func(node *Node, answer []byte) bool {
			return !node.IsFaulty && json.Unmarshal(answer, &backlog) == nil
		})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(backlog.Channels, func(channel api.ChannelBacklog) bool {
			return a.retired.Contains(channel.Peer) && channel.BatchCount > 0
		}) {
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

// NotifyRetiredLedger bypasses the client's Machine, which sends nothing to a ledger that it knows to be retired.
func (a *authorityNetwork) NotifyRetiredLedger(_ context.Context, ledger label.LedgerID, encoded []byte) bool {
	isCommitted := false
	request := message.Request{Kind: message.RequestRetire, Ledger: ledger, Deadline: a.Now().Add(requestLifetime), Payload: encoded}
	for _, node := range a.Replicas(ledger) {
		batch, tag := a.Client.addEntry(node, func(answer response) {
			isCommitted = isCommitted || answer.event != nil && answer.event.Kind == message.EventRelayed
		})
		batch.Submits = append(batch.Submits, &api.Submit{Tag: tag, Request: request.AppendTo(nil)})
	}
	return a.RunUntil(optionalCallTimeout, func() bool { return isCommitted })
}

func (*authorityNetwork) IsProvenDishonest(_ context.Context, _, _ label.LedgerID) bool { return false }

func (a *authorityNetwork) WaitForPoll(context.Context) error {
	a.RunFor(authorityPollInterval)
	a.checkSafety()
	return a.checkDeadline()
}
