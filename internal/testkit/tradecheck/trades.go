// Package tradecheck trades around a ledger that a test destroys and retires, and then checks each
// trade's outcome against the parties' holdings. It keeps no proof. Each trade has a kind of its own,
// by which its metal is recognized after a merge, a split or a reclaim.
package tradecheck

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// MinLedgerCount allows a trade with two remaining issuers.
const MinLedgerCount = 3

const (
	lotQuantity       = 25 * receipt.Tonne
	setUpBasketSize   = 256
	setUpConcurrency  = 32
	targetProbability = 0.6
)

type shape string

const (
	shapeSale  shape = "sale"
	shapeSwap  shape = "swap"
	shapeMerge shape = "merge"
	shapeSplit shape = "split"
)

// input has only its plan until the set-up has issued and moved it.
type input struct {
	issuer, source label.LedgerID
	owner          client.Signer
	state          receipt.State
}

type trade struct {
	kind        string
	shape       shape
	destination label.LedgerID
	inputs      []*input
	// request is nil until the trade is submitted.
	request *client.Request
	status  client.Status
	endTime time.Time
	// isUnsent means that the client has refused to send it, for a ledger that is retired or overloaded.
	isUnsent bool
}

// Trades is a set of independent orders between two owners. The swaps and merges have two issuers.
type Trades struct {
	driver        *driver.Driver
	target        label.LedgerID
	seller, buyer client.Signer
	trades        []*trade
}

// PrepareTrades issues the inputs of count trades, and moves them to their sources. target is the destination of
// most trades, and a source or an issuer of some.
func PrepareTrades(ctx context.Context, operator *driver.Driver, target label.LedgerID, count int, seed uint64) (*Trades, error) {
	t := &Trades{driver: operator, target: target, seller: client.NewSigner(identity.GenerateKey()), buyer: client.NewSigner(identity.GenerateKey())}
	random := mathrand.New(mathrand.NewPCG(seed, 0))
	type route struct {
		issuer, source label.LedgerID
		owner          receipt.PublicKey
	}
	inputsByRoute := map[route][]*input{}
	for index := range count {
		planned := t.planTrade(random, fmt.Sprintf("trade/%d", index))
		t.trades = append(t.trades, planned)
		for _, lot := range planned.inputs {
			key := route{lot.issuer, lot.source, lot.owner.PublicKey()}
			inputsByRoute[key] = append(inputsByRoute[key], lot)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setUpConcurrency)
	for _, inputs := range inputsByRoute {
		for basket := range slices.Chunk(inputs, setUpBasketSize) {
			group.Go(func() error { return t.setUpBasket(ctx, basket) })
		}
	}
	return t, group.Wait()
}

func (t *Trades) planTrade(random *mathrand.Rand, kind string) *trade {
	ledgerCount := len(t.driver.Client.Manifest().Ledgers)
	drawLedger := func() label.LedgerID { return label.LedgerID(random.IntN(ledgerCount)) }
	planned := &trade{kind: kind, shape: []shape{shapeSale, shapeSwap, shapeMerge, shapeSplit}[random.IntN(4)], destination: t.target}
	if random.Float64() > targetProbability {
		planned.destination = drawLedger()
	}
	owners := map[shape][]client.Signer{shapeSale: {t.seller}, shapeSwap: {t.seller, t.buyer}, shapeMerge: {t.seller, t.seller}, shapeSplit: {t.seller}}[planned.shape]
	for _, owner := range owners {
		lot := &input{issuer: drawLedger(), owner: owner, state: receipt.State{Kind: kind}}
		// The first input's metal must outlast the retirement, to show what has become of the trade.
		for len(planned.inputs) == 0 && lot.issuer == t.target || len(planned.inputs) > 0 && lot.issuer == planned.inputs[0].issuer {
			lot.issuer = drawLedger()
		}
		lot.source = []label.LedgerID{lot.issuer, t.target, drawLedger()}[random.IntN(3)]
		if planned.shape == shapeSplit {
			lot.source = planned.destination
		}
		planned.inputs = append(planned.inputs, lot)
	}
	return planned
}

// setUpBasket takes inputs with the same issuer, source and owner.
func (t *Trades) setUpBasket(ctx context.Context, inputs []*input) error {
	sdk, first := t.driver.Client, inputs[0]
	warrants := make([]message.Warrant, len(inputs))
	for index, lot := range inputs {
		warrants[index] = message.Warrant{Number: rand.Text(), Kind: lot.state.Kind, Quantity: lotQuantity, Owner: first.owner.PublicKey()}
	}
	views, err := t.driver.SubmitAsOperator(ctx, sdk.BuildIssue(first.issuer, warrants, client.Options{}))
	if err == nil && first.source != first.issuer {
		holder := driver.Driver{Client: sdk, Owner: first.owner}
		views, err = holder.TransferReceipts(ctx, driver.ListStates(views), first.source, client.Options{})
	}
	for index := range views {
		inputs[index].state = views[index].State
	}
	return err
}

func (t *Trades) signRequest(planned *trade, options client.Options) (request *client.Request, err error) {
	sdk := t.driver.Client
	var states []receipt.State
	for _, lot := range planned.inputs {
		states = append(states, lot.state)
	}
	switch planned.shape {
	case shapeSale:
		request, err = sdk.BuildTransfer(states, planned.destination, t.buyer.PublicKey(), options)
	case shapeSwap:
		items := []receipt.Item{receipt.NewTransfer(&states[0], t.buyer.PublicKey()), receipt.NewTransfer(&states[1], t.seller.PublicKey())}
		request, err = sdk.BuildOrder(items, states, planned.destination, options)
	case shapeMerge:
		request, err = sdk.BuildMerge(states, planned.destination, t.buyer.PublicKey(), options)
	case shapeSplit:
		request, err = sdk.BuildSplit(states[0], []uint64{receipt.Tonne}, options)
	}
	if err != nil {
		return nil, err
	}
	request.Sign(t.seller)
	if planned.shape == shapeSwap {
		request.Sign(t.buyer)
	}
	request.AllowUnavailable = true
	return request, nil
}
