package main

import (
	cryptorand "crypto/rand"
	"encoding/json"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

// concurrentRetryCount requests with one idempotency key race on the gateways.
const concurrentRetryCount = 3

// transferWithKey lets the gateways build and sign a transfer, and then reuses its key for another body.
func (w *worker) transferWithKey() error {
	input := w.states[0]
	terms := call{
		Ledger: w.drawLedger(), Owner: w.drawOwner(), Inputs: []receipt.State{input}, AllowsTainted: true, IdempotencyKey: cryptorand.Text(),
	}
	fields := map[string]any{
		"receipts": []receipt.ID{input.ID}, "to_ledger": terms.Ledger, "to_owner": terms.Owner, "allow_tainted": true, "deadline": w.drawLifetime().String(),
		"from_owner": input.Owner,
	}
	body, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	var retries sync.WaitGroup
	for range concurrentRetryCount - 1 {
		retries.Go(func() { w.submitOrder(order{terms: terms, body: body}, callTimeout) })
	}
	result := w.submitUntilFinal(order{terms: terms, body: body}, w.drawLifetime())
	retries.Wait()
	w.applyResult(result)
	if result.Status == client.Pending {
		return nil
	}
	fields["reference"] = "another trade"
	body, err = json.Marshal(fields)
	if err == nil {
		w.postTransfer(call{Kind: callKeyReuse, IdempotencyKey: terms.IdempotencyKey}, body, callTimeout)
	}
	return err
}

func (r *recorder) postTransfer(terms call, body []byte, timeout time.Duration) call {
	terms.Interface = viaGateway
	return r.recordQuery(terms, timeout, query{path: "/transfer", body: body})
}
