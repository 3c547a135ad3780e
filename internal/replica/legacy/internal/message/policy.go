package message

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
)

// Policy holds the settlement rules that a ledger's operator chooses.
type Policy struct {
	// Version counts the operator's changes. Version 0 has the values of the ledger's manifest entry.
	Version uint64 `json:"version"`
	// ManualEndorsement endorses only on an operator-signed request.
	ManualEndorsement bool `json:"manual_endorsement"`
	// RequireConfirmed waits for the issuers of every input from another ledger, except from AcceptedSources.
	RequireConfirmed bool `json:"require_confirmed"`
	// AcceptedSources are the ledgers whose unconfirmed inputs are saved in spite of RequireConfirmed.
	AcceptedSources label.Set `json:"accepted_sources"`
}

// RequiresConfirmation reports whether p waits for the issuers of an input from another ledger, source.
func (p *Policy) RequiresConfirmation(source label.LedgerID) bool {
	return p.RequireConfirmed && !p.AcceptedSources.Contains(source)
}

// AppendTo appends the canonical encoding of p.
func (p *Policy) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, p.Version)
	buffer = codec.AppendBool(buffer, p.ManualEndorsement)
	buffer = codec.AppendBool(buffer, p.RequireConfirmed)
	return p.AcceptedSources.AppendTo(buffer)
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into p, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (p *Policy) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	p.decode(&reader)
	return reader.Offset(), reader.Err()
}

func (p *Policy) decode(reader *codec.Reader) {
	p.Version = reader.ReadUvarint()
	p.ManualEndorsement = reader.ReadBool()
	p.RequireConfirmed = reader.ReadBool()
	reader.Advance(p.AcceptedSources.DecodeAt(reader.Position()))
}
