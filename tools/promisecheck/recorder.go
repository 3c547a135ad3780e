package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	ownerCount = 4
	// recordedKind distinguishes the recorded receipts from those of the background load and of the lies.
	recordedKind = "tin/RECORDED"
	callTimeout  = 3 * time.Second
	retryDelay   = 100 * time.Millisecond
)

var errMalformedResponse = errors.New("malformed response")

// order is a signed request, and the fields that all calls about it share.
type order struct {
	request *client.Request
	terms   call
	// body replaces request if a gateway builds the order.
	body []byte
}

// withoutFast returns the order for a caller that waits for the issuer, whatever the order's mode.
func (o order) withoutFast() order {
	if o.terms.AsksFast {
		o.request = new(*o.request)
		o.request.Fast, o.terms.AsksFast = false, false
	}
	return o
}

// recorder makes client calls and records them. It is safe for concurrent use.
type recorder struct {
	ctx    context.Context
	cancel context.CancelFunc
	// The two clients share no state, so a read cannot profit from a submission.
	writer, reader *client.Client
	ledgerCount    int
	operators      []client.Signer
	owners         []client.Signer
	authority      client.Signer
	start          time.Time
	// The gateways and the commands share profileDirectory.
	profileDirectory string
	gateways         [2]*gateway
	// The first ownerCount feeds are followed during the run, and the others are read only at its end.
	feeds [2 * ownerCount]feedReader
	// isFinalPhase changes only while no call is in progress.
	isFinalPhase bool
	// stoppedLedgers is nil outside the outages.
	stoppedLedgers atomic.Pointer[label.Set]

	mutex  sync.Mutex
	calls  []call
	orders []order
}

func openRecorder(ctx context.Context, networkDirectory string) (*recorder, error) {
	directory, err := createProfile(networkDirectory, "back office")
	if err != nil {
		return nil, err
	}
	r := &recorder{start: time.Now(), profileDirectory: directory, gateways: [...]*gateway{newGateway(directory), newGateway(directory)}}
	config, err := client.LoadConfig(directory)
	if err != nil {
		return nil, err
	}
	r.ledgerCount = len(config.Manifest.Ledgers)
	for _, ledger := range config.Manifest.Ledgers {
		operator, err := client.LoadSigner(directory, ledger.OperatorKey)
		if err != nil {
			return nil, err
		}
		r.operators = append(r.operators, operator)
	}
	r.authority, err = client.LoadSigner(directory, config.Manifest.AuthorityKey)
	if err != nil {
		return nil, err
	}
	for ownerIndex := range ownerCount {
		owner, err := createOwner(identity.Profile{Directory: directory}, ownerIndex)
		if err != nil {
			return nil, err
		}
		r.owners = append(r.owners, owner)
	}
	r.writer, err = openNewClient(networkDirectory, "writer")
	if err != nil {
		return nil, err
	}
	r.reader, err = openNewClient(networkDirectory, "reader")
	if err != nil {
		r.writer.Close()
		return nil, err
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	for _, stopped := range r.gateways {
		if err := stopped.restartProcess(r.ctx); err != nil {
			r.closeClients()
			return nil, err
		}
	}
	return r, nil
}

func formatOwnerName(ownerIndex int) string { return fmt.Sprint("recorded-owner-", ownerIndex) }

// drawWeightedInterface selects the command line least often, because each of its calls starts a process.
func drawWeightedInterface() clientInterface {
	switch percentile := rand.IntN(100); {
	case percentile < 3:
		return viaCLI
	case percentile < 30:
		return viaGateway
	}
	return viaSDK
}

func (r *recorder) closeClients() {
	r.cancel()
	for _, running := range r.gateways {
		running.killProcess()
	}
	r.writer.Close()
	r.reader.Close()
}

func (r *recorder) recordCall(recorded call, timeout time.Duration, invoke func(context.Context, *call) error) call {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	recorded.Start, recorded.IsFinal = time.Since(r.start), r.isFinalPhase
	stopped := r.stoppedLedgers.Load()
	err := invoke(ctx, &recorded)
	recorded.End = time.Since(r.start)
	if stopped != nil && stopped == r.stoppedLedgers.Load() {
		recorded.Stopped, recorded.HasOneRunningLedger = *stopped, stopped.Len() == r.ledgerCount-1
	}
	if err != nil {
		recorded.Error = err.Error()
		recorded.IsPruned, recorded.IsDuplicate = errors.Is(err, client.ErrPruned), errors.Is(err, client.ErrDuplicateReceipt)
		recorded.IsTaintUnverified = errors.Is(err, client.ErrTaintUnverified)
		recorded.IsMalformed = errors.Is(err, errMalformedResponse)
		recorded.IsInvalidAnswer = errors.Is(err, client.ErrDishonestLedger) || recorded.IsMalformed
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.calls = append(r.calls, recorded)
	return recorded
}

func (c *call) setOutcome(outcome client.Outcome, err error) error {
	c.Status, c.Reason, c.Views = outcome.Status, outcome.Reason.String(), outcome.Receipts
	c.DependsOn, c.IsDestinationRetired = outcome.DependsOn, outcome.IsDestinationRetired
	if outcome.Status == client.Saved {
		c.Height, c.BlockTime = outcome.Proof().Certified.Header.Height, outcome.Proof().Certified.Header.Time
	}
	for _, registration := range outcome.ListRegistrationProofs() {
		c.RegisteredBy.Add(registration.Certified.Header.Ledger)
	}
	return err
}

// submitOrder draws the interface for each attempt, so the attempts of one order use several.
func (r *recorder) submitOrder(signed order, timeout time.Duration) call {
	terms := signed.terms
	terms.Kind = callSubmit
	if signed.request == nil {
		return r.postTransfer(terms, signed.body, timeout)
	}
	file, err := client.EncodeOrderFile(r.writer.Network(), signed.request)
	if err == nil && signed.request.Kind == message.RequestOrder { // An issuance or a redemption has no file.
		terms.Interface = drawWeightedInterface()
	}
	return r.recordQuery(terms, timeout, query{
		arguments: []string{"order", "submit"}, path: "/orders/submit", body: file, isFast: terms.AsksFast,
		callSDK: func(ctx context.Context, recorded *call) error {
			return recorded.setOutcome(r.writer.Submit(ctx, signed.request))
		},
	})
}

func (r *recorder) requestStatus(via clientInterface, signed order, timeout time.Duration) call {
	terms, id := signed.terms, signed.terms.OrderID
	terms.Kind, terms.Interface = callStatus, via
	return r.recordQuery(terms, timeout, query{
		arguments: []string{"order", "status", id.String()}, path: "/orders/" + id.String(), isFast: terms.AsksFast,
		callSDK: func(ctx context.Context, recorded *call) error {
			if terms.AsksFast {
				return recorded.setOutcome(r.reader.GetFastOutcome(ctx, id))
			}
			return recorded.setOutcome(r.reader.GetOutcome(ctx, id))
		},
	})
}

// submitUntilFinal abandons the first attempt after firstTimeout.
func (r *recorder) submitUntilFinal(signed order, firstTimeout time.Duration) call {
	result := r.submitOrder(signed, firstTimeout)
	for result.Status == client.Pending && r.ctx.Err() == nil {
		// Only the client that built a request can prove its expiry from a short archive.
		if result.IsPruned && (result.Interface == viaSDK || signed.request == nil) {
			break
		}
		time.Sleep(retryDelay)
		result = r.submitOrder(signed, callTimeout)
	}
	signed.terms.OrderID = result.OrderID
	// JSON omits a state's origin, which the next order needs.
	verified := result
	for result.Status == client.Saved && (verified.Interface != viaSDK || verified.Status == client.Pending && !verified.IsPruned) && r.ctx.Err() == nil {
		verified = r.requestStatus(viaSDK, signed, callTimeout)
	}
	for _, view := range verified.Views {
		result.outputStates = append(result.outputStates, view.State)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.orders = append(r.orders, signed)
	return result
}

func (r *recorder) readClaims(timeout time.Duration, ledger label.LedgerID, ids ...receipt.ID) []message.ReceiptView {
	return r.recordCall(call{Kind: callClaims, Ledger: ledger}, timeout, func(ctx context.Context, recorded *call) (err error) {
		recorded.Views, err = r.reader.ReadClaims(ctx, ledger, ids...)
		return err
	}).Views
}

// readReceipt requires that ledger has controlled id, because 'show' fails for an unknown one.
func (r *recorder) readReceipt(terms call, timeout time.Duration, id receipt.ID) {
	ledger := terms.Ledger
	terms.Kind = callRead
	r.recordQuery(terms, timeout, query{
		arguments: []string{"show", id.String(), "--ledger", fmt.Sprint(ledger)}, path: "/receipts/" + id.String(), ledger: fmt.Sprint(ledger),
		callSDK: func(ctx context.Context, recorded *call) (err error) {
			recorded.Views, err = r.reader.Read(ctx, ledger, id)
			return err
		},
	})
}

func (r *recorder) findReceipt(terms call, timeout time.Duration, id receipt.ID) {
	terms.Kind = callFind
	r.recordQuery(terms, timeout, query{
		arguments: []string{"show", id.String()}, path: "/receipts/" + id.String(),
		callSDK: func(ctx context.Context, recorded *call) error {
			found, err := r.reader.FindReceipts(ctx, id)
			for _, record := range found {
				recorded.Ledger, recorded.Views, recorded.Unavailable = record.Ledger, []message.ReceiptView{record.ReceiptView}, record.Unavailable
				recorded.IsControllerUnverified = record.IsControllerUnverified
			}
			return err
		},
	})
}

func (r *recorder) proveReceipt(timeout time.Duration, ledger label.LedgerID, id receipt.ID) {
	r.recordCall(call{Kind: callProof, Ledger: ledger}, timeout, func(ctx context.Context, recorded *call) error {
		file, err := r.reader.ExportProof(ctx, ledger, id)
		if err != nil {
			return err
		}
		proven, err := client.VerifyProof(r.writer.Manifest(), file)
		if err != nil {
			return errors.Join(errMalformedResponse, err)
		}
		recorded.Views = []message.ReceiptView{proven.ReceiptView}
		return nil
	})
}

func (r *recorder) endorseReceipt(ledger label.LedgerID, id receipt.ID) {
	r.recordCall(call{Kind: callEndorse, Ledger: ledger}, callTimeout, func(ctx context.Context, recorded *call) error {
		request := r.writer.BuildEndorse(ledger, []receipt.ID{id}, client.Options{Lifetime: maxLifetime})
		request.SignAsOperator(r.operators[ledger])
		return recorded.setOutcome(r.writer.Submit(ctx, request))
	})
}
