package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/proof"
)

const firstSegmentName = "00000000000000000001.log"

// editFile keeps the file's inode, as damage does.
func editFile(t *testing.T, path string, edit func(content []byte) []byte) {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, edit(content), 0o600))
}

func damageFirstIssuance(t *testing.T, dataDirectory string) {
	editFile(t, filepath.Join(dataDirectory, firstSegmentName), func(content []byte) []byte {
		content[bytes.Index(content, []byte("copper"))] ^= 1
		return content
	})
}

func requireLogLine(t *testing.T, network *devnet.Network, index uint8, expected string) {
	t.Helper()
	content, err := os.ReadFile(network.LogPath(proof.ReplicaID{Index: index}))
	requireNoError(t, err)
	requireContains(t, string(content), expected)
}

func TestOldRecordsAreRepairedFromOnePeer(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "1")
	alice := user.newOwner()
	state := alice.issueReceipt(0)
	for range 4 {
		state = alice.transferReceipt(state, 0).State
	}

	t.Log("three logs have a flipped bit in one old block")
	requireNoError(t, network.Stop())
	for index := range uint8(3) {
		_, dataDirectory := killAndLocateData(t, network, index)
		damageFirstIssuance(t, dataDirectory)
	}
	requireNoError(t, network.Start(newContext(t)))
	requireLogLine(t, network, 0, "repaired the log")

	t.Log("the repaired replicas restart and commit without the intact one")
	requireNoError(t, network.Stop())
	for index := range uint8(3) {
		requireNoError(t, network.StartReplica(proof.ReplicaID{Index: index}))
	}
	alice.requireActive(state)
	alice.transferReceipt(state, 0)
}

func TestTruncatedLogsWithDamagedPositionsDoNotVote(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "1")
	user.newOwner().issueReceipt(0)
	requireNoError(t, network.StopReplica(proof.ReplicaID{Index: 3}))
	bobKey := user.newOwner().issueReceipt(0).Owner

	t.Log("two of the three logs with that order are truncated before it, and SYNCED has a flipped bit")
	requireNoError(t, network.Stop())
	for _, index := range []uint8{1, 2} {
		_, dataDirectory := killAndLocateData(t, network, index)
		segmentPaths, err := filepath.Glob(filepath.Join(dataDirectory, "*.log"))
		requireNoError(t, err)
		editFile(t, slices.Max(segmentPaths), func(content []byte) []byte {
			prefix, _, _ := bytes.Cut(content, bobKey[:])
			return prefix
		})
		editFile(t, filepath.Join(dataDirectory, "SYNCED"), func(content []byte) []byte {
			content[20] ^= 1
			return content
		})
	}
	for _, index := range []uint8{1, 2, 3} {
		requireNoError(t, network.StartReplica(proof.ReplicaID{Index: index}))
	}
	for _, index := range []uint8{1, 2} {
		waitUntil(t, func() error {
			status := network.GetReplicaStatus(newContext(t), proof.ReplicaID{Index: index})
			if status.Ready {
				t.Fatalf("replica %d is ready without a saved order", index)
			}
			if !strings.Contains(status.Cause, "recovering") {
				return fmt.Errorf("replica %d has cause %q, expected it to be recovering", index, status.Cause)
			}
			return nil
		})
		requireLogLine(t, network, index, ".log is damaged or missing")
	}
}
