package identity

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/strictjson"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrAccountNotFound matches the error for an account whose definition a profile does not have.
var ErrAccountNotFound = errors.New("account not found")

const (
	accountDirectory  = "accounts"
	accountFileSuffix = ".json"
	accountFileFormat = "tessera-account/1"
)

// NamedAccount is one account of a profile.
type NamedAccount struct {
	Name string
	*receipt.Account
}

// accountFile is how profiles store and share a definition. It has no secret.
type accountFile struct {
	Format string `json:"format"`
	// Address follows from the other fields. It detects a changed threshold or a dropped member.
	Address   receipt.Address   `json:"address"`
	Threshold int               `json:"threshold"`
	Members   []receipt.Address `json:"members"`
}

// EncodeAccount returns the file of account.
func EncodeAccount(account *receipt.Account) []byte {
	file := accountFile{Format: accountFileFormat, Address: account.ComputeKey().Address(), Threshold: account.Threshold}
	for _, member := range account.Members {
		file.Members = append(file.Members, member.Address())
	}
	encoded, _ := json.MarshalIndent(file, "", "  ") // None of its types can fail.
	return append(encoded, '\n')
}

// ReadAccountFile loads and validates a result of EncodeAccount.
func ReadAccountFile(path string) (*receipt.Account, error) {
	return readAccountFile(path, (*receipt.Account).Validate)
}

func readAccountFile(path string, validate func(*receipt.Account) error) (*receipt.Account, error) {
	var file accountFile
	if err := readJSONFile(path, &file); err != nil {
		return nil, err
	}
	if file.Format != accountFileFormat {
		return nil, fmt.Errorf("%w: %s: format is %.64q, expected %q", ErrInvalidFile, path, file.Format, accountFileFormat)
	}
	account := &receipt.Account{Threshold: file.Threshold, Members: make([]receipt.PublicKey, len(file.Members))}
	for index, address := range file.Members {
		account.Members[index] = address.PublicKey()
	}
	account.SortMembers()
	err := validate(account)
	if err == nil && account.ComputeKey().Address() != file.Address {
		err = errors.New("address is missing, or is not that of the threshold and the members; export the account again")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrInvalidFile, path, err)
	}
	return account, nil
}

func readJSONFile(path string, value any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	encoded, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), encoded)
	if err := cmp.Or(err, strictjson.Unmarshal(encoded, value)); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrInvalidFile, path, err)
	}
	return nil
}

// AddAccount saves a validated account. If its name is taken, the error matches fs.ErrExist.
func (p Profile) AddAccount(account NamedAccount) error {
	path, err := p.getUnusedPath(accountDirectory, account.Name, accountFileSuffix)
	if err != nil {
		return err
	}
	return durable.CreateFile(path, EncodeAccount(account.Account), 0o644)
}

// LoadAccount reads the account called name.
func (p Profile) LoadAccount(name string) (NamedAccount, error) {
	path, err := p.GetAccountPath(name)
	if err != nil {
		return NamedAccount{}, err
	}
	// The keys were validated when the file was added, and its address shows that they are unchanged.
	account, err := readAccountFile(path, (*receipt.Account).CheckStructure)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: profile %s has no account named %q", ErrAccountNotFound, p.Directory, name)
	}
	return NamedAccount{name, account}, err
}

// ListAccounts reads all accounts, ordered by file name.
func (p Profile) ListAccounts() ([]NamedAccount, error) {
	return loadNamedFiles(p.GetAccountDirectory(), accountFileSuffix, p.LoadAccount)
}

// GetAccountPath returns the path of the account called name.
func (p Profile) GetAccountPath(name string) (string, error) {
	return p.getNamedPath(accountDirectory, name, accountFileSuffix)
}

// GetAccountDirectory returns the directory that has one file per account.
func (p Profile) GetAccountDirectory() string { return filepath.Join(p.Directory, accountDirectory) }
