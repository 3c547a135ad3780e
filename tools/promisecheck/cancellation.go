package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxCancelDelay makes a cancellation reach the destination around the time of the settlement.
const maxCancelDelay = 60 * time.Millisecond

// maybeCancelOrder precedes the submission of signed. It cancels some orders at once, and others concurrently in group.
func (w *worker) maybeCancelOrder(group *sync.WaitGroup, signed order) {
	switch choice, delay := w.random.IntN(16), w.drawDuration(maxCancelDelay); {
	case signed.terms.IsRedemption:
	case choice == 0:
		w.cancelOrder(signed, false, callTimeout)
	case choice <= 3:
		group.Go(func() {
			time.Sleep(delay)
			w.cancelOrder(signed, choice == 1, callTimeout)
		})
	}
}

// cancelOrder signs as a random signer of the order.
func (r *recorder) cancelOrder(signed order, hasOnlyID bool, timeout time.Duration) {
	signed = signed.withoutFast()
	terms, id := signed.terms, signed.terms.OrderID
	terms.Kind, terms.Interface = callCancel, drawWeightedInterface()
	signer := r.findSigner(terms.Signers[rand.IntN(len(terms.Signers))])
	if hasOnlyID {
		r.recordQuery(terms, timeout, query{
			arguments: []string{"order", "cancel", id.String()}, path: "/orders/" + id.String() + "/cancel", isPost: true,
			callSDK: func(ctx context.Context, recorded *call) error {
				return recorded.setOutcome(r.reader.CancelByID(ctx, id, func([]receipt.PublicKey) (client.Signer, error) { return signer, nil }))
			},
		})
		return
	}
	file, err := client.EncodeOrderFile(r.writer.Network(), signed.request)
	if err != nil {
		terms.Interface = viaSDK
	}
	r.recordQuery(terms, timeout, query{
		arguments: []string{"order", "cancel"}, path: "/orders/cancel", body: file,
		callSDK: func(ctx context.Context, recorded *call) error {
			if err != nil && !terms.involvesTerms() { // An order that the terms exclude has no file.
				return errors.Join(errMalformedResponse, err)
			}
			return recorded.setOutcome(r.reader.Cancel(ctx, signed.request, signer))
		},
	})
}
