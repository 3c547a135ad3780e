package wallet

import (
	"context"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// openOrderTimeout covers a source that learns of an outcome after the client, also across a leader change.
	openOrderTimeout     = 5 * time.Second
	minOpenOrderInterval = 25 * time.Millisecond
	maxOpenOrderInterval = time.Second
)

// waitForOpenOrders repeats findReceipts until each OUTGOING receipt is restored, because no order can spend that state.
// If one is not, it returns the first result, for a certified refusal. A later state may belong to the open order's buyer.
func waitForOpenOrders(ctx context.Context, findReceipts func(context.Context) ([]client.Receipt, error)) ([]client.Receipt, error) {
	first, err := findReceipts(ctx)
	if err != nil || !slices.ContainsFunc(first, isOutgoing) {
		return first, err
	}
	ctx, cancelHalf := listing.WithHalfTimeout(ctx)
	defer cancelHalf()
	ctx, cancel := context.WithTimeout(ctx, openOrderTimeout)
	defer cancel()
	for interval := minOpenOrderInterval; timing.Sleep(ctx, interval); interval = min(2*interval, maxOpenOrderInterval) {
		found, err := findReceipts(ctx)
		if err != nil || !slices.EqualFunc(first, found, hasSameHolder) {
			break
		}
		if !slices.ContainsFunc(found, isOutgoing) {
			return found, nil
		}
	}
	return first, nil
}

func isOutgoing(record client.Receipt) bool { return record.Status == message.StatusOutgoing }

func hasSameHolder(a, b client.Receipt) bool {
	return a.State.Owner == b.State.Owner && a.State.Controller == b.State.Controller && a.Status.IsLive() == b.Status.IsLive()
}
