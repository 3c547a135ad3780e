package identity

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/receipt"
)

const remoteKeyFileSuffix = ".remote"

// RemoteKey is a key of a profile whose private half is elsewhere. Package commandsigner runs its Command.
type RemoteKey struct {
	Contact
	Command []string
	Timeout time.Duration
}

type remoteKeyFile struct {
	Address receipt.Address `json:"address"`
	Command []string        `json:"command"`
	Timeout string          `json:"timeout"`
}

// AddRemoteKey saves key. If its name is taken, the error matches fs.ErrExist.
func (p Profile) AddRemoteKey(key RemoteKey) error {
	path, err := p.getUnusedPath(keyDirectory, key.Name, remoteKeyFileSuffix)
	if err != nil {
		return err
	}
	encoded, _ := json.MarshalIndent(remoteKeyFile{key.PublicKey.Address(), key.Command, key.Timeout.String()}, "", "  ") // None of its types can fail.
	return durable.CreateFile(path, append(encoded, '\n'), 0o600)
}

// LoadRemoteKey reads the remote key called name.
func (p Profile) LoadRemoteKey(name string) (RemoteKey, error) {
	path, err := p.GetRemoteKeyPath(name)
	if err != nil {
		return RemoteKey{}, err
	}
	var file remoteKeyFile
	err = cmp.Or(checkFileIsTrusted(path), readJSONFile(path, &file))
	if errors.Is(err, fs.ErrNotExist) {
		return RemoteKey{}, fmt.Errorf("%w: profile %s has no key named %q", ErrKeyNotFound, p.Directory, name)
	} else if err != nil {
		return RemoteKey{}, err
	}
	timeout, _ := time.ParseDuration(file.Timeout) // It is 0 after an error.
	if timeout <= 0 || len(file.Command) == 0 || file.Address == (receipt.Address{}) {
		return RemoteKey{}, fmt.Errorf(`%w: %s: expected an address, a command and a positive timeout such as "10s"`, ErrInvalidFile, path)
	}
	return RemoteKey{Contact{name, file.Address.PublicKey()}, file.Command, timeout}, nil
}

// checkFileIsTrusted fails if a user other than this one and root can have written the file, whose command would run as this user.
func checkFileIsTrusted(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	userID := int(info.Sys().(*syscall.Stat_t).Uid)
	if userID != 0 && userID != os.Geteuid() || info.Mode()&0o022 != 0 {
		return fmt.Errorf("%w: %s names a command and has owner %d and mode %04o, expected owner %d or root and no write permission for others",
			ErrInvalidFile, path, userID, info.Mode().Perm(), os.Geteuid())
	}
	return nil
}

// GetRemoteKeyPath returns the path of the remote key called name.
func (p Profile) GetRemoteKeyPath(name string) (string, error) {
	return p.getNamedPath(keyDirectory, name, remoteKeyFileSuffix)
}

// ListRemoteKeys reads all remote keys, ordered by file name.
func (p Profile) ListRemoteKeys() ([]RemoteKey, error) {
	return loadNamedFiles(filepath.Join(p.Directory, keyDirectory), remoteKeyFileSuffix, p.LoadRemoteKey)
}

// ListPublicKeys returns the names and public halves of all keys, local and remote, ordered by file name.
func (p Profile) ListPublicKeys() (publicKeys []Contact, _ error) {
	keys, keyError := p.ListKeys()
	for _, key := range keys {
		publicKeys = append(publicKeys, Contact{key.Name, GetPublicKey(key.Key)})
	}
	remoteKeys, remoteError := p.ListRemoteKeys()
	for _, key := range remoteKeys {
		publicKeys = append(publicKeys, key.Contact)
	}
	slices.SortFunc(publicKeys, func(a, b Contact) int { return strings.Compare(a.Name+keyFileSuffix, b.Name+keyFileSuffix) })
	return publicKeys, errors.Join(keyError, remoteError)
}

// ListNames returns the name and public key of every contact, account and key, in that order. After an error it has the others.
func (p Profile) ListNames() ([]Contact, error) {
	names, contactError := p.ListContacts()
	accounts, accountError := p.ListAccounts()
	for _, account := range accounts {
		names = append(names, Contact{account.Name, account.ComputeKey()})
	}
	keys, keyError := p.ListPublicKeys()
	return append(names, keys...), errors.Join(contactError, accountError, keyError)
}
