package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/signature"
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
	return publishManifestWithFields(ctx, s, map[string]any{})
}

// publishManifestWithFields adds its result to fields, which are the JSON output.
func publishManifestWithFields(ctx context.Context, s *session, fields map[string]any) error {
	manifest, err := s.profile.LoadManifest() // The client may have learned a later one, which is a conflict.
	if err != nil {
		return err
	}
	ledgers := label.NewRangeSet(len(manifest.Ledgers)).Subtract(s.client.Keyring().RetiredLedgers()).Members()
	results := make([]publication, len(ledgers))
	var submissions sync.WaitGroup
	var hasConflict atomic.Bool
	checkErrors := checkPredecessors(ctx, s, manifest, ledgers)
	for index, ledger := range ledgers {
		submissions.Go(func() {
			results[index] = publication{Ledger: ledger, Adopted: true}
			err := checkErrors[index]
			if err == nil {
				err = submitManifest(ctx, s.client, manifest, ledger)
			}
			if err != nil {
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
	fields["version"], fields["ledgers"] = manifest.Version, results
	err = s.env.printResult(fields, func(output io.Writer) {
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
	actual, err := fetchManifest(ctx, connection, ledger)
	if err == nil && actual.Version < expected.Version {
		return fmt.Errorf("%w: a replica lacks manifest version %d", client.ErrUnavailable, expected.Version)
	}
	if err == nil && actual.Digest() != expected.Digest() {
		return fmt.Errorf("%w, of version %d", errManifestConflict, actual.Version)
	}
	return err
}

// fetchManifest returns a manifest that an honest replica of ledger has.
func fetchManifest(ctx context.Context, connection *client.Client, ledger label.LedgerID) (*proof.Manifest, error) {
	// The query asks for no epoch and no retirement, so that the answers match. It always marshals.
	body, _ := json.Marshal(api.KeysQuery{Epoch: proof.MaxEpochs, Retired: label.NewRangeSet(label.MaxLedgers)})
	answer, err := connection.QueryMatching(ctx, ledger, api.QueryKeys, body)
	var result api.KeysResult
	if err == nil {
		err = boundedjson.Unmarshal(answer, &result)
	}
	if err != nil {
		return nil, err
	}
	return proof.ParseManifest(result.Manifest)
}

// checkPredecessors returns, for each of ledgers, why manifest must not be sent there. A higher version
// does not show that manifest has the changes of a published one: the profile may be from a backup.
// One conflict applies to all ledgers, because they pass a manifest on.
func checkPredecessors(ctx context.Context, s *session, manifest *proof.Manifest, ledgers []label.LedgerID) []error {
	ctx, cancel := listing.WithHalfTimeout(ctx)
	defer cancel()
	checkErrors := make([]error, len(ledgers))
	var checks sync.WaitGroup
	for index, ledger := range ledgers {
		checks.Go(func() { checkErrors[index] = checkPredecessor(ctx, s, manifest, ledger) })
	}
	checks.Wait()
	for _, err := range checkErrors {
		if errors.Is(err, errManifestConflict) {
			return slices.Repeat([]error{err}, len(ledgers))
		}
	}
	return checkErrors
}

func checkPredecessor(ctx context.Context, s *session, manifest *proof.Manifest, ledger label.LedgerID) error {
	published, err := fetchManifest(ctx, s.client, ledger)
	if err != nil {
		return err
	}
	return checkSuccession(s.profile, manifest, published)
}

// isFromAuthority reports whether published has the signature of a valid authority key of manifest, or of a successor of its current one.
func isFromAuthority(manifest, published *proof.Manifest) bool {
	hasValidKey := slices.Contains(manifest.ListValidAuthorityKeys(), published.AuthorityKey) ||
		slices.Contains(published.ListKeys(proof.AuthorityHolder), manifest.AuthorityKey)
	return hasValidKey && published.Network == manifest.Network && published.Verify(signature.NewVerifier()) == nil
}

// checkSuccession returns errManifestConflict if the authority has signed published, and it is neither manifest nor
// an earlier version in profile. It ignores a forgery, with which a dishonest ledger could block every revocation.
func checkSuccession(profile identity.Profile, manifest, published *proof.Manifest) (err error) {
	if !isFromAuthority(manifest, published) {
		return nil
	}
	if published.Version < manifest.Version {
		manifest, err = identity.ReadManifestFile(profile.GetManifestVersionPath(published.Version))
	}
	if err != nil || manifest.Digest() != published.Digest() {
		return errors.Join(fmt.Errorf("%w, of version %d", errManifestConflict, published.Version), err)
	}
	return nil
}

func getDefaultDeadline() receipt.Timestamp {
	return receipt.NewTimestamp(time.Now().Add(client.DefaultLifetime))
}
