// Package incident answers the questions that follow a taint or a dispute: what
// the evidence is, which receipts depend on a ledger, and whether the receipts
// in circulation match what was issued.
package incident

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/auditfeed"
	"github.com/tevora-clearing/tessera/internal/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// queryTimeout bounds one query, so that a silent replica does not use up a command's timeout.
	queryTimeout = 5 * time.Second
	// overloadDelay is the time before a query is repeated to an overloaded replica.
	overloadDelay = 50 * time.Millisecond
)

// CallLedgers runs call for all ledgers concurrently, and returns the results by ledger.
func CallLedgers[T any](ledgerCount int, call func(label.LedgerID) (T, error)) ([]T, []error) {
	results, errs := make([]T, ledgerCount), make([]error, ledgerCount)
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() { results[index], errs[index] = call(label.LedgerID(index)) })
	}
	group.Wait()
	return results, errs
}

// Failure says why a result lacks one ledger's part.
type Failure struct {
	Ledger label.LedgerID `json:"ledger"`
	Error  string         `json:"error"`
}

func listFailures(errs []error) []Failure {
	failures := []Failure{}
	for ledger, err := range errs {
		if err != nil {
			failures = append(failures, Failure{label.LedgerID(ledger), err.Error()})
		}
	}
	return failures
}

func queryReplica(ctx context.Context, c *client.Client, replica proof.ReplicaID, kind string, parameters any) ([]byte, error) {
	body, err := json.Marshal(parameters)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	for ; ; time.Sleep(overloadDelay) {
		if answer, err := c.QueryReplica(ctx, replica, kind, body); !errors.Is(err, client.ErrOverloaded) || ctx.Err() != nil {
			return answer, err
		}
	}
}

func queryJSON[T any](ctx context.Context, c *client.Client, replica proof.ReplicaID, kind string, parameters any) (result T, err error) {
	answer, err := queryReplica(ctx, c, replica, kind, parameters)
	if err == nil {
		err = json.Unmarshal(answer, &result)
	}
	return result, err
}

// QueryPage returns one replica's answer to a query of package auditfeed.
func QueryPage(ctx context.Context, c *client.Client, replica proof.ReplicaID, kind string, parameters any) (auditfeed.Page, error) {
	answer, err := queryReplica(ctx, c, replica, kind, parameters)
	if err != nil {
		return auditfeed.Page{}, err
	}
	return auditfeed.ParsePage(answer)
}

// scanReceipts visits one replica's live receipts, and returns its height at the
// start of the scan. A view is valid only during the call of visit.
func scanReceipts(ctx context.Context, c *client.Client, replica proof.ReplicaID, scan auditfeed.ReceiptScan,
	visit func(view *message.ReceiptView, encoded []byte),
) (startHeight uint64, err error) {
	var view message.ReceiptView
	for isFirst := true; ; isFirst = false {
		page, err := QueryPage(ctx, c, replica, auditfeed.QueryReceipts, scan)
		if err != nil {
			return 0, err
		}
		if isFirst {
			startHeight = page.Height
		}
		for _, encoded := range page.Items {
			reader := codec.NewReader(encoded)
			if view.Decode(&reader); reader.Finish() != nil {
				return 0, reader.Err()
			}
			visit(&view, encoded)
		}
		if scan.Cursor = page.Cursor; page.IsLast {
			return startHeight, nil
		}
	}
}
