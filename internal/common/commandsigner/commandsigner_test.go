//go:build unix

package commandsigner

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

func newShellSigner(script string, timeout time.Duration) *Signer {
	return New([]string{"sh", "-c", script}, "", timeout)
}

func TestEveryOutputFormIsAccepted(t *testing.T) {
	digest := [32]byte{' ', 1, 2, '\n', 31: '\n'}
	for _, encoder := range []string{"cat", "od -An -v -tx1", "base64"} {
		signature, err := newShellSigner("{ cat; head -c 32 /dev/zero; } | "+encoder, time.Minute).SignDigest(t.Context(), digest)
		if err != nil || [32]byte(signature[:]) != digest {
			t.Errorf("%s: signature is %x with error %v, expected the digest and zeros", encoder, signature, err)
		}
	}
}

func TestFailuresNameTheirCause(t *testing.T) {
	for expected, signer := range map[string]*Signer{
		`exit status 3: "token is locked"`: newShellSigner("echo token is locked >&2; exit 3", time.Minute),
		"wrote 32 bytes":                   newShellSigner("cat", time.Minute),
		"wrote 512 bytes":                  newShellSigner("head -c 100000 /dev/zero", time.Minute),
		"timeout of 10ms":                  newShellSigner("exec sleep 600", 10*time.Millisecond),
		"no such file":                     New([]string{"/nonexistent/signer"}, "", time.Minute),
	} {
		if _, err := signer.SignDigest(t.Context(), [32]byte{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestStalledSignerFailsTheCallsThatWait(t *testing.T) {
	signer, failures := newShellSigner("exec sleep 600", time.Hour), make(chan error, maxProcesses+1)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	for range maxProcesses + 1 {
		group.Go(func() {
			_, err := signer.SignDigest(ctx, [32]byte{})
			failures <- err
		})
	}
	if err := <-failures; err == nil || !strings.Contains(err.Error(), "none of them has finished") {
		t.Errorf("error is %v, expected a stall", err)
	}
	cancel()
	group.Wait()
}

func TestTimeoutKillsTheChildrenOfTheCommand(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, _ = newShellSigner("(sleep 20; echo survived) > "+path+"; true", time.Hour).SignDigest(ctx, [32]byte{})
	}()
	pipe, err := os.Open(path) // It returns once the child runs.
	cancel()
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	if output, err := io.ReadAll(pipe); err != nil || len(output) > 0 {
		t.Errorf("the child wrote %q with error %v, expected it to be killed", output, err)
	}
}
