package chaos

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// prepareOrder creates the inputs and signs the order.
func (r *stepRun) prepareOrder(ctx context.Context) error {
	sources := r.scenario.listSources()
	inputs := make([]receipt.State, len(sources))
	var group errgroup.Group
	for index, source := range sources {
		group.Go(func() (err error) {
			inputs[index], err = r.createInput(ctx, source)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	order, err := r.buildOrder(inputs)
	if err != nil {
		return err
	}
	r.order = r.signOrder(order)
	outputs, err := receipt.ApplyOrder(order.ID, &order.Order, inputs)
	for _, state := range slices.Concat(inputs, outputs) {
		r.receiptIDs = append(r.receiptIDs, state.ID)
	}
	return err
}

func (r *stepRun) createInput(ctx context.Context, source label.LedgerID) (receipt.State, error) {
	switch {
	case source == stepSource:
		input, err := r.createReceipt(ctx, stepIssuer, source, r.Owner)
		if err == nil && r.scenario.refusal == message.ReasonInputMismatch {
			err = r.transferReceipts(ctx, []receipt.State{input}, source, client.Saved)
		}
		return input, err
	case r.scenario.shape == twoIssuerSwap:
		return r.createReceipt(ctx, source, source, r.counterparty)
	case r.scenario.shape == wideMerge:
		return r.createReceipt(ctx, source, source, r.Owner)
	}
	return r.createUnregisteredInput(ctx)
}

// createUnregisteredInput makes secondSource withhold the Settle of a purchase, because an issuer declines no Export of an honest source.
func (r *stepRun) createUnregisteredInput(ctx context.Context) (receipt.State, error) {
	state, err := r.createReceipt(ctx, stepIssuer, stepSource, r.Owner)
	if err == nil {
		err = r.commitLie(ctx, byzantine.Lie{Policy: &byzantine.Policy{WithholdFrom: label.NewSet(stepIssuer), WithheldKind: message.KindSettleNotice}})
	}
	if err != nil {
		return state, err
	}
	r.endRefusalCause = func() error { return r.commitLie(ctx, byzantine.Lie{Policy: new(byzantine.Policy), Disclose: true}) }
	return r.sellReceipt(ctx, state, secondSource, r.Owner, true)
}

func (r *stepRun) commitLie(ctx context.Context, lie byzantine.Lie) error {
	return commitLie(ctx, r.Client, secondSource, lie, r.getOptions(false).Lifetime)
}

func (r *stepRun) buildOrder(inputs []receipt.State) (*client.Request, error) {
	options := r.getOptions(r.scenario.isFast)
	switch r.scenario.shape {
	case twoIssuerSwap:
		items := []receipt.Item{receipt.NewTransfer(&inputs[0], inputs[1].Owner), receipt.NewTransfer(&inputs[1], inputs[0].Owner)}
		return r.Client.BuildOrder(items, inputs, stepDestination, options)
	case wideMerge:
		return r.Client.BuildMerge(inputs, stepDestination, r.Owner.PublicKey(), options)
	default:
		return r.Client.BuildTransfer(inputs, stepDestination, r.Owner.PublicKey(), options)
	}
}

// submitOrder starts the submission, and causes the scenario's refusal if its inputs do not.
func (r *stepRun) submitOrder(ctx context.Context) (err error) {
	switch r.scenario.refusal {
	case message.ReasonExpired:
		endPartition, err := r.submitWithoutChannel(ctx, r.order.InputStates[len(r.order.InputStates)-1].Controller)
		if err != nil {
			return err
		}
		return errors.Join(r.advanceClocks(ctx), endPartition())
	case message.ReasonCancelled:
		r.endRefusalCause, err = r.submitWithoutChannel(ctx, stepIssuer)
		if err != nil {
			return err
		}
		return r.startCancellation(ctx)
	default:
		r.startSubmission(ctx)
		return nil
	}
}

// submitWithoutChannel returns once the destination lacks only the message of sender, which endPartition lets through.
func (r *stepRun) submitWithoutChannel(ctx context.Context, sender label.LedgerID) (endPartition func() error, err error) {
	endPartition, err = r.cluster.InjectFault(ctx, Fault{Kind: Partition, Target: selectLedger(sender), Peers: selectLedger(stepDestination), OneWay: true})
	if err != nil {
		return nil, err
	}
	r.startSubmission(ctx)
	if err := r.waitForSources(ctx, func(status message.Status) bool { return status == message.StatusOutgoing }); err != nil {
		return nil, err
	}
	return endPartition, r.waitForHealth(ctx, "no backlog but that of the partition", func(ledger *health.Ledger) bool {
		return !slices.ContainsFunc(ledger.Channels, func(backlog api.ChannelBacklog) bool {
			return label.NewSet(ledger.Ledger, backlog.Peer) != label.NewSet(sender, stepDestination)
		})
	})
}

func (r *stepRun) startCancellation(ctx context.Context) error {
	cancellation, err := r.Client.BuildCancel(r.order, r.Owner.PublicKey(), r.getOptions(false))
	if err != nil {
		return err
	}
	cancellation.Sign(r.Owner)
	r.submission.Go(func() error {
		outcome, err := r.Client.SubmitCancel(ctx, r.order, cancellation)
		return errors.Join(err, driver.CheckOutcome(r.order, outcome, client.Refused))
	})
	return nil
}
