package bucket

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/proof"
)

// A copy of the network has the same keys, so its objects and certificates are valid. Only the hash chain shows the fork.
var errForked = errors.New("archive_url has other blocks than this replica, so a copy of the network or an earlier chain has written it; give this one another archive_url")

// checkChain compares the end of each range of stored with the local blocks. A wiped replica
// has none there until its peers have supplied them, so the check must precede each use of a root.
func (a *Archive) checkChain(stored *root) error {
	for endHeight, expected := range stored.collectEndHeaders() {
		if _, isOwn := a.caches.ownHeaders.Get(string(expected)); isOwn {
			continue
		}
		height := endHeight - 1
		if !a.store.HasLocalBlock(height) {
			height = endHeight
		}
		if !a.store.HasLocalBlock(height) {
			continue
		}
		header, err := a.readHeader(height)
		if err != nil {
			return err
		}
		actual := header.Parent
		if height < endHeight {
			actual = header.Hash()
		}
		if !bytes.Equal(actual[:], expected) {
			return fmt.Errorf("%w: they differ at height %d", errForked, endHeight-1)
		}
		a.caches.ownHeaders.Add(string(expected), struct{}{})
	}
	return nil
}

// readHeader reads only local files, because a read of the bucket calls checkChain.
func (a *Archive) readHeader(height uint64) (proof.Header, error) {
	encoded, err := a.store.ReadLocalHeader(height)
	if err != nil {
		return proof.Header{}, err
	}
	certified, err := proof.ParseCertifiedHeader(encoded)
	return certified.Header, err
}

// maybeDiscardForkedRoot turns the blocks of another chain into a gap, so that the replica is not ready
// until it has copied its own from its peers. It requires the rootMutex.
func (a *Archive) maybeDiscardForkedRoot() error {
	current := a.root.Load()
	if current == nil {
		return nil
	}
	cause := a.checkChain(current)
	if !errors.Is(cause, errForked) {
		return cause
	}
	a.setRoot(newEmptyRoot(a.config.Owner))
	return errors.Join(cause, a.store.WriteRemoteRecord(storage.RemoteRecord{}))
}
