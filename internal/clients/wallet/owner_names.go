package wallet

import "errors"

// ListOwnerNames returns the names of the profile's keys and contacts.
func (w *Wallet) ListOwnerNames() (names []string, _ error) {
	keys, keyError := w.Profile.ListKeys()
	for _, key := range keys {
		names = append(names, key.Name)
	}
	contacts, contactError := w.Profile.ListContacts()
	for _, contact := range contacts {
		names = append(names, contact.Name)
	}
	return names, errors.Join(keyError, contactError)
}
