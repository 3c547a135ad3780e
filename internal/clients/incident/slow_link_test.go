package incident

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// slowLedgers sends each page of a replica in the time that transferTimes has for it.
type slowLedgers struct {
	fakeLedgers
	transferTimes [proof.ReplicaCount]time.Duration
}

func (s *slowLedgers) QueryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error) {
	if !timing.Sleep(ctx, s.transferTimes[replica.Index]) {
		return nil, ctx.Err()
	}
	return s.fakeLedgers.QueryReplica(ctx, replica, kind, body)
}

func TestScanWaitsForSlowLinkButNotForOneSlowReplica(t *testing.T) {
	const slow = 3 * queryTimeout
	for name, transferTimes := range map[string][proof.ReplicaCount]time.Duration{
		"slow link":        {slow, slow, slow, slow},
		"one slow replica": {3: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ledgers := &slowLedgers{transferTimes: transferTimes}
				ledgers.records[issuerLedger] = []message.ReceiptView{newView(1, issuerLedger, message.StatusActive)}
				source, startedAt, viewCount := &exposureSource{window: new(listing.Window), ledgerClient: ledgers}, time.Now(), 0
				_, err := source.ScanRange(t.Context(), issuerLedger, 1, 0, func(*message.ReceiptView) { viewCount++ })
				if duration := time.Since(startedAt); err != nil || viewCount != 1 || duration > slow {
					t.Fatalf("the scan found %d views in %v with error %v, expected 1 within %v", viewCount, duration, err, slow)
				}
			})
		})
	}
}

func TestAuditorsPageArrivesOverSlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledgers := &slowLedgers{transferTimes: [proof.ReplicaCount]time.Duration{3 * queryTimeout}}
		if _, err := QueryPage(t.Context(), ledgers, proof.ReplicaID{}, auditquery.QueryReceipts, auditquery.ReceiptScan{}); err != nil {
			t.Fatal(err)
		}
	})
}

func (s *slowLedgers) QueryMatching(ctx context.Context, ledger label.LedgerID, kind string, body []byte) ([]byte, error) {
	if !timing.Sleep(ctx, s.transferTimes[0]) {
		return nil, ctx.Err()
	}
	return s.fakeLedgers.QueryMatching(ctx, ledger, kind, body)
}

func (s *slowLedgers) NewReplicaContext(ctx context.Context, replica proof.ReplicaID, idleTimeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, s.transferTimes[replica.Index]+idleTimeout)
}

func TestEventsAreAwaitedWhileTwoReplicasSend(t *testing.T) {
	const slow = 3 * queryTimeout
	synctest.Test(t, func(t *testing.T) {
		for transferTimes, expectsError := range map[[proof.ReplicaCount]time.Duration]bool{{slow, slow}: false, {slow}: true} {
			source := &exposureSource{window: new(listing.Window), ledgerClient: &slowLedgers{transferTimes: transferTimes}}
			if _, err := source.ReadEvents(t.Context(), issuerLedger, 1, 2, func(uint64, *message.Event) {}); (err != nil) != expectsError {
				t.Errorf("transfer times %v: error is %v, expected error=%t", transferTimes, err, expectsError)
			}
		}
	})
}

// congestedLedgers drops a page if too many share its link.
type congestedLedgers struct {
	fakeLedgers
	pageCount atomic.Int32
}

func (*congestedLedgers) GetFeedEnd(context.Context, label.Set) (heights client.FeedCursor, _ error) {
	return heights, nil
}

func (c *congestedLedgers) QueryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error) {
	defer c.pageCount.Add(-1)
	if c.pageCount.Add(1) > 8 {
		return nil, client.ErrUnavailable
	}
	time.Sleep(time.Second)
	return c.fakeLedgers.QueryReplica(ctx, proof.ReplicaID{Index: replica.Index}, kind, body)
}

func (*congestedLedgers) ReadClaims(context.Context, label.LedgerID, ...receipt.ID) ([]message.ReceiptView, error) {
	return nil, nil
}

func TestScansOfManyLedgersDoNotCongestTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := readNetworkCut(t.Context(), &congestedLedgers{}, label.NewSet(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)); err != nil {
			t.Fatal(err)
		}
	})
}
