package wallet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// openOrderTimeout covers a source that learns of an outcome after the client, also across a leader change.
	openOrderTimeout     = 10 * time.Second
	minOpenOrderInterval = 25 * time.Millisecond
	maxOpenOrderInterval = time.Second
)

// waitForOpenOrders repeats findReceipts until none is OUTGOING. An order for such a state would
// be refused for good, because the state is either consumed or returns at its next version.
func waitForOpenOrders(ctx context.Context, findReceipts func() ([]client.Receipt, error)) ([]client.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, openOrderTimeout)
	defer cancel()
	for interval := minOpenOrderInterval; ; interval = min(2*interval, maxOpenOrderInterval) {
		found, err := findReceipts()
		index := slices.IndexFunc(found, func(record client.Receipt) bool { return record.Status == message.StatusOutgoing })
		if err != nil || index < 0 {
			return found, err
		}
		if !timing.Sleep(ctx, interval) {
			return nil, fmt.Errorf("%w: receipt %v is OUTGOING to ledger %d, expected ACTIVE; this attempt sent nothing, and can be repeated once its open order has ended",
				client.ErrUnavailable, found[index].State.ID, found[index].MovedTo)
		}
	}
}
