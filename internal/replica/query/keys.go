package query

import (
	"encoding/json"
	"sync"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
)

// keysVersion determines the response to an api.KeysQuery.
type keysVersion struct {
	known    api.KeysQuery
	revision uint64
	retired  label.Set
}

// keysCache holds the last response. After a change all clients ask for the same one,
// and encoding a manifest takes far longer than sending it.
type keysCache struct {
	version keysVersion
	build   func() ([]byte, error)
}

func (s *Service) handleKeys(_ request, known api.KeysQuery) (response, error) {
	version := keysVersion{known, s.config.Keyring.Revision(), s.config.Keyring.RetiredLedgers()}
	if s.keys.build == nil || s.keys.version != version {
		result := s.listNewerKeys(known)
		s.keys = keysCache{version, sync.OnceValues(func() ([]byte, error) { return json.Marshal(result) })}
	}
	return response{build: s.keys.build}, nil
}

func (s *Service) listNewerKeys(known api.KeysQuery) (result api.KeysResult) {
	keyring, ledgerID := s.config.Keyring, s.loop.ID().Ledger
	manifest := keyring.Manifest()
	if manifest.Version > known.ManifestVersion {
		result.Manifest = manifest.Encode()
	}
	if keyring.CurrentEpoch(ledgerID) > known.Epoch {
		result.EpochChain = keyring.EncodeEpochChain(ledgerID)
	}
	result.Retirements = keyring.ListRetirements(known.Retired)
	return result
}
