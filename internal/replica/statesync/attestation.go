package statesync

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// No header covers a compact block from before rules version 3. So each replica stores an attestation of every window of
// such blocks: a peer's signature of their digests. If it becomes the only source, that signature is the second opinion.

// An attestation is the signer's index, the signature, and a checksum that also covers the signer's key.
const (
	signatureBytes   = len(signing.Item{}.Signature)
	attestationBytes = 1 + signatureBytes + crc32.Size
)

var windowBlocks = compaction.GetWindowEnd(1)

// AttestationStore is the archive and the file of attestations. Its methods are safe for concurrent use.
type AttestationStore interface {
	CommittedHeight() uint64
	FirstHeight() (height uint64, time int64)
	ReadEntry(height uint64) (storagetypes.Entry, error)
	ReadAttestations(offset int64, size int) ([]byte, error)
	WriteAttestation(offset int64, record []byte) error
}

// attester makes, serves and checks attestations. It is safe on any thread.
type attester struct {
	id       proof.ReplicaID
	store    AttestationStore
	keyring  *proof.Keyring
	signer   signing.Signer
	verifier signing.Verifier
}

func getAttestationOffset(windowEnd uint64) int64 {
	return int64(windowEnd/windowBlocks-1) * int64(attestationBytes)
}

// readDigests returns those of the compact entries from lastHeight down to firstHeight.
func (a *attester) readDigests(firstHeight, lastHeight uint64) (digests [][32]byte, _ error) {
	if firstHeight > lastHeight {
		return nil, nil
	}
	for entry, err := range compaction.IterateEntries(firstHeight, lastHeight, a.store.ReadEntry) {
		if err != nil {
			return nil, err
		}
		compaction.RemoveUncertifiedOutlines(&entry)
		digests = append(digests, entry.Digest())
	}
	return digests, nil
}

// isEntryCertified reports whether the header at height covers its entry.
func (a *attester) isEntryCertified(height uint64) (bool, error) {
	entry, err := a.store.ReadEntry(height)
	if err != nil || entry.IsCompact {
		return err == nil && compaction.HasCertifiedContents(&entry), err
	}
	certified, err := proof.ParseCertifiedHeader(entry.CertifiedHeader)
	header := certified.Header
	compaction.ComputeContentsDigest(entry.Block).StoreIn(&header)
	return header == certified.Header, err
}

// hashWindow takes the digests of a window's entries, which cover their heights.
func (a *attester) hashWindow(digests [][32]byte) [32]byte {
	network := a.keyring.Network()
	return sha256.Sum256(codec.AppendHashes(append(append([]byte("tessera/window\x00"), network[:]...), byte(a.id.Ledger)), digests))
}

func appendChecksum(record []byte, key [32]byte) []byte {
	return binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(slices.Concat(record, key[:])))
}

// signWindow returns nil unless the archive has the window that ends at windowEnd.
func (a *attester) signWindow(windowEnd uint64) []byte {
	if windowEnd == 0 || windowEnd%windowBlocks != 0 || windowEnd > a.store.CommittedHeight() {
		return nil
	}
	digests, err := a.readDigests(compaction.GetWindowStart(windowEnd), windowEnd)
	if err != nil {
		return nil
	}
	signature := a.signer.Sign(a.hashWindow(digests))
	return appendChecksum(append([]byte{a.id.Index}, signature[:]...), a.signer.PublicKey())
}

// findSignerKey reports false unless record is intact, and names the current key of another replica than holder.
// A replaced key may have been stolen, so it attests nothing.
func (a *attester) findSignerKey(record []byte, holder uint8) (key [32]byte, found bool) {
	if len(record) != attestationBytes || record[0] == holder || record[0] >= proof.ReplicaCount {
		return key, false
	}
	key, found = a.keyring.CurrentKey(proof.ReplicaID{Ledger: a.id.Ledger, Index: record[0]})
	return key, found && bytes.Equal(record, appendChecksum(slices.Clone(record[:1+signatureBytes]), key))
}

func (a *attester) isValid(record []byte, holder uint8, digests [][32]byte) bool {
	key, found := a.findSignerKey(record, holder)
	var valid [1]bool
	if found {
		a.verifier.VerifyBatch([]signing.Item{{PublicKey: key, Digest: a.hashWindow(digests), Signature: [signatureBytes]byte(record[1:])}}, valid[:])
	}
	return valid[0]
}

// attachAttestations adds to a response with compact entries the attestations of their
// windows, highest first, and the digests of those windows' other entries in descending order.
func (a *attester) attachAttestations(response *Message) {
	if len(response.Entries) == 0 {
		return
	}
	lastHeight, firstHeight := response.Height, response.Entries[len(response.Entries)-1].Height
	lastEnd, firstEnd := compaction.GetWindowEnd(lastHeight), compaction.GetWindowEnd(firstHeight)
	offset := getAttestationOffset(firstEnd)
	size := int(getAttestationOffset(lastEnd)-offset) + attestationBytes
	records, err := a.store.ReadAttestations(offset, size)
	if err != nil || len(records) < size {
		return
	}
	response.Digests, err = a.readDigests(lastHeight+1, lastEnd)
	if err != nil {
		return
	}
	earlier, _ := a.readDigests(compaction.GetWindowStart(firstHeight), firstHeight-1) // Without them, only the lowest window is unproven.
	ordered := slices.Collect(slices.Chunk(records, attestationBytes))
	slices.Reverse(ordered)
	response.Digests, response.Data = append(response.Digests, earlier...), slices.Concat(ordered...)
}

// selectAttestedEntries returns the prefix of entries, which source has sent in response, that another replica has attested.
func (a *attester) selectAttestedEntries(source uint8, response *Message, entries []storagetypes.Entry) []storagetypes.Entry {
	laterCount := int(compaction.GetWindowEnd(response.Height) - response.Height)
	if len(response.Data) == 0 || len(response.Digests) < laterCount || entries[0].Height != response.Height {
		return nil
	}
	digests := slices.Concat(response.Digests[:laterCount], computeDigests(entries), response.Digests[laterCount:])
	attestedCount := 0
	for record := range slices.Chunk(response.Data, attestationBytes) {
		end := attestedCount + int(windowBlocks)
		if end > len(digests) || !a.isValid(record, source, digests[attestedCount:end]) {
			break
		}
		attestedCount = end
	}
	// Each signed window is genuine, but a liar could skip one or change their order.
	for index, entry := range entries {
		if laterCount+index >= attestedCount || entry.Height != response.Height-uint64(index) {
			return entries[:index]
		}
	}
	return entries
}
