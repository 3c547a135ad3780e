// Package incident answers the questions that follow a taint or a dispute: what
// the evidence is, which receipts depend on a ledger, and whether the receipts
// in circulation match what was issued.
package incident

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// queryTimeout bounds one query, so that a silent replica does not use up a command's timeout.
	queryTimeout = 5 * time.Second
	// overloadDelay is the time before a query is repeated to an overloaded replica.
	overloadDelay = 50 * time.Millisecond
)

// ReplicaClient is the part of client.Client that QueryPage uses.
type ReplicaClient interface {
	QueryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error)
	NewReplicaContext(ctx context.Context, replica proof.ReplicaID, idleTimeout time.Duration) (context.Context, context.CancelFunc)
}

// ledgerClient is the part of client.Client that the scans use.
type ledgerClient interface {
	GetFeedEnd(ctx context.Context, ledgers label.Set) (client.FeedCursor, error)
	ReadClaims(ctx context.Context, ledger label.LedgerID, ids ...receipt.ID) ([]message.ReceiptView, error)
	ReplicaClient
	QueryMatching(ctx context.Context, ledger label.LedgerID, kind string, body []byte) ([]byte, error)
}

// CallLedgers runs call for ledgers concurrently, and returns the results by ledger number. Those of other ledgers are zero.
func CallLedgers[T any](ledgers label.Set, call func(label.LedgerID) (T, error)) ([]T, []error) {
	results, errs := make([]T, label.MaxLedgers), make([]error, label.MaxLedgers)
	var group sync.WaitGroup
	for ledger := range ledgers.All() {
		group.Go(func() { results[ledger], errs[ledger] = call(ledger) })
	}
	group.Wait()
	return results, errs
}

func queryReplica(ctx context.Context, c ReplicaClient, replica proof.ReplicaID, kind string, parameters any) ([]byte, error) {
	body, err := json.Marshal(parameters)
	if err != nil {
		return nil, err
	}
	for ; ; time.Sleep(overloadDelay) {
		if answer, err := c.QueryReplica(ctx, replica, kind, body); !errors.Is(err, client.ErrOverloaded) || ctx.Err() != nil {
			return answer, err
		}
	}
}

func queryJSON[T any](ctx context.Context, c ledgerClient, replica proof.ReplicaID, kind string, parameters any) (result T, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	answer, err := queryReplica(ctx, c, replica, kind, parameters)
	if err == nil {
		err = boundedjson.Unmarshal(answer, &result)
	}
	return result, err
}

// queryMatchingJSON returns the answer that two replicas of ledger give. parameters of type []byte are sent unencoded.
func queryMatchingJSON[T any](ctx context.Context, c ledgerClient, ledger label.LedgerID, kind string, parameters any) (result T, err error) {
	body, isEncoded := parameters.([]byte)
	if !isEncoded {
		body, err = json.Marshal(parameters)
		if err != nil {
			return result, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	answer, err := c.QueryMatching(ctx, ledger, kind, body)
	if err == nil {
		err = boundedjson.Unmarshal(answer, &result)
	}
	return result, err
}

// QueryPage returns one replica's answer to a query of package auditquery. It waits
// while that replica keeps sending, so only the deadline of ctx limits a lying one.
func QueryPage(ctx context.Context, c ReplicaClient, replica proof.ReplicaID, kind string, parameters any) (auditquery.Page, error) {
	ctx, cancel := c.NewReplicaContext(ctx, replica, queryTimeout)
	defer cancel()
	return fetchPage(ctx, c, replica, kind, parameters)
}

// fetchPage is QueryPage without a timeout of its own.
func fetchPage(ctx context.Context, c ReplicaClient, replica proof.ReplicaID, kind string, parameters any) (auditquery.Page, error) {
	answer, err := queryReplica(ctx, c, replica, kind, parameters)
	if err != nil {
		return auditquery.Page{}, err
	}
	return auditquery.ParsePage(answer)
}

// queryReceipts returns a page of scan that makes progress, and has at most one receipt per table slot.
func queryReceipts(ctx context.Context, c ledgerClient, replica proof.ReplicaID, scan auditquery.ReceiptScan) (auditquery.Page, error) {
	page, err := fetchPage(ctx, c, replica, auditquery.QueryReceipts, scan)
	if minCursor := scan.Cursor + uint64(max(len(page.Items), 1)); err == nil && !page.IsLast && page.Cursor < minCursor {
		err = fmt.Errorf("replica %s: cursor is %d, expected at least %d", replica, page.Cursor, minCursor)
	}
	return page, err
}

// visitViews decodes encodedViews. A view is valid only during the call of visit.
func visitViews(encodedViews [][]byte, visit func(*message.ReceiptView)) error {
	var view message.ReceiptView
	for _, encoded := range encodedViews {
		reader := codec.NewReader(encoded)
		reader.Advance(view.DecodeAt(reader.Position()))
		if reader.Finish() != nil {
			return reader.Err()
		}
		visit(&view)
	}
	return nil
}
