package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/proof"
)

func TestBackupOfAReplicaThatPrunes(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "1", "--retention-size", "1MiB")
	config, err := network.LoadConfig(proof.ReplicaID{})
	requireNoError(t, err)
	issuer := user.newOwner()
	growLog := func(segmentCount int) {
		for segmentPaths := []string(nil); len(segmentPaths) < segmentCount; {
			issuer.issueReceipts(0, 1000)
			segmentPaths, err = filepath.Glob(filepath.Join(config.DataDirectory, "*.log"))
			requireNoError(t, err)
		}
	}
	growLog(2)
	// The copy pauses in the newest segment until the replica has pruned the oldest.
	waitForPruning := sync.OnceFunc(func() {
		growLog(4)
		waitUntil(t, func() error {
			issuer.issueReceipts(0, 1000) // Pruning needs a snapshot, which four segments need not make due.
			if _, err := os.Stat(filepath.Join(config.DataDirectory, firstSegmentName)); err == nil {
				return fmt.Errorf("%s is not pruned", firstSegmentName)
			}
			return nil
		})
	})
	summary, err := storage.Backup(config.LocateVolumes(), storage.NewDirectoryFS(user.joinPath("backup")),
		func(int) { waitForPruning() })
	if err != nil || summary.FirstHeight != 1 {
		t.Fatalf("summary is %+v and error %v, expected a backup from height 1", summary, err)
	}
}
