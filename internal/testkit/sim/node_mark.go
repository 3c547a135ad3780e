package sim

import (
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

const markFileName = "mark"

// volumes are a node's data directory and the directory of its high-water mark.
type volumes struct{ data, mark *memfs.FS }

// getFileIdentity numbers directories in the order of their first use.
func (s *Simulation) getFileIdentity(directory *memfs.FS) int {
	if s.fileIdentities == nil {
		s.fileIdentities = map[*memfs.FS]int{}
	}
	if s.fileIdentities[directory] == 0 {
		s.fileIdentities[directory] = len(s.fileIdentities) + 1
	}
	return s.fileIdentities[directory]
}

func (n *Node) getMarkLocation() storage.MarkLocation {
	return storage.MarkLocation{Directory: n.markDisk, Name: markFileName, ReadFileIdentity: func() (string, error) {
		return fmt.Sprint(n.simulation.getFileIdentity(n.Disk)), nil
	}}
}

// copyVolumes copies the files, which gives them another identity.
func (n *Node) copyVolumes() volumes { return volumes{n.Disk.Clone(), n.markDisk.Clone()} }

// snapshotVolumes copies the block devices, which keeps the file identity.
func (n *Node) snapshotVolumes() volumes {
	snapshot, identity := n.copyVolumes(), n.simulation.getFileIdentity(n.Disk)
	n.simulation.fileIdentities[snapshot.data] = identity
	return snapshot
}

// replaceVolumes is ReplaceDisk for the mark too. It returns the previous volumes.
func (n *Node) replaceVolumes(replacement volumes) volumes {
	previous := volumes{n.Disk, n.markDisk}
	n.ReplaceDisk(replacement.data)
	n.markDisk = replacement.mark
	return previous
}

// resetMark gives a stopped node the lowest mark, as if a power loss had dropped every later write of it.
func (n *Node) resetMark() {
	marks, err := storage.OpenMark(n.Disk, n.getMarkLocation())
	if err == nil {
		err = marks.WriteMark(nil)
	}
	if err != nil {
		n.simulation.Failf("reset the mark of replica %s: %v", n, err)
	}
}
