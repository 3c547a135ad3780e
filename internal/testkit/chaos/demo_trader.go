package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// demoSplitSize bounds the inputs and outputs of one request.
	demoSplitSize = 1000
	// demoQuantity is 25 t in milligrams.
	demoQuantity = 25_000_000_000
)

// demoTrader owns all receipts of a demo.
type demoTrader struct {
	client        *client.Client
	profile       identity.Profile
	owner         client.Signer
	honestLedgers []label.LedgerID
	// loadLedgers issue and exchange the unrelated receipts.
	loadLedgers []label.LedgerID
}

func newDemoTrader(directory string) (*demoTrader, error) {
	connection, err := client.Open(directory)
	if err != nil {
		return nil, err
	}
	honestLedgers := label.NewRangeSet(connection.Keyring().LedgerCount()).Subtract(label.NewSet(demoLiar)).Members()
	return &demoTrader{
		client: connection, profile: identity.Profile{Directory: directory}, owner: client.NewSigner(identity.GenerateKey()),
		honestLedgers: honestLedgers, loadLedgers: honestLedgers,
	}, nil
}

func (t *demoTrader) submitRequest(ctx context.Context, request *client.Request) ([]receipt.State, error) {
	outcome, err := t.client.Submit(ctx, request)
	if err != nil || outcome.Status != client.Saved {
		return nil, errors.Join(fmt.Errorf("%v request %v is %v, reason %v", request.Kind, request.ID, outcome.Status, outcome.Reason), err, outcome.Cause)
	}
	return listStates(outcome.Receipts), nil
}

func (t *demoTrader) issueReceipts(ctx context.Context, issuer label.LedgerID, prefix string, count int) ([]receipt.State, error) {
	operator, err := t.profile.FindKey(t.client.Manifest().Ledgers[issuer].OperatorKey)
	if err != nil {
		return nil, err
	}
	warrants := make([]message.Warrant, count)
	for index := range warrants {
		warrants[index] = message.Warrant{Number: fmt.Sprintf("%s-%d", prefix, index), Kind: "copper/A", Quantity: demoQuantity, Owner: t.owner.PublicKey()}
	}
	request := t.client.BuildIssue(issuer, warrants, client.Options{})
	request.SignAsOperator(client.NewSigner(operator.Key))
	return t.submitRequest(ctx, request)
}

// buildOrder returns a signed order that waits for no issuer and accepts disputed inputs.
func (t *demoTrader) buildOrder(states []receipt.State, destination label.LedgerID, items []receipt.Item) *client.Request {
	header := receipt.OrderHeader{
		Destination: destination, Deadline: receipt.NewTimestamp(time.Now().Add(client.DefaultLifetime)), Mode: receipt.ModeFast, AllowTainted: true,
	}
	request := client.NewOrder(t.client.Network(), receipt.Order{Header: header, Items: items}, states)
	request.Sign(t.owner)
	return request
}

func (t *demoTrader) listTransfers(states []receipt.State) (items []receipt.Item) {
	for index := range states {
		items = append(items, receipt.NewTransfer(&states[index], t.owner.PublicKey()))
	}
	return items
}

// transferReceipts moves states to each ledger of route in turn.
func (t *demoTrader) transferReceipts(ctx context.Context, states []receipt.State, route ...label.LedgerID) (_ []receipt.State, err error) {
	for index := 0; index < len(route) && err == nil; index++ {
		states, err = t.submitRequest(ctx, t.buildOrder(states, route[index], t.listTransfers(states)))
	}
	return states, err
}

func (t *demoTrader) splitReceipt(ctx context.Context, state receipt.State, destination label.LedgerID, count int) ([]receipt.State, error) {
	outputs, share := make([]receipt.Output, count), state.Backing[0]
	for index := range outputs {
		quantity := (share.Quantity + uint64(index)) / uint64(count)
		outputs[index] = receipt.Output{Owner: state.Owner, Backing: receipt.Backing{{Issuer: share.Issuer, Quantity: quantity}}}
	}
	return t.submitRequest(ctx, t.buildOrder([]receipt.State{state}, destination, []receipt.Item{receipt.NewSplit(&state, outputs)}))
}

// createEndorsedReceipts returns count receipts that have passed through the liar.
// None is from demoIssuer, from which the liar may withhold statements later.
func (t *demoTrader) createEndorsedReceipts(ctx context.Context, count int) ([]receipt.State, error) {
	issuers := t.loadLedgers[1:]
	groups := make([][]receipt.State, min(count, max(len(issuers), (count+demoSplitSize-1)/demoSplitSize)))
	var group errgroup.Group
	for index := range groups {
		group.Go(func() (err error) {
			groups[index], err = t.issueReceipts(ctx, issuers[index%len(issuers)], fmt.Sprint(index), (count+index)/len(groups))
			if err == nil {
				groups[index], err = t.transferReceipts(ctx, groups[index], demoLiar, issuers[(index+1)%len(issuers)])
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(groups...), err
}

type timedTransfer struct{ scheduledTime, endTime time.Time }

// startLoad moves each of states to another honest ledger once a second, and
// updates it. The returned function ends the load and returns the transfers.
func (t *demoTrader) startLoad(ctx context.Context, states []receipt.State) func() ([]timedTransfer, error) {
	var isStopped atomic.Bool
	var group errgroup.Group
	start, transfers := time.Now(), make([][]timedTransfer, len(states))
	for index := range states {
		group.Go(func() error {
			scheduled := start.Add(time.Second * time.Duration(index) / time.Duration(len(states)))
			for hop := 0; ; hop, scheduled = hop+1, scheduled.Add(time.Second) {
				time.Sleep(time.Until(scheduled))
				if isStopped.Load() {
					return nil
				}
				position, count := slices.Index(t.loadLedgers, states[index].Controller), len(t.loadLedgers)
				moved, err := t.transferReceipts(ctx, states[index:index+1], t.loadLedgers[(position+1+(index+hop)%(count-1))%count])
				if err != nil {
					return err
				}
				states[index], transfers[index] = moved[0], append(transfers[index], timedTransfer{scheduled, time.Now()})
			}
		})
	}
	return func() ([]timedTransfer, error) {
		isStopped.Store(true)
		err := group.Wait()
		return slices.Concat(transfers...), err
	}
}
