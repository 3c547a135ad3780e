package storage

import (
	"fmt"

	"github.com/tevora-clearing/tessera/label"
)

// An ID list has its own signature, and its issuer can supply it again, so it has no envelope and is in no backup.
func formatIDListName(issuer label.LedgerID) string { return fmt.Sprintf("IDS-%03d", issuer) }

// ReadIDList returns up to size bytes, from offset on, of the last list that WriteIDList took for issuer.
func (s *Store) ReadIDList(issuer label.LedgerID, offset int64, size int) ([]byte, error) {
	return readFileRange(s.directory, formatIDListName(issuer), 0, offset, size)
}

// WriteIDList durably replaces the list of issuer. One call per issuer may run at a time, on any goroutine.
func (s *Store) WriteIDList(issuer label.LedgerID, list []byte) error {
	return replaceFile(s.directory, formatIDListName(issuer), list)
}
