package gateway

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const storedRequestVersion = 1

var errKeyReused = errors.New("the idempotency key was used for a different request")

// requestStore binds each idempotency key to one signed request, durably and
// before that request is sent. A retry sends the same bytes, and ledgers act on
// a request ID once. Several gateways can share the directory.
type requestStore struct {
	directory string
	network   receipt.NetworkID
}

type storedRequest struct {
	FormatVersion int `json:"format_version"`
	// Fingerprint covers the endpoint and the body that Request was built from.
	Fingerprint receipt.Digest  `json:"fingerprint"`
	Request     []byte          `json:"request"`
	InputStates []receipt.State `json:"input_states"`
}

// loadOrBuild returns the request bound to the key in header, and calls build if there is none.
func (s requestStore) loadOrBuild(header string, fingerprint receipt.Digest, build func() (*client.Request, error)) (*client.Request, error) {
	key, spellings := listKeySpellings(header)
	if request, err := s.findRequest(spellings, fingerprint); !errors.Is(err, fs.ErrNotExist) {
		return request, err
	}
	if key == "" {
		return nil, wallet.NewInputError("header Idempotency-Key is empty")
	}
	request, err := build()
	if err == nil {
		err = s.saveRequest(s.getPath(key), fingerprint, request)
	}
	if err != nil {
		// A concurrent retry may have bound the key, and even spent the inputs.
		if stored, loadError := s.findRequest(spellings, fingerprint); !errors.Is(loadError, fs.ErrNotExist) {
			return stored, loadError
		}
	}
	return request, err
}

func (s requestStore) getPath(key string) string {
	name := receipt.Digest(sha256.Sum256([]byte(key))).String()
	return filepath.Join(s.directory, name[:2], name+".json")
}

func (s requestStore) findRequest(keys []string, fingerprint receipt.Digest) (*client.Request, error) {
	for _, key := range keys {
		if request, err := s.loadRequest(s.getPath(key), fingerprint); !errors.Is(err, fs.ErrNotExist) {
			return request, err
		}
	}
	return nil, fs.ErrNotExist
}

func (s requestStore) saveRequest(path string, fingerprint receipt.Digest, request *client.Request) error {
	content, err := json.Marshal(storedRequest{storedRequestVersion, fingerprint, request.AppendTo(nil), request.InputStates})
	if err != nil {
		return err
	}
	return durable.CreateFile(path, content, 0o600)
}

func (s requestStore) loadRequest(path string, fingerprint receipt.Digest) (*client.Request, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	// The file's creator may have failed, or may still be running, before its own sync.
	if err := durable.SyncDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	var stored storedRequest
	switch err := json.Unmarshal(content, &stored); {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case stored.FormatVersion != storedRequestVersion:
		return nil, fmt.Errorf("%s: format_version is %d, expected %d", path, stored.FormatVersion, storedRequestVersion)
	case stored.Fingerprint != fingerprint:
		return nil, errKeyReused
	}
	decoded, err := message.ParseRequest(stored.Request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	request := client.NewRequest(s.network, decoded)
	request.InputStates = stored.InputStates
	return request, nil
}
