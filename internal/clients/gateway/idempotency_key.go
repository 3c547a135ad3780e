package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"strings"

	"github.com/dunglas/httpsfv"

	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/receipt"
)

// parseKey returns the key in an Idempotency-Key header. The standard quotes the key and
// most clients do not, so both spellings are one key.
func parseKey(header string) string {
	if !strings.Contains(header, `"`) {
		return header
	}
	item, err := httpsfv.UnmarshalItem([]string{header})
	text, isString := item.Value.(string)
	if err == nil && isString && len(item.Params.Names()) == 0 {
		return text
	}
	return header
}

// listKeySpellings returns header and its other spelling. Format version 1 stored either as it arrived.
func listKeySpellings(header string) []string {
	key := parseKey(header)
	if key != header {
		return []string{header, key}
	}
	quoted, err := httpsfv.Marshal(httpsfv.NewItem(header))
	if err != nil {
		return []string{header}
	}
	return []string{header, quoted}
}

func hashKey(key string) string { return receipt.Digest(sha256.Sum256([]byte(key))).String() }

// computeFingerprint identifies the operation that body describes. Stored fingerprints
// depend on the lenient decoding of encoding/json, so it must not be made stricter.
func computeFingerprint(path string, body []byte, operation wallet.Operation) (receipt.Digest, error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(operation); err != nil {
		return receipt.Digest{}, err
	}
	return hashOperation(path, operation)
}

func hashOperation(path string, operation wallet.Operation) (receipt.Digest, error) {
	canonical, err := json.Marshal([]any{path, operation})
	return sha256.Sum256(canonical), err
}
