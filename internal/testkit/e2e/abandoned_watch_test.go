package e2e

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestAbandonedPollsFreeTheClientsQuota(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "1")
	sdk := user.openClient()
	waitForPendingBytes := func(isExpected func(byteCount int) bool) {
		waitUntil(t, func() error {
			byteCount := 0
			for _, replica := range network.GetStatus(newContext(t)) {
				status, err := devnet.FetchStatus(newContext(t), replica.MonitorAddress)
				if err != nil {
					return err
				}
				byteCount += status.PendingBytes
			}
			if !isExpected(byteCount) {
				return fmt.Errorf("the replicas hold %d bytes for clients", byteCount)
			}
			return nil
		})
	}
	ctx, abandonPolls := context.WithCancel(t.Context())
	defer abandonPolls()
	var polls sync.WaitGroup
	for index := range byte(100) {
		id := receipt.OrderID{8: index}
		binary.BigEndian.PutUint64(id[:], uint64(receipt.NewTimestamp(time.Now().Add(time.Hour))))
		polls.Go(func() { _, _ = sdk.GetOutcome(ctx, id) }) // The outcome is Pending.
	}
	waitForPendingBytes(func(byteCount int) bool { return byteCount > 10<<10 })
	abandonPolls()
	polls.Wait()
	waitForPendingBytes(func(byteCount int) bool { return byteCount == 0 })
}
