package proof

import "fmt"

// CheckKeys validates the operator's key and the replica keys. Manifest.Validate
// does not, because stored manifests must stay readable.
func (l *LedgerInfo) CheckKeys() error {
	if err := l.OperatorKey.ValidateSingle(); err != nil {
		return fmt.Errorf("%w: operator_key of %q: %w", ErrInvalidManifest, l.Operator, err)
	}
	for index, key := range l.GenesisKeys() {
		if err := key.ValidateSingle(); err != nil {
			return fmt.Errorf("%w: replica %d of %q: %w", ErrInvalidManifest, index, l.Operator, err)
		}
	}
	return nil
}

// CheckNewKeys validates the keys that m adds to previous, or all keys if previous is nil.
func (m *Manifest) CheckNewKeys(previous *Manifest) error {
	firstIndex := 0
	if previous != nil {
		firstIndex = len(previous.Ledgers)
	} else if err := m.AuthorityKey.ValidateSingle(); err != nil {
		return fmt.Errorf("%w: authority_key: %w", ErrInvalidManifest, err)
	}
	for _, change := range m.KeyChanges {
		err := change.NewKey.ValidateSingle()
		if err != nil {
			return fmt.Errorf("%w: new_key of %v: %w", ErrInvalidManifest, change.Holder, err)
		}
	}
	for index := firstIndex; index < len(m.Ledgers); index++ {
		if err := m.Ledgers[index].CheckKeys(); err != nil {
			return err
		}
	}
	return nil
}
