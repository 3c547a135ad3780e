package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestReplicaRunsWithoutLogReader(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"exited", "stalled"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			user, network := startDevnet(t, "--ledgers", "1")
			requireNoError(t, network.Stop())
			reader, writer, err := os.Pipe()
			requireNoError(t, err)
			defer reader.Close()
			defer writer.Close()
			requireNoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
			_, _ = writer.Write(make([]byte, 4<<20)) // It fills the pipe and times out.
			if fault == "exited" {
				requireNoError(t, reader.Close())
			}
			for index := range network.ListReplicas() {
				config := user.joinPath("replicas", fmt.Sprint("0-", index), "replica.toml")
				command := exec.CommandContext(newContext(t), executablePath, "replica", "start", "--config", config)
				command.Stderr = writer
				requireNoError(t, command.Start())
				defer func() {
					_ = command.Process.Signal(syscall.SIGTERM) // Wait reports an earlier exit.
					if err := command.Wait(); err != nil {
						t.Errorf("replica %d: %v", index, err)
					}
				}()
			}
			user.runCommand("key", "create", "alice")
			user.runCommand("issue", "--ledger", "0", "--owner", "alice", "--kind", "copper/A", "--quantity", "1t", "--warrant", "W-1", "--deadline", "80s", "--timeout", "80s")
		})
	}
}
