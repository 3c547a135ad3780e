package chaos

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// demoSplitSize bounds the inputs and outputs of one request.
const demoSplitSize = 1000

// demoTrader owns all receipts of a demo.
type demoTrader struct {
	*driver.Driver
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
	return &demoTrader{Driver: driver.New(connection, directory), honestLedgers: honestLedgers, loadLedgers: honestLedgers}, nil
}

func (t *demoTrader) issueStates(ctx context.Context, issuer label.LedgerID, count int) ([]receipt.State, error) {
	issued, err := t.IssueReceipts(ctx, issuer, count, client.Options{})
	return driver.ListStates(issued), err
}

func (t *demoTrader) settleOrder(ctx context.Context, order *client.Request) ([]receipt.State, error) {
	outputs, err := t.RequireSaved(ctx, order)
	return driver.ListStates(outputs), err
}

// buildOrder returns a signed order that waits for no issuer and accepts disputed inputs.
func (t *demoTrader) buildOrder(states []receipt.State, destination label.LedgerID, items []receipt.Item) *client.Request {
	header := receipt.OrderHeader{
		Destination: destination, Deadline: receipt.NewTimestamp(time.Now().Add(client.DefaultLifetime)), Mode: receipt.ModeFast, AllowTainted: true,
	}
	request := client.NewOrder(t.Client.Network(), receipt.Order{Header: header, Items: items}, states)
	request.Sign(t.Owner)
	request.Fast, request.AllowUnavailable = true, true // The load continues through an outage.
	return request
}

func (t *demoTrader) listTransfers(states []receipt.State) (items []receipt.Item) {
	for index := range states {
		items = append(items, receipt.NewTransfer(&states[index], t.Owner.PublicKey()))
	}
	return items
}

// transferReceipts moves states to each ledger of route in turn.
func (t *demoTrader) transferReceipts(ctx context.Context, states []receipt.State, route ...label.LedgerID) (_ []receipt.State, err error) {
	for index := 0; index < len(route) && err == nil; index++ {
		states, err = t.settleOrder(ctx, t.buildOrder(states, route[index], t.listTransfers(states)))
	}
	return states, err
}

func (t *demoTrader) splitReceipt(ctx context.Context, state receipt.State, destination label.LedgerID, count int) ([]receipt.State, error) {
	outputs, share := make([]receipt.Output, count), state.Backing[0]
	for index := range outputs {
		quantity := (share.Quantity + uint64(index)) / uint64(count)
		outputs[index] = receipt.Output{Owner: state.Owner, Backing: receipt.Backing{{Issuer: share.Issuer, Quantity: quantity}}}
	}
	return t.settleOrder(ctx, t.buildOrder([]receipt.State{state}, destination, []receipt.Item{receipt.NewSplit(&state, outputs)}))
}

// createEndorsedReceipts returns count receipts that have passed through the liar.
// None is from demoIssuer, from which the liar may withhold statements later.
func (t *demoTrader) createEndorsedReceipts(ctx context.Context, count int) ([]receipt.State, error) {
	issuers := t.loadLedgers[1:]
	groups := make([][]receipt.State, min(count, max(len(issuers), (count+demoSplitSize-1)/demoSplitSize)))
	var group errgroup.Group
	for index := range groups {
		group.Go(func() (err error) {
			groups[index], err = t.issueStates(ctx, issuers[index%len(issuers)], (count+index)/len(groups))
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
