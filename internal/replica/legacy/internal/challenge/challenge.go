// Package challenge defines how an auditor asks a ledger to account for a receipt that it
// exported at two versions, and which answers the other ledgers accept. It does no I/O.
package challenge

import (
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
}

// Verify checks the challenge, and that the statements prove its gap.
func (s *Submission) Verify(keyring *proof.Keyring, verifyAuditor AuditorVerifier) error {
	if err := s.Challenge.Verify(keyring, verifyAuditor); err != nil {
		return err
	}
	gap, statements := &s.Challenge.Gap, s.Statements.Statements
	isGap := func(proven ProvenGap) bool { return proven.Equal(gap) && len(proven.Statements) == len(statements) }
	if !slices.ContainsFunc(FindGaps(gap.Receipt, statements), isGap) {
		return fmt.Errorf("%w: the statements do not show the gap of receipt %v at ledger %d", proof.ErrInvalidProof, gap.Receipt, gap.Exporter)
	}
	return s.Statements.Verify(keyring)
}

// AppendTo appends the canonical encoding of s.
func (s *Submission) AppendTo(buffer []byte) []byte {
	return s.Statements.AppendTo(s.Challenge.AppendTo(buffer))
}

// Decode reads s from reader.
func (s *Submission) Decode(reader *codec.Reader) {
	s.Challenge.Decode(reader)
	reader.Advance(s.Statements.DecodeAt(reader.Position()))
}
