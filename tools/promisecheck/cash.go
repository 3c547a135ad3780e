package main

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// The ledgers below cashIssuerCount may issue cashKind.
	cashKind        = "USD"
	cashIssuerCount = 2
	cashOwnerCount  = 3
	cashLoopCount   = 4
	cashDeposit     = 1_000_000
)

// cashPayment names owners by index. A From of -1 is a deposit.
type cashPayment struct {
	From, To int
	Quantity uint64
}

// cashRecord is the part of a call that only checkCash reads.
type cashRecord struct {
	OrderID  receipt.OrderID `json:",omitzero"`
	Status   client.Status   `json:",omitzero"`
	Payments []cashPayment   `json:",omitempty"`
	// IsForbidden marks an issuance of a ledger that is not permitted, or a merge of two issuers.
	IsForbidden bool `json:",omitzero"`
	// States are the holdings of the owner with OwnerIndex.
	OwnerIndex int             `json:",omitzero"`
	States     []receipt.State `json:",omitempty"`
}

type cashOrder struct {
	request *client.Request
	record  cashRecord
}

// cashWorkload pays by quantity through both clients and both gateways, whose selections compete for the same receipts.
type cashWorkload struct {
	*recorder
	cashOwners []client.Signer
	cashMutex  sync.Mutex
	cashOrders []cashOrder
	// keyedPayments are those that the gateways build.
	keyedPayments []keyedPayment
}

func (r *recorder) startCashWorkload(loops *loopGroup, seed uint64) (*cashWorkload, error) {
	w := &cashWorkload{recorder: r}
	if err := r.runOperatorCommand("kind", "register", cashKind, "--decimals", "2", "--issuer", "0,1"); err != nil {
		return nil, err
	}
	r.writer.RefreshManifest(r.ctx)
	for index := range cashOwnerCount {
		key, err := identity.Profile{Directory: r.profileDirectory}.CreateKey(formatCashOwnerName(index))
		if err != nil {
			return nil, err
		}
		w.cashOwners = append(w.cashOwners, client.NewSigner(key))
		for issuer := range label.NewRangeSet(cashIssuerCount).All() {
			w.issueCash(issuer, index)
		}
	}
	if r.ledgerCount > cashIssuerCount {
		w.issueCash(cashIssuerCount, 0)
	}
	w.mergeIssuers()
	for index := range cashLoopCount {
		random, connection := rand.New(rand.NewPCG(seed+2, uint64(index))), []*client.Client{r.writer, r.reader}[index%2]
		loops.startLoop(maxStepDelay, func() error { return w.payRandomAmounts(connection, random) })
		keyedRandom := rand.New(rand.NewPCG(seed+3, uint64(index)))
		loops.startLoop(maxStepDelay, func() error { return w.payWithKey(keyedRandom) })
	}
	return w, nil
}

// issueCash builds the request itself, because the SDK would not send that of a ledger that is not permitted.
func (w *cashWorkload) issueCash(issuer label.LedgerID, ownerIndex int) {
	warrant := message.Warrant{Number: cryptorand.Text(), Kind: cashKind, Quantity: cashDeposit, Owner: w.cashOwners[ownerIndex].PublicKey()}
	request := w.writer.MarkNew(client.NewRequest(w.writer.Network(), message.Request{
		Kind: message.RequestIssue, Ledger: issuer, Deadline: receipt.NewTimestamp(time.Now().Add(finalCallTimeout)), Warrants: []message.Warrant{warrant},
	}))
	request.SignAsOperator(w.operators[issuer])
	w.submitNewCashOrder(w.writer, request, cashRecord{Payments: []cashPayment{{-1, ownerIndex, cashDeposit}}, IsForbidden: issuer >= cashIssuerCount})
}

// mergeIssuers submits the merge of an owner's deposits.
func (w *cashWorkload) mergeIssuers() {
	states := w.listCash(0).States
	if len(states) < 2 {
		return
	}
	header := receipt.OrderHeader{Deadline: receipt.NewTimestamp(time.Now().Add(maxLifetime))}
	merge := receipt.Order{Header: header, Items: []receipt.Item{receipt.NewMerge(states, states[0].Owner)}}
	request := w.writer.MarkNew(client.NewOrder(w.writer.Network(), merge, states))
	request.Sign(w.cashOwners[0])
	w.submitNewCashOrder(w.writer, request, cashRecord{IsForbidden: true})
}

// payRandomAmounts submits one order of up to three payments. Its destination is never the last ledger, which can be dishonest.
func (w *cashWorkload) payRandomAmounts(connection *client.Client, random *rand.Rand) error {
	var record cashRecord
	var payments []client.Payment
	for range 1 + random.IntN(3) {
		drawn := cashPayment{random.IntN(cashOwnerCount), random.IntN(cashOwnerCount), 1 + random.Uint64N(cashDeposit)}
		payer := client.Owner{PublicKey: w.cashOwners[drawn.From].PublicKey(), Signer: w.cashOwners[drawn.From]}
		record.Payments = append(record.Payments, drawn)
		payments = append(payments, client.Payment{Source: client.Source{Kind: cashKind, Owner: payer}, Quantity: drawn.Quantity, To: w.cashOwners[drawn.To].PublicKey()})
	}
	ctx, cancel := context.WithTimeout(w.ctx, callTimeout)
	defer cancel()
	destination := label.LedgerID(random.IntN(max(1, w.ledgerCount-1)))
	request, err := connection.BuildPayments(ctx, nil, nil, payments, destination, client.Options{Reference: cryptorand.Text(), Lifetime: maxLifetime})
	if errors.Is(err, client.ErrInvalidRequest) {
		return fmt.Errorf("build the payments %v: %w", record.Payments, err)
	}
	if err == nil { // Otherwise the payer lacks the amount, or a ledger is down.
		for _, signer := range w.cashOwners {
			if request.Order.HasSigner(signer.PublicKey()) {
				request.Sign(signer)
			}
		}
		request.AllowUnavailable = true
		w.submitNewCashOrder(connection, request, record)
	}
	return nil
}

func (w *cashWorkload) submitNewCashOrder(connection *client.Client, request *client.Request, record cashRecord) {
	record.OrderID = request.ID
	w.cashMutex.Lock()
	w.cashOrders = append(w.cashOrders, cashOrder{request, record})
	w.cashMutex.Unlock()
	w.repeatUntilFinal(func() call { return w.submitCashOrder(connection, cashOrder{request, record}, callTimeout) })
}

// repeatUntilFinal learns each outcome before a ledger can prune it.
func (w *cashWorkload) repeatUntilFinal(submit func() call) {
	for result := submit(); result.getPaymentStatus() == client.Pending && !result.lacksFunds() && !result.IsPruned && w.ctx.Err() == nil; result = submit() {
		time.Sleep(retryDelay)
	}
}

func (w *cashWorkload) submitCashOrder(connection *client.Client, submitted cashOrder, timeout time.Duration) call {
	return w.recordCall(call{Kind: callPayment, Cash: &submitted.record}, timeout, func(ctx context.Context, _ *call) error {
		outcome, err := connection.Submit(ctx, submitted.request)
		submitted.record.Status = outcome.Status
		return err
	})
}

func (w *cashWorkload) listCash(ownerIndex int) *cashRecord {
	record, signer := &cashRecord{OwnerIndex: ownerIndex}, w.cashOwners[ownerIndex]
	w.recordCall(call{Kind: callCashHoldings, Cash: record}, finalCallTimeout, func(ctx context.Context, recorded *call) error {
		views, unavailable, err := w.reader.ListHoldings(ctx, client.Owner{PublicKey: signer.PublicKey(), Signer: signer}, label.NewRangeSet(w.ledgerCount))
		for _, view := range views {
			record.States = append(record.States, view.State)
		}
		recorded.Unavailable = unavailable
		return err
	})
	return record
}

// recordFinalCash follows recordFinalState.
func (w *cashWorkload) recordFinalCash() {
	var group sync.WaitGroup
	semaphore := make(chan struct{}, finalConcurrency)
	for _, submitted := range w.cashOrders {
		semaphore <- struct{}{}
		group.Go(func() {
			w.submitCashOrder(w.writer, submitted, finalCallTimeout)
			<-semaphore
		})
	}
	for _, payment := range w.keyedPayments {
		semaphore <- struct{}{}
		group.Go(func() {
			w.postPayment(payment, finalCallTimeout)
			<-semaphore
		})
	}
	group.Wait()
	for index := range w.cashOwners {
		w.listCash(index)
	}
}
