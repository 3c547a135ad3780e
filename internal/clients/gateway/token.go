package gateway

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/tevora-clearing/tessera/internal/common/durable"
)

const minTokenLength = 16

// LoadOrCreateToken returns the token in the file at path. If there is no such
// file, it creates one with a random token, readable by its owner only.
func LoadOrCreateToken(path string) (string, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte(rand.Text() + "\n")
		err = durable.CreateFile(path, content, 0o600)
	}
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(content))
	if len(token) < minTokenLength {
		return "", fmt.Errorf("%s: token has %d characters, expected at least %d", path, len(token), minTokenLength)
	}
	return token, nil
}
