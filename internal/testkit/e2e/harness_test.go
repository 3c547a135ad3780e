package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
)

// waitTimeout only detects a hang. No test asserts a speed.
const waitTimeout = 90 * time.Second

var executablePath string

func TestMain(m *testing.M) {
	// A chaos.Cluster runs its replicas in this executable.
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(chaos.Main(context.Background(), os.Args[1:], os.Stdout, os.Stderr))
	}
	flag.Parse()
	s3test.SetCredentials()
	if !testing.Short() {
		os.Exit(buildAndRun(m))
	}
}

func buildAndRun(m *testing.M) int {
	directory, err := os.MkdirTemp("", "tessera-e2e-")
	if err != nil {
		fmt.Println(err)
		return 1
	}
	defer os.RemoveAll(directory)
	executablePath = filepath.Join(directory, "tessera")
	if output, err := exec.Command("go", "build", "-o", executablePath, "../../../cmd/tessera").CombinedOutput(); err != nil {
		fmt.Printf("build tessera: %v\n%s", err, output)
		return 1
	}
	return m.Run()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireContains(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Fatalf("text is %q, expected it to contain %q", text, expected)
	}
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitUntil polls check until it returns nil.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	waitUntilWithTimeout(t, waitTimeout, check)
}

func waitUntilWithTimeout(t *testing.T, timeout time.Duration, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(deadline) {
			requireNoError(t, err)
			return
		}
	}
}

// profile runs commands in one user's profile directory.
type profile struct {
	t         *testing.T
	directory string
}

type commandResult struct {
	stdout, stderr string
	exitCode       int
}

func newProfile(t *testing.T) profile { return profile{t: t, directory: t.TempDir()} }

func (p profile) joinPath(names ...string) string {
	return filepath.Join(p.directory, filepath.Join(names...))
}

func (p profile) tryCommand(arguments ...string) commandResult {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(newContext(p.t), executablePath, append([]string{"--dir", p.directory}, arguments...)...)
	command.Dir, command.Stdout, command.Stderr = p.directory, &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		p.t.Fatal(err)
	}
	return commandResult{stdout: strings.TrimSpace(stdout.String()), stderr: stderr.String(), exitCode: command.ProcessState.ExitCode()}
}

func (p profile) requireExitCode(expected int, arguments ...string) commandResult {
	p.t.Helper()
	result := p.tryCommand(arguments...)
	if result.exitCode != expected {
		p.t.Fatalf("tessera %v: exit code is %d, expected %d\n%s\n%s", arguments, result.exitCode, expected, result.stdout, result.stderr)
	}
	return result
}

func (p profile) runCommand(arguments ...string) string {
	p.t.Helper()
	return p.requireExitCode(0, arguments...).stdout
}

func (p profile) runJSONCommand(result any, arguments ...string) {
	p.t.Helper()
	requireNoError(p.t, json.Unmarshal([]byte(p.runCommand(append(arguments, "--json")...)), result))
}

// startDevnet runs "devnet up" with flags, and stops the network after the test.
func startDevnet(t *testing.T, flags ...string) (profile, *devnet.Network) {
	t.Helper()
	user := newProfile(t)
	stopDevnetAfterTest(user, devnet.LoopbackHost)
	user.runCommand(append([]string{"devnet", "up", "--detach"}, flags...)...)
	network, err := devnet.Open(user.directory)
	requireNoError(t, err)
	network.Executable = executablePath
	return user, network
}

func stopDevnetAfterTest(user profile, host string) {
	t := user.t
	t.Cleanup(func() {
		network, err := devnet.Open(user.directory)
		requireNoError(t, err)
		network.Host = host
		requireNoError(t, network.Stop())
		for _, id := range network.ListReplicas() {
			logTailOnFailure(t, network.LogPath(id))
		}
	})
}

func logTailOnFailure(t *testing.T, path string) {
	if content, err := os.ReadFile(path); t.Failed() && err == nil {
		t.Logf("%s ends with:\n%s", path, content[max(len(content)-400, 0):])
	}
}

// startReplica runs "replica start" outside a devnet. The result sends SIGTERM
// and waits for the exit; the test's end does so too.
func startReplica(t *testing.T, configPath string) (stop func()) {
	t.Helper()
	logFile, err := os.CreateTemp(filepath.Dir(configPath), "output-*.log")
	requireNoError(t, err)
	defer logFile.Close()
	command := exec.Command(executablePath, "replica", "start", "--config", configPath)
	command.Stderr = logFile
	requireNoError(t, command.Start())
	stop = sync.OnceFunc(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // Wait reports an earlier exit.
		if err := command.Wait(); err != nil {
			t.Errorf("replica of %s: %v", configPath, err)
		}
	})
	t.Cleanup(func() {
		stop()
		logTailOnFailure(t, logFile.Name())
	})
	return stop
}
