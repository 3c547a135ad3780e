package proof

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// Accusation makes a ledger faulty. It is an *Evidence or a *Declaration.
type Accusation interface {
	Accused() label.LedgerID
	// KindName returns an EvidenceKind's name or "declaration".
	KindName() string
	// RequestKind returns the kind of the request whose payload is the encoding.
	RequestKind() message.RequestKind
	AppendTo(buffer []byte) []byte
	// VerifyAndDescribe verifies the accusation and describes it for people.
	VerifyAndDescribe(keyring *Keyring) (string, error)
}

// ParseAccusation decodes the payload of an Evidence or DeclareFaulty request.
func ParseAccusation(kind message.RequestKind, payload []byte) (Accusation, error) {
	if kind == message.RequestDeclareFaulty {
		declaration, err := ParseDeclaration(payload)
		return &declaration, wrapInvalidEvidence(err)
	}
	evidence, err := ParseEvidence(payload)
	return &evidence, wrapInvalidEvidence(err)
}

func wrapInvalidEvidence(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalidEvidence, err)
}

const evidenceFileFormat = "tessera-evidence/1"

// evidenceFile has no description, since a reader could not trust one.
type evidenceFile struct {
	Format  string `json:"format"`
	Kind    string `json:"kind"`
	Payload []byte `json:"payload"`
}

// EncodeEvidenceFile returns accusation as the contents of a JSON file.
func EncodeEvidenceFile(accusation Accusation) []byte {
	return encodeJSON(evidenceFile{Format: evidenceFileFormat, Kind: accusation.KindName(), Payload: accusation.AppendTo(nil)})
}

// ParseEvidenceFile decodes a result of EncodeEvidenceFile. It does not verify it.
func ParseEvidenceFile(contents []byte) (Accusation, error) {
	var file evidenceFile
	if err := decodeJSON(contents, &file); err != nil {
		return nil, wrapInvalidEvidence(err)
	}
	if file.Format != evidenceFileFormat {
		return nil, fmt.Errorf("%w: format is %q, expected %q", ErrInvalidEvidence, file.Format, evidenceFileFormat)
	}
	if file.Kind == declarationKindName {
		return ParseAccusation(message.RequestDeclareFaulty, file.Payload)
	}
	return ParseAccusation(message.RequestEvidence, file.Payload)
}

func encodeJSON(value any) []byte {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		panic(err) // No file type of this package has a field that can fail to marshal.
	}
	return append(encoded, '\n')
}

// decodeJSON accepts the byte-order mark that some editors add.
func decodeJSON(contents []byte, value any) error {
	return boundedjson.Unmarshal(bytes.TrimPrefix(contents, []byte("\ufeff")), value)
}
