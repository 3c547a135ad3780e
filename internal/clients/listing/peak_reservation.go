package listing

import (
	"context"
	"sync"
)

// PeakReservation lets listings in sequence share the reservation of their context, which gets only their highest count.
type PeakReservation struct {
	mutex            sync.Mutex
	count, peakCount int
	err              error
}

// StartListing returns the context for the next listing. The caller has kept keptCount receipts of the earlier ones.
func (p *PeakReservation) StartListing(ctx context.Context, keptCount int) context.Context {
	reserve, hasReservation := ctx.Value(reservationKey{}).(func(int) error)
	if !hasReservation {
		return ctx
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.count = keptCount
	return WithReservation(ctx, func(receiptCount int) error {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.count += receiptCount
		if p.count > p.peakCount && p.err == nil {
			p.err, p.peakCount = reserve(p.count-p.peakCount), p.count
		}
		return p.err
	})
}

// Err returns the error of the reservation. A listing reports only that the ledger has failed.
func (p *PeakReservation) Err() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.err
}
