package sim

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const runSuffix = ".postings"

// keyCheckingStore requires that an index rebuilt from a block has every key that its execution added.
type keyCheckingStore struct {
	*storage.Store
	node *Node
}

func (s keyCheckingStore) AppendCommit(height uint64, time int64, certified, events []byte, storedKeys []uint64, otherKeys ...uint64) {
	s.Store.AppendCommit(height, time, certified, events, storedKeys, otherKeys...)
	if s.node.ID.Index > 0 {
		return // The other replicas have the same blocks.
	}
	entry, err := s.ReadEntry(height)
	if err != nil {
		return // A fault has stopped the store.
	}
	derived := append(archive.ListIndexKeys(&entry), indexkey.KeyChanges, indexkey.Faults)
	slices.Sort(derived)
	for _, key := range slices.Concat(storedKeys, otherKeys) {
		if _, isDerived := slices.BinarySearch(derived, key); !isDerived {
			s.node.simulation.Failf("replica %s committed height %d with an index key that archive.ListIndexKeys does not derive", s.node, height)
		}
	}
}

// checkIndex requires that the index finds entry under the key of its first owner.
func (s *Simulation) checkIndex(node *Node, entry *storagetypes.Entry) {
	keys := archive.AppendOwnerKeys(nil, nil, entry.Events)
	if len(keys) == 0 {
		return
	}
	heights, err := node.store.FindHeights(keys[0])
	if !slices.Contains(heights, entry.Height) {
		s.Failf("the index of replica %s has heights %v for an owner of height %d (error %v)", node, heights, entry.Height, err)
	}
}
