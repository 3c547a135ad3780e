package rebuild

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/proof"
)

func openStore(t *testing.T, disk Disk) *storage.Store {
	t.Helper()
	store, err := storage.Open(disk.Directory, storage.Options{Identity: "ledger"})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func newEmptyDisk() Disk {
	directory := memfs.New(1)
	return Disk{Directory: directory, Mark: storage.MarkLocation{
		Directory: memfs.New(1), Name: "mark", ReadFileIdentity: func() (string, error) { return fmt.Sprintf("%p", directory), nil },
	}}
}

func encodeCertificate(height uint64) []byte {
	return (&proof.CertifiedHeader{Header: proof.Header{Height: height}, Certificate: testCertificate}).AppendTo(nil)
}

func createDisk(t *testing.T, state consensus.State, committedHeight uint64) Disk {
	disk := newEmptyDisk()
	store := openStore(t, disk)
	store.AppendState(state.Encode())
	for height := uint64(1); height <= committedHeight; height++ {
		store.AppendBlock(height, (&consensus.Block{Height: height}).Encoded(), nil)
		store.AppendCommit(height, 0, encodeCertificate(height), nil, nil)
	}
	if err := store.Close(); err != nil {
		t.Fatal(err)
	}
	return disk
}

func TestRecreateReplicas(t *testing.T) {
	behind, ahead := createDisk(t, consensus.State{View: 9}, 4), createDisk(t, consensus.State{View: 7}, 5)
	empty, recovering := newEmptyDisk(), createDisk(t, consensus.State{Recovering: true}, 2)
	running := createDisk(t, consensus.State{Recovering: true}, 0)
	openStore(t, running)
	unproven := createDisk(t, consensus.State{}, 5)
	marks, err := storage.OpenMark(unproven.Directory, newEmptyDisk().Mark)
	if err != nil || marks.BindMark(nil) != nil {
		t.Fatalf("bind the directory to another mark: %v", err)
	}
	for _, test := range []struct {
		intact, lost [2]Disk
		identity     string
		expected     error
	}{
		{[2]Disk{ahead, recovering}, [2]Disk{empty, behind}, "ledger", consensus.ErrNotIntact},
		{[2]Disk{behind, ahead}, [2]Disk{empty, createDisk(t, consensus.State{}, 6)}, "ledger", ErrNotLost},
		{[2]Disk{behind, ahead}, [2]Disk{empty, createDisk(t, consensus.State{Recovering: true}, 6)}, "ledger", ErrNotLost},
		{[2]Disk{behind, unproven}, [2]Disk{empty, recovering}, "ledger", consensus.ErrUnprovenDisk},
		{[2]Disk{behind, ahead}, [2]Disk{empty, running}, "ledger", storage.ErrLocked},
		{[2]Disk{behind, ahead}, [2]Disk{empty, recovering}, "other", storage.ErrIdentity},
		{[2]Disk{behind, ahead}, [2]Disk{empty, recovering}, "ledger", nil},
	} {
		if _, err := RecreateReplicas(test.intact, test.lost, test.identity, func(int) {}); !errors.Is(err, test.expected) {
			t.Fatalf("error is %v, expected %v", err, test.expected)
		}
	}
	for disk, expectedHeight := range map[*Disk]uint64{&behind: 4, &ahead: 5, &empty: 5, &recovering: 5} {
		disk.Directory.(*memfs.FS).Crash()
		store := openStore(t, *disk)
		state, err := consensus.ParseState(store.State())
		if err != nil || state.Recovering || state.View != 9+1<<32 || store.CommittedHeight() != expectedHeight {
			t.Errorf("state is %+v at height %d with error %v, expected view 9+2^32 at height %d", state, store.CommittedHeight(), err, expectedHeight)
		}
	}
}
