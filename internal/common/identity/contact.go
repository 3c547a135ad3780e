package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrContactNotFound matches the error for a contact that a profile does not have.
var ErrContactNotFound = errors.New("contact not found")

const (
	contactDirectory  = "contacts"
	contactFileSuffix = ".address"
)

// Contact is another party's public key. Contacts, keys and accounts share one namespace.
type Contact struct {
	Name      string
	PublicKey receipt.PublicKey
}

// AddContact saves contact. If its name is taken, the error matches fs.ErrExist.
func (p Profile) AddContact(contact Contact) error {
	path, err := p.getUnusedPath(contactDirectory, contact.Name, contactFileSuffix)
	if err != nil {
		return err
	}
	if err := contact.PublicKey.Validate(); err != nil {
		return err
	}
	return durable.CreateFile(path, []byte(contact.PublicKey.Address().String()+"\n"), 0o644)
}

// LoadContact reads the contact called name.
func (p Profile) LoadContact(name string) (Contact, error) {
	path, err := p.GetContactPath(name)
	if err != nil {
		return Contact{}, err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return Contact{}, p.convertContactError(name, err)
	}
	address, err := receipt.ParseAddress(strings.TrimSpace(string(content)))
	if err != nil {
		return Contact{}, fmt.Errorf("%w: %s: %w", ErrInvalidFile, path, err)
	}
	return Contact{Name: name, PublicKey: address.PublicKey()}, nil
}

// ListContacts reads all contacts, ordered by file name.
func (p Profile) ListContacts() ([]Contact, error) {
	return loadNamedFiles(p.GetContactDirectory(), contactFileSuffix, p.LoadContact)
}

// GetContactPath returns the file of the contact called name.
func (p Profile) GetContactPath(name string) (string, error) {
	return p.getNamedPath(contactDirectory, name, contactFileSuffix)
}

// GetContactDirectory returns the directory that has one file per contact.
func (p Profile) GetContactDirectory() string { return filepath.Join(p.Directory, contactDirectory) }

// RemoveContact deletes the contact called name.
func (p Profile) RemoveContact(name string) error {
	path, err := p.GetContactPath(name)
	if err != nil {
		return err
	}
	if err := os.Remove(path); err != nil {
		return p.convertContactError(name, err)
	}
	return durable.SyncDirectory(filepath.Dir(path))
}

func (p Profile) convertContactError(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: profile %s has no contact named %q", ErrContactNotFound, p.Directory, name)
	}
	return err
}
