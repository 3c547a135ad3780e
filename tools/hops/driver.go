package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// basketSize receipts share each order of the set-up, which makes their hops cheap.
const basketSize = 500

// The lifetime outlasts a run, so that no window pays for pruning the orders of another.
var orderOptions = client.Options{Lifetime: 30 * time.Minute}

// driver owns all receipts of a run.
type driver struct {
	network *devnet.Network
	client  *client.Client
	owner   client.Signer
	// basketCount and streamCount number the warrants and the random streams.
	basketCount, streamCount uint64
}

func newDriver(network *devnet.Network) (*driver, error) {
	connection, err := client.Open(network.Directory)
	return &driver{network: network, client: connection, owner: client.NewSigner(identity.GenerateKey())}, err
}

func (d *driver) newRandom() *rand.Rand {
	d.streamCount++
	return rand.New(rand.NewPCG(*seed, d.streamCount))
}

// drawDestination returns one of the first count ledgers other than source.
func drawDestination(random *rand.Rand, count int, source label.LedgerID) label.LedgerID {
	for {
		if destination := label.LedgerID(random.IntN(count)); destination != source {
			return destination
		}
	}
}

// drawRoute returns hopCount destinations: the ledgers in order, then random ones, and last an active one.
func drawRoute(random *rand.Rand, issuer label.LedgerID, hopCount int) (route []label.LedgerID) {
	for hop, ledger := 1, issuer; hop <= hopCount; hop++ {
		switch {
		case hop == hopCount:
			ledger = drawDestination(random, *activeLedgerCount, ledger)
		case hop < *ledgerCount:
			ledger = label.LedgerID((int(issuer) + hop) % *ledgerCount)
		default:
			ledger = drawDestination(random, *ledgerCount, ledger)
		}
		route = append(route, ledger)
	}
	return route
}

// createReceipts returns receipts that have made hopCount hops.
func (d *driver) createReceipts(ctx context.Context, hopCount int) ([]receipt.State, error) {
	states := make([]receipt.State, *receiptCount)
	group, ctx := errgroup.WithContext(ctx)
	for basket := range slices.Chunk(states, basketSize) {
		d.basketCount++
		number, issuer := d.basketCount, label.LedgerID(d.basketCount%uint64(*activeLedgerCount))
		route := drawRoute(d.newRandom(), issuer, hopCount)
		group.Go(func() error {
			err := d.issueBasket(ctx, basket, number, issuer)
			for index := 0; index < len(route) && err == nil; index++ {
				_, err = d.transferReceipts(ctx, basket, route[index])
			}
			return err
		})
	}
	return states, group.Wait()
}

func (d *driver) issueBasket(ctx context.Context, states []receipt.State, number uint64, issuer label.LedgerID) error {
	operator, err := client.LoadSigner(d.network.Directory, d.network.Manifest.Ledgers[issuer].OperatorKey)
	if err != nil {
		return err
	}
	warrants := make([]message.Warrant, len(states))
	for index := range warrants {
		warrants[index] = message.Warrant{Number: fmt.Sprint(number, "-", index), Kind: "copper/A", Quantity: 25 * receipt.Tonne, Owner: d.owner.PublicKey()}
	}
	request := d.client.BuildIssue(issuer, warrants, orderOptions)
	request.SignAsOperator(operator)
	_, err = d.submitRequest(ctx, request, states)
	return err
}

// transferReceipts updates states, and returns their views at destination.
func (d *driver) transferReceipts(ctx context.Context, states []receipt.State, destination label.LedgerID) ([]message.ReceiptView, error) {
	request, err := d.client.BuildTransfer(states, destination, d.owner.PublicKey(), orderOptions)
	if err != nil {
		return nil, err
	}
	request.Sign(d.owner)
	return d.submitRequest(ctx, request, states)
}

// submitRequest copies the saved states to outputs.
func (d *driver) submitRequest(ctx context.Context, request *client.Request, outputs []receipt.State) ([]message.ReceiptView, error) {
	outcome, err := d.client.Submit(ctx, request)
	if outcome.Status != client.Saved {
		return nil, errors.Join(fmt.Errorf("request %v is %v with reason %v, expected SAVED", request.ID, outcome.Status, outcome.Reason), err)
	}
	for index := range outputs {
		outputs[index] = outcome.Receipts[index].State
	}
	return outcome.Receipts, nil
}
