package importer

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestImportFinishesOnEveryLink(t *testing.T) {
	const commitDuration = 100 * time.Millisecond
	warrants := make([]message.Warrant, 10_000)
	for index := range warrants {
		warrants[index] = message.Warrant{Number: strconv.Itoa(index), Kind: "tin/A", Attributes: []message.Attribute{{Name: "assay", Value: strings.Repeat("x", 300)}}}
	}
	for bitRate, maxDuration := range map[int]time.Duration{128e3: 20 * time.Minute, 1e6: 3 * time.Minute, 1e10: 10 * commitDuration} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			startedAt, uploadEndsAt := time.Now(), time.Now()
			submit := func(_ context.Context, batch []message.Warrant) (client.Outcome, error) {
				// The SDK sends a request that is slow to every replica.
				bitCount := 8 * proof.ReplicaCount * len((&message.Request{Kind: message.RequestIssue, Warrants: batch}).AppendTo(nil))
				mutex.Lock()
				duration := max(time.Until(uploadEndsAt), 0) + time.Duration(bitCount)*time.Second/time.Duration(bitRate)
				uploadEndsAt = time.Now().Add(duration)
				mutex.Unlock()
				time.Sleep(duration + commitDuration)
				if duration > client.DefaultLifetime {
					return client.Outcome{Status: client.Refused, Reason: message.ReasonExpired}, nil
				}
				return client.Outcome{Status: client.Saved, Receipts: make([]message.ReceiptView, len(batch))}, nil
			}
			result, err := IssueWarrants(t.Context(), warrants, submit, func(int) {})
			if duration := time.Since(startedAt); err != nil || result.Issued != len(warrants) || duration > maxDuration {
				t.Errorf("%d bit/s: %d warrants are issued after %v with error %v, expected all within %v", bitRate, result.Issued, duration, err, maxDuration)
			}
		})
	}
}
