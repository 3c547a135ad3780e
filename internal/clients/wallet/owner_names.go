package wallet

// ListOwnerNames returns the names of the profile's keys, contacts and accounts.
func (w *Wallet) ListOwnerNames() (names []string, _ error) {
	owners, err := w.Profile.ListNames()
	for _, owner := range owners {
		names = append(names, owner.Name)
	}
	return names, err
}
