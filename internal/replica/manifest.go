package replica

import (
	"fmt"

	"github.com/tevora-clearing/tessera/proof"
)

// ManifestConflictError halts a replica whose keyring has a manifest that cannot follow the one that
// its ledger has committed. A keyring cannot return to an earlier version, so the host must replace it.
type ManifestConflictError struct {
	Committed *proof.Manifest
	cause     error
}

func (e *ManifestConflictError) Error() string {
	return fmt.Sprintf("the local manifest conflicts with committed version %d: %v", e.Committed.Version, e.cause)
}

// manifestPair is the manifest of the committed state and that of the keyring.
type manifestPair struct{ committed, local *proof.Manifest }

// adoptManifest requires the later of the two manifests to be an update of the earlier one.
func (r *Replica) adoptManifest() {
	pair := manifestPair{r.engine.CommittedSummary().Manifest, r.config.Keyring.Manifest()}
	if pair == r.comparedManifests {
		return
	}
	r.comparedManifests = pair
	switch {
	case pair.committed.Version > pair.local.Version:
		err := r.config.Keyring.UpdateManifest(pair.committed)
		// A start loads only an update of the genesis manifest.
		if err != nil && r.config.Genesis.CheckUpdate(pair.committed) == nil {
			r.loop.Halt(&ManifestConflictError{pair.committed, err})
		} else if err != nil {
			r.loop.Logger().Error("the committed manifest conflicts with the local one", "error", err)
		}
	case pair.committed.Digest() != pair.local.Digest():
		if err := pair.committed.CheckUpdate(pair.local); err != nil {
			r.loop.Halt(&ManifestConflictError{pair.committed, err})
		}
	}
}
