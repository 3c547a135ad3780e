package idlist

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var author = proof.ReplicaID{Ledger: 1, Index: 2}

func drawPrefixes(seed uint64, count int) []uint64 {
	random, prefixes := rand.New(rand.NewPCG(seed, 0)), make([]uint64, count)
	for index := range prefixes {
		prefixes[index] = random.Uint64()
	}
	return prefixes
}

func encodeTestList(prefixes []uint64) []byte {
	return EncodeList(prooftest.Network, author, prooftest.NewReplicaSigner(author.Ledger, 0, int(author.Index)), prefixes)
}

func readTestPage(t *testing.T, list []byte, prefix uint64) (page []byte, id receipt.ID) {
	binary.BigEndian.PutUint64(id[:], prefix)
	page, err := ReadPage(func(offset int64, size int) ([]byte, error) { return list[offset:][:size], nil }, id)
	if err != nil {
		t.Fatal(err)
	}
	return page, id
}

func TestPagesProveExactlyTheAbsentIDs(t *testing.T) {
	keyring := prooftest.NewKeyring(2)
	for _, count := range []int{0, 1, pageIDCount, 5000} {
		listed := drawPrefixes(1, count)
		list := encodeTestList(listed)
		if err := VerifyList(keyring, author, list); err != nil {
			t.Fatal(err)
		}
		for index, prefix := range slices.Concat(listed, drawPrefixes(2, 1000)) {
			page, id := readTestPage(t, list, prefix)
			if isAbsent, err := VerifyAbsence(keyring, author, page, id); err != nil || isAbsent != (index >= count) {
				t.Fatalf("ID %d of %d listed ones: isAbsent is %t with error %v", index, count, isAbsent, err)
			}
		}
	}
}

func TestChangedPageProvesNoAbsence(t *testing.T) {
	keyring, listed := prooftest.NewKeyring(2), drawPrefixes(1, 600)
	list := encodeTestList(listed)
	page, id := readTestPage(t, list, listed[0])
	otherPage, _ := readTestPage(t, list, listed[len(listed)-1])
	forgeries := [][]byte{otherPage}
	for offset := range page {
		changed := slices.Clone(page)
		changed[offset] ^= 1
		forgeries = append(forgeries, changed, page[:offset])
	}
	for index, forgery := range forgeries {
		if isAbsent, _ := VerifyAbsence(keyring, author, forgery, id); isAbsent {
			t.Fatalf("forgery %d proves the absence of a listed ID", index)
		}
	}
	for offset := range list {
		changed := slices.Clone(list)
		changed[offset] ^= 0x80
		if offset >= headerBytes && VerifyList(keyring, author, changed) == nil || VerifyList(keyring, author, list[:offset]) == nil {
			t.Fatalf("the list is valid after a change or a cut at offset %d", offset)
		}
	}
}

func TestAdmissionReplacesAtMostOneMirror(t *testing.T) {
	for count := 2; count < label.MaxLedgers; count++ {
		before, after := ListMirrors(1, label.NewRangeSet(count)), ListMirrors(1, label.NewRangeSet(count+1))
		if before.Contains(1) || before.Len() != min(count-1, mirrorCount) || before.Subtract(after).Len() > 1 {
			t.Fatalf("the mirrors of %d ledgers are %v, and %v after an admission", count, before, after)
		}
	}
}

func BenchmarkEncodeList(b *testing.B) {
	for b.Loop() {
		b.ReportMetric(float64(len(encodeTestList(drawPrefixes(1, 5_000_000)))), "list_bytes")
	}
}
