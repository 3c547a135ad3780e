// Package challenge defines how an auditor asks a ledger to account for a receipt that it
// exported at two versions, and which answers the other ledgers accept. It does no I/O.
package challenge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

const (
	maxCertificateBytes = 4096

	// Domain tags of the signatures on a Gap.
	challengeTag = "tessera/challenge\x00"
	prunedTag    = "tessera/pruned\x00"
)

// AuditorVerifier returns an error unless certificate makes key an auditor's.
type AuditorVerifier func(certificate []byte, key receipt.PublicKey) error

// Challenge is an auditor's demand that the exporter of a Gap show the arrival.
type Challenge struct {
	Gap         Gap
	Auditor     receipt.PublicKey
	Certificate []byte
	Signature   receipt.Signature
}

// New returns the challenge of gap by the auditor that holds certificate.
func New(network receipt.NetworkID, gap Gap, certificate []byte, auditor signing.Signer) Challenge {
	return Challenge{gap, auditor.PublicKey(), certificate, auditor.Sign(gap.computeDigest(challengeTag, network))}
}

// Verify checks that an auditor signed c.
func (c *Challenge) Verify(keyring *proof.Keyring, verifyAuditor AuditorVerifier) error {
	item := signing.Item{PublicKey: c.Auditor, Digest: c.Gap.computeDigest(challengeTag, keyring.Network()), Signature: c.Signature}
	if !signature.Verify(keyring.Verifier(), item) {
		return fmt.Errorf("%w: the challenge's signature does not verify under key %s", proof.ErrInvalidProof, c.Auditor)
	}
	return verifyAuditor(c.Certificate, c.Auditor)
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

// Submission is the payload of a Challenge request. Statements are those of the ProvenGap,
// so that an auditor cannot demand an arrival that an honest ledger never had.
type Submission struct {
	Challenge  Challenge
	Statements proof.Relay
	// Witness, unless nil, keeps an excuse from ending the challenge. It needs rules version 3.
	Witness *proof.EventProof
}

// Verify checks the challenge, and that the statements prove its gap.
func (s *Submission) Verify(keyring *proof.Keyring, verifyAuditor AuditorVerifier) error {
	if err := s.Challenge.Verify(keyring, verifyAuditor); err != nil {
		return err
	}
	gap, statements := &s.Challenge.Gap, s.Statements.Statements
	isGap := func(proven ProvenGap) bool { return proven.Equal(gap) && len(proven.Statements) == len(statements) }
	gaps := FindGaps(gap.Receipt, statements)
	index := slices.IndexFunc(gaps, isGap)
	if index < 0 {
		return fmt.Errorf("%w: the statements do not show the gap of receipt %v at ledger %d", proof.ErrInvalidProof, gap.Receipt, gap.Exporter)
	}
	if s.Witness == nil {
		return s.Statements.Verify(keyring)
	}
	// As in evidence, a later key change that claims a lower height revokes no statement.
	epochChain := keyring.EncodeEpochChain(gap.Exporter)
	for _, statement := range statements {
		if err := cmp.Or(statement.VerifyInclusion(), keyring.VerifyCertificateWithEpochs(&statement.Certified, epochChain)); err != nil {
			return err
		}
	}
	return cmp.Or(keyring.CheckKeyConflict(gap.Exporter), gaps[index].VerifyWitness(keyring, s.Witness))
}

// AppendTo appends the canonical encoding of s.
func (s *Submission) AppendTo(buffer []byte) []byte {
	buffer = s.Statements.AppendTo(s.Challenge.AppendTo(buffer))
	if s.Witness != nil {
		buffer = codec.AppendBytes(buffer, s.Witness.AppendTo(nil))
	}
	return buffer
}

// Decode reads s from reader.
func (s *Submission) Decode(reader *codec.Reader) {
	s.Challenge.Decode(reader)
	reader.Advance(s.Statements.DecodeAt(reader.Position()))
	s.Witness = nil
	if reader.Len() > 0 {
		witness, err := proof.ParseEventProof(reader.ReadBytes())
		s.Witness = &witness
		if err != nil {
			reader.Failf("witness: %v", err)
		}
	}
}
