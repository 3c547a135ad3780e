// Package idlist is the format of an issuer's ID list: the IDs of its receipts that do not name it as their home, as
// those of earlier releases do not. While the issuer is down, a signed page proves that it has not issued an ID.
package idlist

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// A list is a header, the offset of each page and of the end, and the pages. The first bits of an ID select
// its page, and the next 32 are its fingerprint. A page has its Merkle path and its sorted fingerprints.
const (
	listTag = "tessera/id-list/1\x00"
	// headerBytes covers the number of page bits, the Merkle root and the signature.
	headerBytes      = 1 + len(merkle.Hash{}) + len(receipt.Signature{})
	offsetBytes      = 4
	fingerprintBytes = 4
	// pageIDCount bounds the mean size of a page, so at most one absent ID in 2^24 matches a fingerprint.
	pageIDCount = 256
	maxPageBits = 20
	// maxPageBytes allows for an owner who has searched for 60,000 IDs with a common prefix.
	maxPageBytes = 256 << 10
	// MaxListBytes holds over 30 million IDs.
	MaxListBytes = 256 << 20
	mirrorCount  = 3
)

// ErrInvalidList matches each error about the contents of a list or page.
var ErrInvalidList = errors.New("invalid ID list")

// GetPrefix returns the part of id that EncodeList needs.
func GetPrefix(id []byte) uint64 { return binary.BigEndian.Uint64(id) }

func splitPrefix(prefix uint64, pageBits uint8) (pageIndex int, fingerprint uint32) {
	return int(prefix >> (64 - pageBits)), uint32(prefix >> (32 - pageBits))
}

func computeDigest(network receipt.NetworkID, author proof.ReplicaID, header []byte) [32]byte {
	signed := append(append([]byte(listTag), network[:]...), byte(author.Ledger), author.Index)
	return hashing.Sum256(append(signed, header[:headerBytes-len(receipt.Signature{})]...))
}

// EncodeList returns the list of the replica author, whose key is that of signer. It sorts prefixes.
func EncodeList(network receipt.NetworkID, author proof.ReplicaID, signer signing.Signer, prefixes []uint64) []byte {
	slices.Sort(prefixes)
	pageBits := uint8(bits.Len(uint(len(prefixes) / pageIDCount)))
	pages := make([][]byte, 1<<pageBits)
	for _, prefix := range prefixes {
		pageIndex, fingerprint := splitPrefix(prefix, pageBits)
		pages[pageIndex] = binary.BigEndian.AppendUint32(pages[pageIndex], fingerprint)
	}
	tree := merkle.NewTree(merkle.AppendLeafHashes(nil, pages))
	list := append([]byte{pageBits}, new(tree.Root())[:]...)
	list = append(list, new(signer.Sign(computeDigest(network, author, list)))[:]...)
	list = append(list, make([]byte, (len(pages)+1)*offsetBytes)...)
	var path []merkle.Hash
	for index := 0; ; index++ {
		binary.BigEndian.PutUint32(list[headerBytes+index*offsetBytes:], uint32(len(list)))
		if index == len(pages) {
			return list
		}
		path = tree.AppendPath(path[:0], index)
		list = append(codec.AppendHashes(list, path), pages[index]...)
	}
}

// verifyHeader returns an error unless encoded, which is a list or a page, starts with a header that the current key of author has signed.
func verifyHeader(keyring *proof.Keyring, author proof.ReplicaID, encoded []byte) error {
	key, isKnown := keyring.CurrentKey(author)
	if !isKnown || len(encoded) < headerBytes || encoded[0] > maxPageBits {
		return fmt.Errorf("%w: replica %v is unknown or its header is malformed", ErrInvalidList, author)
	}
	item := signing.Item{PublicKey: key, Digest: computeDigest(keyring.Network(), author, encoded), Signature: [64]byte(encoded[headerBytes-len(receipt.Signature{}):])}
	if !signature.Verify(keyring.Verifier(), item) {
		return fmt.Errorf("%w: the current key of replica %v has not signed it", ErrInvalidList, author)
	}
	return nil
}

// RangeReader returns up to size bytes of a list.
type RangeReader func(offset int64, size int) ([]byte, error)

// ReadPage returns the header of a list and the page that covers id.
func ReadPage(readRange RangeReader, id receipt.ID) ([]byte, error) {
	header, err := readRange(0, headerBytes)
	if err != nil || len(header) < headerBytes || header[0] > maxPageBits {
		return nil, cmp.Or(err, fmt.Errorf("%w: the header is malformed", ErrInvalidList))
	}
	pageIndex, _ := splitPrefix(GetPrefix(id[:]), header[0])
	return readPageAt(readRange, header, pageIndex)
}

func readPageAt(readRange RangeReader, header []byte, pageIndex int) ([]byte, error) {
	offsets, err := readRange(int64(headerBytes+pageIndex*offsetBytes), 2*offsetBytes)
	reader := codec.NewReader(offsets)
	start, end := reader.ReadUint32(), reader.ReadUint32()
	if err != nil || reader.Err() != nil || end-start > maxPageBytes {
		return nil, cmp.Or(err, fmt.Errorf("%w: the offsets of page %d are malformed", ErrInvalidList, pageIndex))
	}
	page, err := readRange(int64(start), int(end-start))
	if err != nil || len(page) != int(end-start) {
		return nil, cmp.Or(err, fmt.Errorf("%w: page %d has %d bytes, expected %d", ErrInvalidList, pageIndex, len(page), end-start))
	}
	return slices.Concat(header, page), nil
}

// verifyPage takes a result of readPageAt whose header is verified.
func verifyPage(page []byte, pageIndex int) (fingerprints []byte, err error) {
	reader := codec.NewReaderAt(page, headerBytes)
	path := reader.ReadHashes(nil, "path hash", maxPageBits)
	fingerprints = page[min(reader.Offset(), len(page)):]
	root, isValid := merkle.ComputeRootFromPath(merkle.HashLeaf(fingerprints), pageIndex, 1<<page[0], path)
	if reader.Err() != nil || !isValid || root != merkle.Hash(page[1:]) || len(fingerprints)%fingerprintBytes != 0 {
		return nil, fmt.Errorf("%w: page %d does not match the root", ErrInvalidList, pageIndex)
	}
	return fingerprints, nil
}

// VerifyList checks the signature of list, and each page that a mirror would serve.
func VerifyList(keyring *proof.Keyring, author proof.ReplicaID, list []byte) error {
	readRange := func(offset int64, size int) ([]byte, error) {
		rest := list[min(offset, int64(len(list))):]
		return rest[:min(size, len(rest))], nil
	}
	err := verifyHeader(keyring, author, list)
	for pageIndex := 0; err == nil && pageIndex < 1<<list[0]; pageIndex++ {
		var page []byte
		page, err = readPageAt(readRange, list[:headerBytes], pageIndex)
		if err == nil {
			_, err = verifyPage(page, pageIndex)
		}
	}
	return err
}

// VerifyAbsence takes a result of ReadPage, and reports whether the list of author lacks id.
func VerifyAbsence(keyring *proof.Keyring, author proof.ReplicaID, page []byte, id receipt.ID) (isAbsent bool, err error) {
	if err := verifyHeader(keyring, author, page); err != nil {
		return false, err
	}
	pageIndex, fingerprint := splitPrefix(GetPrefix(id[:]), page[0])
	fingerprints, err := verifyPage(page, pageIndex)
	if err != nil {
		return false, err
	}
	for listed := range slices.Chunk(fingerprints, fingerprintBytes) {
		if binary.BigEndian.Uint32(listed) == fingerprint {
			return false, nil
		}
	}
	return true, nil
}

// ListMirrors returns those of ledgers that store the lists of issuer. An admission or retirement replaces at most one.
func ListMirrors(issuer label.LedgerID, ledgers label.Set) label.Set {
	var ranked []uint64
	for ledger := range ledgers.Subtract(label.NewSet(issuer)).All() {
		ranked = append(ranked, GetPrefix(new(hashing.Sum256([]byte{byte(issuer), byte(ledger)}))[:])<<8|uint64(ledger))
	}
	slices.Sort(ranked)
	var mirrors label.Set
	for _, rank := range ranked[:min(len(ranked), mirrorCount)] {
		mirrors.Add(label.LedgerID(rank))
	}
	return mirrors
}
