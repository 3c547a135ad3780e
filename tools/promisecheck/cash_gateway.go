package main

import (
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// maxPaymentRetryDelay spreads the retries of a payment over its selections, which are up to 100 ms apart.
const maxPaymentRetryDelay = 300 * time.Millisecond

// keyedPayment is a request for which a gateway may build several orders, of which at most one may be saved.
type keyedPayment struct {
	idempotencyKey string
	body           []byte
	payments       []cashPayment
}

func formatCashOwnerName(ownerIndex int) string { return fmt.Sprint("cash-owner-", ownerIndex) }

func formatCents(cents uint64) string { return fmt.Sprintf("%d.%02d", cents/100, cents%100) }

// payWithKey races a payment, or an exchange of two amounts, with its retries.
func (w *cashWorkload) payWithKey(random *rand.Rand) (err error) {
	drawn := cashPayment{random.IntN(cashOwnerCount), random.IntN(cashOwnerCount), 1 + random.Uint64N(cashDeposit)}
	payment := keyedPayment{idempotencyKey: cryptorand.Text(), payments: []cashPayment{drawn}}
	fields := map[string]any{
		"kind": cashKind, "quantity": formatCents(drawn.Quantity), "from_owner": formatCashOwnerName(drawn.From), "to_owner": formatCashOwnerName(drawn.To),
		"to_ledger": random.IntN(max(1, w.ledgerCount-1)), "deadline": maxLifetime.String(),
	}
	if random.IntN(2) == 0 {
		price := 1 + random.Uint64N(cashDeposit)
		fields["pay_kind"], fields["pay_amount"] = cashKind, formatCents(price)
		payment.payments = append(payment.payments, cashPayment{drawn.To, drawn.From, price})
	}
	payment.body, err = json.Marshal(fields)
	if err != nil {
		return err
	}
	w.cashMutex.Lock()
	w.keyedPayments = append(w.keyedPayments, payment)
	w.cashMutex.Unlock()
	var retries sync.WaitGroup
	for range concurrentRetryCount - 1 {
		delay, timeout := time.Duration(random.Int64N(int64(maxPaymentRetryDelay))), []time.Duration{callTimeout, 20 * time.Millisecond}[random.IntN(2)]
		retries.Go(func() {
			time.Sleep(delay)
			w.postPayment(payment, timeout)
		})
	}
	w.postPayment(payment, callTimeout)
	retries.Wait() // A retry can sign an order after the first call has lacked the funds.
	w.repeatUntilFinal(func() call { return w.postPayment(payment, callTimeout) })
	return nil
}

func (w *cashWorkload) postPayment(payment keyedPayment, timeout time.Duration) call {
	return w.postTransfer(call{Kind: callPayment, IdempotencyKey: payment.idempotencyKey, Cash: &cashRecord{Payments: payment.payments}}, payment.body, timeout)
}
