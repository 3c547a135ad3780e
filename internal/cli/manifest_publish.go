package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

type publication struct {
	Ledger  label.LedgerID `json:"ledger"`
	Adopted bool           `json:"adopted"`
	Cause   string         `json:"cause,omitempty"`
}

func publishManifest(ctx context.Context, s *session, _ []string) error {
	manifest := s.client.Manifest()
	results := make([]publication, len(manifest.Ledgers))
	var submissions sync.WaitGroup
	for index := range results {
		submissions.Go(func() {
			results[index] = publication{Ledger: label.LedgerID(index), Adopted: true}
			if err := submitManifest(ctx, s.client, manifest, label.LedgerID(index)); err != nil {
				results[index].Adopted, results[index].Cause = false, err.Error()
			}
		})
	}
	submissions.Wait()
	var failures [][]string
	for _, result := range results {
		if !result.Adopted {
			failures = append(failures, []string{manifest.DescribeLedger(result.Ledger), result.Cause})
		}
	}
	err := s.env.printResult(map[string]any{"version": manifest.Version, "ledgers": results}, func(output io.Writer) {
		fmt.Fprintf(output, "%d of %d ledgers have manifest version %d.\n", len(results)-len(failures), len(results), manifest.Version)
		writeTable(output, nil, failures)
	})
	if err == nil && len(failures) > 0 {
		return &exitError{code: exitPending, err: fmt.Errorf("%d ledgers have not adopted the manifest yet; they get it from any ledger that has", len(failures))}
	}
	return err
}

func submitManifest(ctx context.Context, connection *client.Client, manifest *proof.Manifest, ledger label.LedgerID) error {
	outcome, err := connection.Submit(ctx, client.NewRequest(manifest.Network, message.Request{
		Kind: message.RequestUpdateManifest, Ledger: ledger, Deadline: getDefaultDeadline(), Payload: manifest.Encode(),
	}))
	switch {
	case outcome.Status == client.Pending:
		return cmp.Or(err, outcome.Cause, context.DeadlineExceeded)
	// A stale version means that the ledger has this one or a later one.
	case outcome.Status == client.Refused && outcome.Reason != message.ReasonStaleVersion:
		return fmt.Errorf("refused: %v", outcome.Reason)
	}
	return nil
}

func getDefaultDeadline() receipt.Timestamp {
	return receipt.NewTimestamp(time.Now().Add(client.DefaultLifetime))
}
