package gateway

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/strictjson"
	"github.com/tevora-clearing/tessera/receipt"
)

// LimitedToken describes a token without revealing it.
type LimitedToken struct {
	Name string `json:"name"`
	TokenLimits
}

// TokenStore holds the limited tokens of a profile, each in a file that is named by
// the token's hash. Gateways read it on every request, so a revocation applies at once.
type TokenStore struct{ directory string }

// NewTokenStore returns the store of profile.
func NewTokenStore(profile identity.Profile) TokenStore {
	return TokenStore{filepath.Join(profile.Directory, "gateway", "tokens")}
}

func (s TokenStore) getPath(digest receipt.Digest) string {
	return filepath.Join(s.directory, digest.String()+".json")
}

// CreateToken stores description and returns its new token, which cannot be read again.
func (s TokenStore) CreateToken(description LimitedToken) (string, error) {
	existing, err := s.ListTokens()
	if err != nil {
		return "", err
	}
	if slices.ContainsFunc(existing, func(other LimitedToken) bool { return other.Name == description.Name }) {
		return "", fmt.Errorf("token %q: %w", description.Name, fs.ErrExist)
	}
	content, err := json.Marshal(description)
	if err != nil {
		return "", err
	}
	token := rand.Text()
	return token, durable.CreateFile(s.getPath(sha256.Sum256([]byte(token))), content, 0o600)
}

// ListTokens returns the tokens in the order of their names.
func (s TokenStore) ListTokens() ([]LimitedToken, error) {
	entries, err := os.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	tokens := []LimitedToken{}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		token, err := readTokenFile(filepath.Join(s.directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		tokens = append(tokens, token)
	}
	slices.SortFunc(tokens, func(a, b LimitedToken) int { return cmp.Compare(a.Name, b.Name) })
	return tokens, nil
}

// RevokeToken durably deletes the token called name.
func (s TokenStore) RevokeToken(name string) error {
	tokens, err := s.ListTokens()
	if err != nil {
		return err
	}
	index := slices.IndexFunc(tokens, func(token LimitedToken) bool { return token.Name == name })
	if index < 0 {
		return fmt.Errorf("%w: no token is named %q", client.ErrNotFound, name)
	}
	if err := os.Remove(tokens[index].path); err != nil {
		return err
	}
	return durable.SyncDirectory(s.directory)
}

func (s TokenStore) findToken(digest receipt.Digest) (LimitedToken, error) {
	token, err := readTokenFile(s.getPath(digest))
	if errors.Is(err, fs.ErrNotExist) {
		return token, errUnauthorized
	}
	return token, err
}

// readTokenFile is strict, because a misspelled limit would permit everything.
func readTokenFile(path string) (LimitedToken, error) {
	token := LimitedToken{TokenLimits: TokenLimits{path: path}}
	content, err := os.ReadFile(path)
	if err != nil {
		return token, err
	}
	if err := strictjson.Unmarshal(content, &token); err != nil {
		return token, fmt.Errorf("%s: %w", path, err)
	}
	return token, nil
}
