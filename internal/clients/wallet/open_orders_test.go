package wallet

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
)

func TestOutgoingStateIsNoInput(t *testing.T) {
	for returnDelay, expectedError := range map[time.Duration]error{3 * time.Second: nil, time.Hour: client.ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			found, err := waitForOpenOrders(t.Context(), func() ([]client.Receipt, error) {
				records := []client.Receipt{{}, {}}
				records[0].Status, records[1].Status = message.StatusActive, message.StatusOutgoing
				if time.Since(startedAt) >= returnDelay {
					records[1].Status = message.StatusActive
				}
				return records, nil
			})
			if !errors.Is(err, expectedError) || err == nil && found[1].Status != message.StatusActive {
				t.Errorf("return after %v: result is %+v with error %v, expected ACTIVE receipts or error %v", returnDelay, found, err, expectedError)
			}
		})
	}
}
