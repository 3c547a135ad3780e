package wallet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestOnlyARestoredStateReplacesAnOutgoingInput(t *testing.T) {
	for name, test := range map[string]struct {
		delay    time.Duration
		owner    receipt.PublicKey
		expected message.Status
	}{
		"restored":   {delay: 3 * time.Second, expected: message.StatusActive},
		"sold":       {delay: 3 * time.Second, owner: receipt.PublicKey{1}, expected: message.StatusOutgoing},
		"still open": {delay: time.Hour, expected: message.StatusOutgoing},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			found, err := waitForOpenOrders(t.Context(), func(context.Context) ([]client.Receipt, error) {
				records := []client.Receipt{{}, {}}
				records[0].Status, records[1].Status = message.StatusActive, message.StatusOutgoing
				if time.Since(startedAt) >= test.delay {
					records[1].Status, records[1].State.Owner = message.StatusActive, test.owner
				}
				return records, nil
			})
			if err != nil || found[1].Status != test.expected {
				t.Errorf("%s: result is %+v with error %v, expected status %v", name, found, err, test.expected)
			}
		})
	}
}
