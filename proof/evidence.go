package proof

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// MaxForkLinks bounds the height difference of the two headers of a fork.
const MaxForkLinks = 1 << 16

// ErrInvalidEvidence matches every failure to verify Evidence or a Declaration.
var ErrInvalidEvidence = errors.New("invalid evidence")

// EvidenceKind names what an honest ledger never certifies.
type EvidenceKind uint8

// The kinds of evidence.
const (
	// EvidenceFork is two certified header chains that diverge.
	EvidenceFork EvidenceKind = iota + 1
	// EvidenceDoubleExport is two Exports of one receipt version under different orders.
	EvidenceDoubleExport
	// EvidenceSettleAndReturn is a Settle, then a Return, of one order.
	EvidenceSettleAndReturn
	// EvidenceInvalidStatement is one statement that is invalid in itself.
	EvidenceInvalidStatement
	evidenceKindCount
)

var evidenceSchemas = [evidenceKindCount]struct {
	name           string
	statementCount int
}{
	EvidenceFork:             {"fork", 0},
	EvidenceDoubleExport:     {"double_export", 2},
	EvidenceSettleAndReturn:  {"settle_and_return", 2},
	EvidenceInvalidStatement: {"invalid_statement", 1},
}

func (k EvidenceKind) isValid() bool { return k != 0 && k < evidenceKindCount }

// String returns the name of k, such as "double_export".
func (k EvidenceKind) String() string {
	if !k.isValid() {
		return fmt.Sprintf("EvidenceKind(%d)", uint8(k))
	}
	return evidenceSchemas[k].name
}

// Fork shows that Low is not High or an ancestor of High.
type Fork struct {
	Low, High CertifiedHeader
	// Links extend High back to the height of Low.
	Links Links
}

// Evidence proves, to anyone who has the manifest, that a ledger is dishonest.
type Evidence struct {
	Kind EvidenceKind
	// Fork is set for EvidenceFork, and Statements for the other kinds.
	Fork       Fork
	Statements []StatementProof
	// EpochChains lead from the manifest's keys to those of each certificate.
	// They are separate because a dishonest ledger can also fork its key changes.
	EpochChains [2][]byte
}

// Certificates returns the one or two certified headers of e.
func (e *Evidence) Certificates() []*CertifiedHeader {
	if e.Kind == EvidenceFork {
		return []*CertifiedHeader{&e.Fork.Low, &e.Fork.High}
	}
	certificates := make([]*CertifiedHeader, len(e.Statements))
	for index := range e.Statements {
		certificates[index] = &e.Statements[index].Certified
	}
	return certificates
}

// Accused returns the ledger that e is about.
func (e *Evidence) Accused() label.LedgerID { return e.Certificates()[0].Header.Ledger }

// KindName implements Accusation.
func (e *Evidence) KindName() string { return e.Kind.String() }

// RequestKind implements Accusation.
func (e *Evidence) RequestKind() message.RequestKind { return message.RequestEvidence }

// AttachEpochs sets EpochChains from the epochs that keyring knows.
func (e *Evidence) AttachEpochs(keyring *Keyring) {
	for index, certified := range e.Certificates() {
		e.EpochChains[index] = keyring.getEpochs(e.Accused()).encodeThrough(certified.Header.Epoch)
	}
}

// AppendTo appends the canonical encoding of e.
func (e *Evidence) AppendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(e.Kind))
	if e.Kind == EvidenceFork {
		buffer = e.Fork.Links.AppendTo(e.Fork.High.AppendTo(e.Fork.Low.AppendTo(buffer)))
	}
	for index := range e.Statements {
		buffer = e.Statements[index].AppendTo(buffer)
	}
	for index := range e.Certificates() {
		buffer = codec.AppendBytes(buffer, e.EpochChains[index])
	}
	return buffer
}

// decode reads e from reader, aliasing the input.
func (e *Evidence) decode(reader *codec.Reader) {
	*e = (Evidence{Kind: EvidenceKind(reader.ReadUint8())})
	if !e.Kind.isValid() {
		reader.Failf("evidence kind is %d, expected 1 to %d", uint8(e.Kind), evidenceKindCount-1)
		return
	}
	if e.Kind == EvidenceFork {
		e.Fork.Low.decode(reader)
		e.Fork.High.decode(reader)
		e.Fork.Links.decode(reader, MaxForkLinks)
	}
	e.Statements = make([]StatementProof, evidenceSchemas[e.Kind].statementCount)
	for index := range e.Statements {
		e.Statements[index].decode(reader)
	}
	for index := range e.Certificates() {
		e.EpochChains[index] = reader.ReadBytes()
	}
}

// ParseEvidence decodes exactly one Evidence.
func ParseEvidence(encoded []byte) (Evidence, error) {
	return codec.ParseWith(encoded, (*Evidence).decode)
}
