package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// manifestTimeout bounds RefreshManifest.
const manifestTimeout = 5 * time.Second

type maxManifestAgeKey struct{}

// WithMaxManifestAge returns a context under which RefreshManifest, and so ListLedgers,
// asks no ledger if another refresh has started within maxAge.
func WithMaxManifestAge(ctx context.Context, maxAge time.Duration) context.Context {
	return context.WithValue(ctx, maxManifestAgeKey{}, maxAge)
}

// RefreshManifest asks a quorum of up to ten ledgers for a newer manifest, verifies it, and
// saves it in Config.ProfileDirectory. It returns the latest one known. It skips ledgers
// that do not answer, and uses at most half of the time that ctx has left.
func (c *Client) RefreshManifest(ctx context.Context) *proof.Manifest {
	maxAge, _ := ctx.Value(maxManifestAgeKey{}).(time.Duration)
	refreshedAt := c.manifestRefreshedAt.Load()
	if refreshedAt != nil && time.Since(*refreshedAt) < maxAge {
		return c.Manifest()
	}
	c.manifestRefreshedAt.Store(new(time.Now()))
	ctx, cancelHalf := listing.WithHalfTimeout(ctx)
	defer cancelHalf()
	ctx, cancel := context.WithTimeout(ctx, manifestTimeout)
	defer cancel()
	fetchKeys := func(ctx context.Context, ledger label.LedgerID) (struct{}, error) {
		if !c.getSession(ledger).fetchKeys(ctx) {
			return struct{}{}, ErrUnavailable
		}
		return struct{}{}, nil
	}
	answers, unavailable := callWithGracePeriod(ctx, c, c.listPanel(), 1, fetchKeys)
	if len(answers) == 0 {
		responses := callLedgers(c.keyring.RemainingLedgers().Subtract(unavailable), func(ledger label.LedgerID) (struct{}, error) { return fetchKeys(ctx, ledger) })
		for index := 0; index < cap(responses) && (<-responses).err != nil; index++ {
		}
	}
	return c.Manifest()
}

// ListLedgers returns the ledgers that are not retired, after RefreshManifest.
func (c *Client) ListLedgers(ctx context.Context) label.Set {
	c.RefreshManifest(ctx)
	return c.keyring.RemainingLedgers()
}

// FindLedger resolves a ledger number or an operator name. It calls
// RefreshManifest before it reports an unknown one.
func (c *Client) FindLedger(numberOrName string) (label.LedgerID, error) {
	ledger, err := c.Manifest().FindLedger(numberOrName)
	if err != nil {
		return c.RefreshManifest(c.ctx).FindLedger(numberOrName)
	}
	return ledger, nil
}

// fetchKeys learns the keys that the replicas know, and reports whether a quorum answered. It takes the lock.
func (s *session) fetchKeys(ctx context.Context) bool {
	query, responses := s.newRefreshQuery(), make(chan queryResponse, proof.ReplicaCount)
	for _, replica := range s.streams {
		s.startInternalQuery(ctx, replica, query.Kind, query.Body, responses)
	}
	var answered tracking.ReplicaSet
	for responseCount := 0; responseCount < proof.ReplicaCount && answered.Len() < proof.QuorumSize; responseCount++ {
		select {
		case <-ctx.Done():
			return false
		case response := <-responses:
			if response.err == nil {
				s.client.learnKeys(response.body)
				answered.Add(response.replica.id.Index)
			}
		}
	}
	return answered.Len() >= proof.QuorumSize
}

// adoptManifest verifies and adopts next, unless its version is known. It returns
// once the streams use its addresses and the profile has it. It takes the sessions' locks.
func (c *Client) adoptManifest(next *proof.Manifest) error {
	c.manifestMutex.Lock()
	defer c.manifestMutex.Unlock()
	if next.Version <= c.Manifest().Version {
		return nil
	}
	if err := c.keyring.UpdateManifest(next); err != nil {
		return err
	}
	c.restartOutdatedStreams()
	if c.profile.Directory != "" {
		c.reportWarning(fmt.Sprintf("save manifest version %d", next.Version), c.profile.SaveLearnedManifest(next))
	}
	return nil
}

// readCurrentLedgers is readAllLedgers. Unless each of ids is ACTIVE somewhere,
// it also searches the ledgers that were admitted after the client's manifest.
func (c *Client) readCurrentLedgers(ctx context.Context, ids []receipt.ID) (records [][]Receipt, answered label.Set, err error) {
	searched := c.keyring.RemainingLedgers()
	records, answered, err = c.readAllLedgers(ctx, ids, label.Set{})
	isIncomplete := lacksActiveRecord(records)
	if isIncomplete && !c.ListLedgers(ctx).IsSubsetOf(searched) {
		return c.readAllLedgers(ctx, ids, label.Set{})
	}
	return records, answered, err
}
