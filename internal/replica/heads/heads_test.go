package heads

import (
	"io"
	"io/fs"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
)

const sender = 1

type memoryStore struct {
	heads     []byte
	readError error
}

func (s *memoryStore) ReadHeads() ([]byte, error) { return s.heads, s.readError }

func (s *memoryStore) WriteHeads(heads []byte) error {
	s.heads, s.readError = heads, nil
	return nil
}

func certifyHeight(epoch uint32, height uint64) proof.CertifiedHeader {
	return prooftest.CertifyHeader(proof.Header{Network: prooftest.Network, Ledger: sender, Epoch: epoch, Height: height}, 0)
}

func TestSetKeepsTheLatestSignedHeader(t *testing.T) {
	expected, outlined := certifyHeight(1, 5), certifyHeight(1, 6)
	clear(outlined.Certificate.Signatures[:])
	set := LoadSet(new(memoryStore))
	for _, certified := range []proof.CertifiedHeader{certifyHeight(0, 1000), expected, certifyHeight(1, 4), outlined} {
		set.RecordDeliveries([]*proof.Delivery{{ChannelProof: proof.ChannelProof{Certified: certified}}})
	}
	if head := set.GetHead(sender); head != expected {
		t.Errorf("the head has height %d, expected %d", head.Header.Height, expected.Header.Height)
	}
}

func TestExchangeSavesOnlyVerifiedHeads(t *testing.T) {
	host, store := looptest.NewHost(), new(memoryStore)
	exchange := NewExchange(host.Loop, LoadSet(store), prooftest.NewKeyring(2), nil)
	exchange.SendRequests()
	expected, forged, ofUnknownEpoch := certifyHeight(0, 5), certifyHeight(0, 6), certifyHeight(1, 9)
	forged.Header.Height++
	for index, certified := range []proof.CertifiedHeader{forged, expected, ofUnknownEpoch} {
		exchange.HandleMessage(proof.ReplicaID{Index: uint8(index + 1)}, certified.AppendTo([]byte{kindResponse}))
	}
	host.FinishTasks()
	if head := LoadSet(store).GetHead(sender); head != expected {
		t.Errorf("the saved head has height %d, expected %d", head.Header.Height, expected.Header.Height)
	}
	host.Frames = nil
	exchange.SendRequests()
	if len(host.Frames) != 1 || host.Frames[0].To.Index != 3 {
		t.Errorf("the next requests are %v, expected one to replica 3, whose head has an unknown epoch", host.Frames)
	}
}

func TestExchangeReplacesADamagedFileWithoutALaterHead(t *testing.T) {
	requireRewriteAfterReadError(t, io.ErrUnexpectedEOF)
}

func requireRewriteAfterReadError(t *testing.T, readError error) {
	host, store := looptest.NewHost(), &memoryStore{readError: readError}
	set, replayed := LoadSet(store), certifyHeight(0, 5)
	set.RecordDeliveries([]*proof.Delivery{{ChannelProof: proof.ChannelProof{Certified: replayed}}})
	exchange := NewExchange(host.Loop, set, prooftest.NewKeyring(2), nil)
	exchange.SendRequests()
	exchange.HandleMessage(proof.ReplicaID{Index: 1}, replayed.AppendTo([]byte{kindResponse}))
	host.FinishTasks()
	if head := LoadSet(store).GetHead(sender); head != replayed || store.readError != nil {
		t.Errorf("the saved head has height %d with error %v, expected %d", head.Header.Height, store.readError, replayed.Header.Height)
	}
}

func TestExchangeReplacesAMissingFileWithoutALaterHead(t *testing.T) {
	requireRewriteAfterReadError(t, fs.ErrNotExist)
}
