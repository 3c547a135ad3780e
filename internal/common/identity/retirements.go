package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/label"
)

// SaveRetirement keeps the encoded proof.Retirement of ledger.
func (p Profile) SaveRetirement(ledger label.LedgerID, encoded []byte) error {
	return durable.ReplaceFile(filepath.Join(p.Directory, "retirements", fmt.Sprintf("ledger-%d", ledger)), encoded, 0o644)
}

// LoadRetirements returns what SaveRetirement has kept, unverified. With an error it returns the files that it could read.
func (p Profile) LoadRetirements() (retirements [][]byte, err error) {
	files := os.DirFS(p.Directory)
	names, _ := fs.Glob(files, "retirements/ledger-*") // It fails only for a malformed pattern.
	for _, name := range names {
		encoded, readErr := fs.ReadFile(files, name)
		retirements, err = append(retirements, encoded), errors.Join(err, readErr)
	}
	return retirements, err
}
