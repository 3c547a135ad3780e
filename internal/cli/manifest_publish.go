package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var errManifestConflict = errors.New("the ledger has a different manifest")

type publication struct {
	Ledger  label.LedgerID `json:"ledger"`
	Adopted bool           `json:"adopted"`
	Cause   string         `json:"cause,omitempty"`
}

func publishManifest(ctx context.Context, s *session, _ []string) error {
	manifest, err := s.profile.LoadManifest() // The client may have learned a later one, which is a conflict.
	if err != nil {
		return err
	}
	ledgers := label.NewRangeSet(len(manifest.Ledgers)).Subtract(s.client.Keyring().RetiredLedgers()).Members()
	results := make([]publication, len(ledgers))
	var submissions sync.WaitGroup
	var hasConflict atomic.Bool
	for index, ledger := range ledgers {
		submissions.Go(func() {
			results[index] = publication{Ledger: ledger, Adopted: true}
			if err := submitManifest(ctx, s.client, manifest, ledger); err != nil {
				results[index].Adopted, results[index].Cause = false, err.Error()
				if errors.Is(err, errManifestConflict) {
					hasConflict.Store(true)
				}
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
	err = s.env.printResult(map[string]any{"version": manifest.Version, "ledgers": results}, func(output io.Writer) {
		fmt.Fprintf(output, "%d of %d ledgers have manifest version %d.\n", len(results)-len(failures), len(results), manifest.Version)
		writeTable(output, nil, failures)
	})
	if err == nil && hasConflict.Load() {
		return fmt.Errorf("%s is out of date: replace it with the last published manifest, and repeat the change", s.profile.ManifestPath())
	}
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
	case outcome.Reason == message.ReasonStaleVersion:
		return compareManifest(ctx, connection, manifest, ledger)
	case outcome.Status == client.Refused:
		return fmt.Errorf("refused: %v", outcome.Reason)
	}
	return nil
}

// compareManifest returns errManifestConflict unless the current manifest of ledger is expected.
func compareManifest(ctx context.Context, connection *client.Client, expected *proof.Manifest, ledger label.LedgerID) error {
	body, _ := json.Marshal(api.KeysQuery{}) // A KeysQuery always marshals.
	var actual *proof.Manifest
	err := connection.Query(ctx, ledger, api.QueryKeys, body, func(answer []byte) (err error) {
		var result api.KeysResult
		if err := boundedjson.Unmarshal(answer, &result); err != nil {
			return err
		}
		keyring, err := proof.ParseKeyring(result.Manifest)
		if err != nil {
			return err
		}
		actual = keyring.Manifest()
		if actual.Network != expected.Network || !actual.HasSameHolder(expected, proof.AuthorityHolder) || actual.Version < expected.Version {
			return fmt.Errorf("%w: a replica lacks manifest version %d", client.ErrUnavailable, expected.Version)
		}
		return nil
	})
	if err == nil && actual.Digest() != expected.Digest() {
		return fmt.Errorf("%w, of version %d", errManifestConflict, actual.Version)
	}
	return err
}

func getDefaultDeadline() receipt.Timestamp {
	return receipt.NewTimestamp(time.Now().Add(client.DefaultLifetime))
}
