package retirement

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/label"
)

// ErrExportCopyMissing ends a run before its first Reclaim, because the profile may have had the only copy of some orders.
var ErrExportCopyMissing = errors.New("this profile lacks the copy of open exports that was made before the seal")

// checkExportCopies must follow the scans, since a source can prune during them.
func (r *run) checkExportCopies() error {
	for destination := range r.retired.Subtract(r.Deferred).All() {
		for source := range r.UncopiedSources[destination].Intersect(r.listPrunedLedgers()).All() {
			if !r.listsOpenExports(source, destination) {
				manifest := r.Keyring.Manifest()
				return fmt.Errorf("%w: %s sealed %s under rules version 2, and has pruned its archive",
					ErrExportCopyMissing, manifest.DescribeLedger(source), manifest.DescribeLedger(destination))
			}
		}
	}
	return nil
}

func formatExportsPrefix(source, destination label.LedgerID) string {
	return fmt.Sprintf("exports/%d-to-%d-", source, destination)
}

// SaveExports is a DrainConfig.SaveExports. It never replaces an earlier copy. A file without exports shows that none is lost.
func (c *ClaimFiles) SaveExports(source, destination label.LedgerID, exports []reclaim.SealedExport) error {
	var encoded [][]byte
	for index := range exports {
		encoded = append(encoded, exports[index].AppendTo(nil))
	}
	contents, err := json.Marshal(encoded)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%s%x.json", formatExportsPrefix(source, destination), sha256.Sum256(contents))
	return durable.ReplaceFile(filepath.Join(c.Directory, name), contents, 0o600)
}

// IgnoreLostExports saves an empty copy for each missing one of the ledgers that this run reclaims from. It must follow PrepareSeal and LoadExports.
func (c *ClaimFiles) IgnoreLostExports() error {
	for destination := range c.Config.Keyring.RetiredLedgers().Subtract(c.Config.Deferred).All() {
		for source := range c.Config.UncopiedSources[destination].All() {
			err := c.SaveExports(source, destination, nil)
			if err != nil {
				return err
			}
		}
		delete(c.Config.UncopiedSources, destination)
	}
	return nil
}

// LoadExports sets c.Config.SavedExports and UncopiedSources from what SaveExports has kept in this run and in earlier ones.
func (c *ClaimFiles) LoadExports() error {
	files := os.DirFS(c.Directory)
	names, _ := fs.Glob(files, "exports/[^.]*.json") // It fails only for a malformed pattern.
	for _, name := range names {
		var encoded [][]byte
		contents, err := fs.ReadFile(files, name)
		if err == nil {
			err = json.Unmarshal(contents, &encoded)
		}
		for index := 0; err == nil && index < len(encoded); index++ {
			var export reclaim.SealedExport
			export, err = reclaim.ParseSealedExport(encoded[index])
			c.Config.SavedExports = append(c.Config.SavedExports, export)
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", filepath.Join(c.Directory, name), err)
		}
	}
	c.Config.UncopiedSources = map[label.LedgerID]label.Set{}
	for destination := range c.Config.Keyring.RetiredLedgers().All() {
		var uncopied label.Set
		for source := range c.Config.Keyring.RemainingLedgers().All() {
			prefix := formatExportsPrefix(source, destination)
			if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) }) {
				uncopied.Add(source)
			}
		}
		c.Config.UncopiedSources[destination] = uncopied
	}
	return nil
}
