package replica

import "github.com/tevora-clearing/tessera/api"

func init() { registerQuery(api.QueryKeys, (*Replica).handleKeysQuery) }

func (r *Replica) handleKeysQuery(q query) {
	var known api.KeysQuery
	if !r.parseQuery(q, &known) {
		return
	}
	var result api.KeysResult
	keyring := r.config.Keyring
	if manifest := keyring.Manifest(); manifest.Version > known.ManifestVersion {
		result.Manifest = manifest.Encode()
	}
	if keyring.CurrentEpoch(r.config.ID.Ledger) > known.Epoch {
		result.EpochChain = keyring.EncodeEpochChain(r.config.ID.Ledger)
	}
	r.respondWithJSON(q, result)
}
