package sim

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const runSuffix = ".postings"

// checkDerivedKeys requires that an index rebuilt from a block has every key that its execution added.
func (s *Simulation) checkDerivedKeys(node *Node, height uint64) {
	if node.ID.Index > 0 {
		return // The other replicas have the same blocks.
	}
	entry, _ := node.store.ReadEntry(height) // An unreadable one has no key.
	const fingerprintBytes = 4
	isDerived := map[uint32]bool{}
	for _, key := range append(archive.ListIndexKeys(&entry), indexkey.KeyChanges, indexkey.Faults) {
		isDerived[storagetypes.ComputeFingerprint(key)] = true
	}
	for fingerprint := range slices.Chunk(entry.Fingerprints, fingerprintBytes) {
		if !isDerived[binary.BigEndian.Uint32(fingerprint)] {
			s.Failf("replica %s committed height %d with an index key that archive.ListIndexKeys does not derive", node, entry.Height)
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
