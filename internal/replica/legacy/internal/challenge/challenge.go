// Package challenge holds the frozen payloads of Challenge, Answer and Contradiction requests.
package challenge

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const maxCertificateBytes = 4096

// Challenge is an auditor's demand that the exporter of a Gap show the arrival.
type Challenge struct {
	Gap         Gap
	Auditor     receipt.PublicKey
	Certificate []byte
	Signature   receipt.Signature
}

// AppendTo appends the canonical encoding of c.
func (c *Challenge) AppendTo(buffer []byte) []byte {
	buffer = append(c.Gap.AppendTo(buffer), c.Auditor[:]...)
	return append(codec.AppendBytes(buffer, c.Certificate), c.Signature[:]...)
}

// Decode reads c from reader. Certificate aliases the input.
func (c *Challenge) Decode(reader *codec.Reader) {
	c.Gap.Decode(reader)
	reader.ReadInto(c.Auditor[:])
	c.Certificate = reader.ReadFixed(reader.ReadCount("certificate byte", maxCertificateBytes))
	reader.ReadInto(c.Signature[:])
}

// Submission is the payload of a Challenge request. Statements prove the Gap,
// so that an auditor cannot demand an arrival that an honest ledger never had.
type Submission struct {
	Challenge  Challenge
	Statements proof.Relay
}

// Decode reads s from reader.
func (s *Submission) Decode(reader *codec.Reader) {
	s.Challenge.Decode(reader)
	reader.Advance(s.Statements.DecodeAt(reader.Position()))
}
