package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"

	"github.com/dunglas/httpsfv"

	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/receipt"
)

// listKeySpellings returns the names under which the record of an Idempotency-Key header
// can be stored, the header itself first. The standard quotes the key and most clients do
// not, so both spellings are one key. Format version 1 stored either as it arrived.
func listKeySpellings(header string) (canonical string, spellings []string) {
	canonical = header
	if item, err := httpsfv.UnmarshalItem([]string{header}); err == nil && len(item.Params.Names()) == 0 {
		if text, isString := item.Value.(string); isString {
			canonical = text
		}
	}
	spellings = []string{header}
	if canonical != header {
		return canonical, append(spellings, canonical)
	}
	if quoted, err := httpsfv.Marshal(httpsfv.NewItem(header)); err == nil {
		spellings = append(spellings, quoted)
	}
	return canonical, spellings
}

// computeFingerprint identifies the operation that body describes. Stored fingerprints
// depend on the lenient decoding of encoding/json, so it must not be made stricter.
func computeFingerprint(path string, body []byte, operation wallet.Operation) (receipt.Digest, error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(operation); err != nil {
		return receipt.Digest{}, err
	}
	canonical, err := json.Marshal([]any{path, operation})
	return sha256.Sum256(canonical), err
}
