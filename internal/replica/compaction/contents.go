package compaction

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

// A header's InputsDigest covers proofs that a compaction removes. So that one peer suffices as the source
// of a compact block, the header also commits to the rest. That digest replaces the end of WritesDigest,
// which keeps the header's format for other ledgers and clients. The start still detects a divergence.
const writesDigestBytes = 8

// ContentsDigest covers a block without the hashes and signatures of its delivery proofs. It is equal for its whole and compact forms.
type ContentsDigest [len(proof.Hash{}) - writesDigestBytes]byte

// ErrUnprovenBlock reports a compact block that its header does not prove.
var ErrUnprovenBlock = errors.New("compact block is not proven by its header")

// ComputeContentsDigest returns the digest of an encoded block that is whole, or a result of ExpandBlock.
func ComputeContentsDigest(block []byte) ContentsDigest { return hashContents(removeAllProofs(block)) }

func removeAllProofs(block []byte) (parts [][]byte, outlines []byte) {
	var remover proofRemover
	parts = rewriteDeliveries(block, func(encoded []byte) (prefix, suffix []byte) {
		delivery := &remover.delivery
		if delivery.Decode(encoded) != nil {
			return nil, encoded
		}
		outlines = appendOutline(outlines, delivery)
		if len(delivery.Batches) == 0 {
			return nil, nil
		}
		return remover.removeProof(delivery)
	})
	return parts, outlines
}

func hashContents(parts [][]byte, outlines []byte) ContentsDigest {
	hasher := sha256.New()
	hasher.Write(codec.AppendBytes([]byte("tessera/contents\x00"), outlines))
	for _, part := range parts {
		hasher.Write(part)
	}
	return ContentsDigest(hasher.Sum(nil))
}

// HasCertifiedContents reports whether the header of a compact entry commits to its requests, messages
// and ProofOutlines. It does not verify the certificate.
func HasCertifiedContents(entry *storagetypes.Entry) bool {
	certified, err := proof.ParseCertifiedHeader(entry.CertifiedHeader)
	parts, _ := removeAllProofs(entry.Block)
	return err == nil && hashContents(parts, entry.ProofOutlines) == ContentsDigest(certified.Header.WritesDigest[writesDigestBytes:])
}

// RemoveUncertifiedOutlines gives an entry from before rules version 3 the form on which all releases agree.
func RemoveUncertifiedOutlines(entry *storagetypes.Entry) {
	if len(entry.ProofOutlines) > 0 && !HasCertifiedContents(entry) {
		entry.ProofOutlines = nil
	}
}

// StoreIn stores d in header, whose WritesDigest must be set.
func (d ContentsDigest) StoreIn(header *proof.Header) {
	copy(header.WritesDigest[writesDigestBytes:], d[:])
}

// BlockVerifier checks compact blocks of consecutive, descending heights, from the end of a window on.
type BlockVerifier struct {
	// VerifyCertificate checks the certificate of another ledger.
	VerifyCertificate func(*proof.CertifiedHeader) error
	remover           proofRemover
}

func (v *BlockVerifier) maybeStartWindow(height uint64) {
	if v.remover.successors == nil || height == GetWindowEnd(height) {
		v.remover.startWindow()
	}
}

// AddTrustedBlock takes a block of either form that needs no check.
func (v *BlockVerifier) AddTrustedBlock(height uint64, block []byte) {
	v.maybeStartWindow(height)
	v.remover.compactBlock(block)
}

// VerifyBlock checks that the block of entry is the compact form of that of a verified header, apart from the signers of
// its delivery proofs, and that RestoreProof can prove each message. After an error, v must not be used again.
func (v *BlockVerifier) VerifyBlock(header *proof.Header, entry *storagetypes.Entry) (err error) {
	if !HasCertifiedContents(entry) {
		return fmt.Errorf("%w: height %d has other contents, or precedes the rules that commit to them", ErrUnprovenBlock, header.Height)
	}
	v.maybeStartWindow(header.Height)
	outlines := codec.NewReader(entry.ProofOutlines)
	rewriteDeliveries(entry.Block, func(encoded []byte) (prefix, suffix []byte) {
		delivery, parseErr := proof.ParseDelivery(encoded)
		// The digest covers every byte of a delivery that does not decode.
		isProven := parseErr != nil || len(delivery.Batches) > 0 && matchesNextOutline(delivery, &outlines) && v.isProven(delivery, header)
		prefix, suffix = v.remover.compactDelivery(encoded)
		hasSurplusProof := prefix != nil
		if !isProven || hasSurplusProof {
			err = fmt.Errorf("%w: height %d has an unproven delivery", ErrUnprovenBlock, header.Height)
		}
		return prefix, suffix
	})
	return err
}

// matchesNextOutline compares a delivery with the next certified outline that has batches. Otherwise a liar could
// supply another valid proof, which may be too long for RestoreProof or lack the links that prove a fork.
func matchesNextOutline(delivery *proof.Delivery, outlines *codec.Reader) bool {
	for outlines.Len() > 0 && outlines.Err() == nil {
		start := outlines.Offset()
		original, hasBatches := readOutline(outlines)
		switch {
		case !hasBatches:
		case HasProof(delivery):
			return bytes.Equal(appendOutline(nil, delivery), outlines.SliceFrom(start))
		default:
			original.Batches = delivery.Batches
			return !isOversized(&original)
		}
	}
	return false
}

func (v *BlockVerifier) isProven(delivery *proof.Delivery, header *proof.Header) bool {
	if HasProof(delivery) {
		return delivery.Receiver == header.Ledger && delivery.VerifyInclusion() == nil && v.VerifyCertificate(&delivery.Certified) == nil
	}
	end := channelPosition{delivery.EndSequence(), delivery.Previous}
	for index := range delivery.Batches {
		end.hash = proof.HashPair(end.hash, delivery.Batches[index].ComputeDigest(delivery.FirstSequence+uint64(index)))
	}
	prefix, _ := v.remover.removeProof(delivery)
	return v.remover.successors[delivery.Sender()] == end && bytes.HasPrefix(delivery.Encoded, prefix)
}
