package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// basketSize receipts share each order of the set-up, which makes their hops cheap.
const basketSize = 500

const shedRetryDelay = 250 * time.Millisecond

// The lifetime outlasts a run, so that no window pays for pruning the orders of another.
var orderOptions = client.Options{Lifetime: 30 * time.Minute}

// trader owns all receipts of a run.
type trader struct {
	*driver.Driver
	network *devnet.Network
	// basketCount rotates the issuers, and streamCount numbers the random streams.
	basketCount, streamCount uint64
}

func newTrader(network *devnet.Network) (*trader, error) {
	connection, err := client.Open(network.Directory)
	return &trader{Driver: driver.New(connection, network.Directory), network: network}, err
}

func (t *trader) newRandom() *rand.Rand {
	t.streamCount++
	return rand.New(rand.NewPCG(*seed, t.streamCount))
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
func (t *trader) createReceipts(ctx context.Context, hopCount int) ([]receipt.State, error) {
	states := make([]receipt.State, *receiptCount)
	group, ctx := errgroup.WithContext(ctx)
	for basket := range slices.Chunk(states, basketSize) {
		t.basketCount++
		issuer := label.LedgerID(t.basketCount % uint64(*activeLedgerCount))
		route := drawRoute(t.newRandom(), issuer, hopCount)
		group.Go(func() error {
			issued, err := t.IssueReceipts(ctx, issuer, len(basket), orderOptions)
			copy(basket, driver.ListStates(issued))
			for index := 0; index < len(route) && err == nil; index++ {
				_, err = t.moveStates(ctx, basket, route[index])
			}
			return err
		})
	}
	return states, group.Wait()
}

// moveStates updates states, and returns their views at destination.
func (t *trader) moveStates(ctx context.Context, states []receipt.State, destination label.LedgerID) ([]message.ReceiptView, error) {
	views, err := t.TransferReceipts(ctx, states, destination, orderOptions)
	for errors.Is(err, client.ErrOverloaded) { // A shed order has had no effect.
		time.Sleep(shedRetryDelay)
		views, err = t.TransferReceipts(ctx, states, destination, orderOptions)
	}
	copy(states, driver.ListStates(views))
	return views, err
}
