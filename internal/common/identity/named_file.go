package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxNameLength is below that of an address or a hexadecimal public key, so they cannot be confused.
const maxNameLength = 48

func isValidName(name string) bool {
	for index, character := range name {
		if !unicode.IsLetter(character) && !unicode.IsNumber(character) && (index == 0 || !strings.ContainsRune("._-", character)) {
			return false
		}
	}
	return name != "" && utf8.RuneCountInString(name) <= maxNameLength
}

// getNamedPath returns the path of the key, contact or account called name.
func (p Profile) getNamedPath(subdirectory, name, suffix string) (string, error) {
	if !isValidName(name) {
		return "", fmt.Errorf("key name is %.80q, expected a letter or digit followed by at most 47 letters, digits, '.', '_' or '-'", name)
	}
	return filepath.Join(p.Directory, subdirectory, name+suffix), nil
}

// getUnusedPath is getNamedPath for a new file. Its error matches fs.ErrExist if a key, a contact or an account is called name.
func (p Profile) getUnusedPath(subdirectory, name, suffix string) (string, error) {
	for _, kind := range [][2]string{
		{keyDirectory, keyFileSuffix}, {keyDirectory, remoteKeyFileSuffix}, {contactDirectory, contactFileSuffix}, {accountDirectory, accountFileSuffix},
	} {
		path, err := p.getNamedPath(kind[0], name, kind[1])
		if err != nil {
			return "", err
		}
		if _, err := os.Lstat(path); err == nil {
			return "", fmt.Errorf("name %q is in use: %s: %w", name, path, fs.ErrExist)
		}
	}
	return p.getNamedPath(subdirectory, name, suffix)
}

// loadNamedFiles calls load for each file NAME+suffix in directory, which may be missing.
func loadNamedFiles[T any](directory, suffix string, load func(name string) (T, error)) ([]T, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var values []T
	for _, entry := range entries {
		name, hasSuffix := strings.CutSuffix(entry.Name(), suffix)
		if !hasSuffix || !isValidName(name) {
			continue
		}
		value, err := load(name)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}
