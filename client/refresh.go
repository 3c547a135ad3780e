package client

import (
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// refreshTag marks the keys query, whose response no call waits for.
	refreshTag = 0
	// refreshInterval limits how often a replica can cause a refresh.
	refreshInterval = 200 * time.Millisecond
)

// newRefreshQuery asks for whatever the keyring lacks. Like every response, the
// answer also carries the replica's view.
func (s *session) newRefreshQuery() *api.Query {
	keyring := s.client.keyring
	known := api.KeysQuery{ManifestVersion: keyring.Manifest().Version, Epoch: keyring.CurrentEpoch(s.ledger), Retired: keyring.RetiredLedgers()}
	return &api.Query{Tag: refreshTag, Kind: api.QueryKeys, Body: encodeQuery(known)}
}

func (s *session) maybeRefresh() {
	if s.needsRefresh && s.now-s.refreshedAt >= refreshInterval {
		s.refreshKeys()
	}
}

func (s *session) refreshKeys() {
	s.needsRefresh, s.refreshedAt = false, s.now
	query := s.newRefreshQuery()
	for _, replica := range s.streams {
		replica.refreshedAt = s.now
		s.queueEntry(replica, query, 0)
	}
}

// maybeAppendRefresh adds the keys query to a batch that is sent anyway, so that a report
// of replica comes with the manifest and the retirements that it had within reportLifetime.
func (s *session) maybeAppendRefresh(replica *stream) {
	if s.now-replica.refreshedAt >= reportLifetime {
		replica.refreshedAt = s.now
		replica.queued.AppendEntry(s.newRefreshQuery())
	}
}

// learnKeys adopts a newer manifest, key epochs and retirements from an api.KeysResult. The keyring
// verifies them, and whatever fails is ignored: other replicas are asked too.
func (c *Client) learnKeys(answer []byte) {
	var result api.KeysResult
	if err := boundedjson.Unmarshal(answer, &result); err != nil {
		return
	}
	manifest, err := proof.ParseManifest(result.Manifest)
	if err == nil {
		_ = c.adoptManifest(manifest)
	}
	_ = c.keyring.AddEpochChain(result.EpochChain)
	c.adoptRetirements(result.Retirements)
}
