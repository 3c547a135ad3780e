package devnet

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/label"
)

const (
	logFileName = "output.log"
	pidFileName = "pid"
	// childVariable is set in the environment of every process that a devnet starts.
	childVariable = "TESSERA_DEVNET_CHILD"
	// runtimeSettings turn off preemption signals. The runtime counts a wait for a core as
	// running time, so they cost 3% of a shared machine's CPU time (journal/speed.md).
	runtimeSettings = "GODEBUG=asyncpreemptoff=1"

	exitPollInterval = 10 * time.Millisecond
	// exitTimeout is how long a process gets to exit after a signal.
	exitTimeout        = 10 * time.Second
	maxLogExcerptBytes = 1500
)

// process is a background process that outlives its launcher. It inherits a
// lock on its PID file, so the lock tells whether it is alive, and a reused PID
// is never signaled.
type process struct {
	name      string
	directory string
	command   []string
	// threadCount is the default of GOMAXPROCS.
	threadCount int
}

// findPID returns the ID of the running process, or zero.
func (p process) findPID() int {
	file, err := os.Open(filepath.Join(p.directory, pidFileName))
	if err != nil {
		return 0
	}
	defer file.Close()
	if !errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		// Closing alone would not unlock while a concurrent fork holds the descriptor.
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
		return 0
	}
	pid := 0
	_, _ = fmt.Fscan(file, &pid) // The file is empty while the process is being started.
	return max(pid, 0)
}

// start starts the process unless it is running, and reports whether it did.
func (p process) start() (isStarted bool, err error) {
	// An executable that ignores its arguments, such as a test binary, would
	// otherwise start copies of itself without bound.
	if os.Getenv(childVariable) != "" {
		return false, fmt.Errorf("cannot start %s: %s is set, so a devnet started this process", p.name, childVariable)
	}
	if err := os.MkdirAll(p.directory, 0o700); err != nil {
		return false, err
	}
	pidFile, err := os.OpenFile(filepath.Join(p.directory, pidFileName), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return false, err
	}
	defer pidFile.Close()
	// findPID holds the lock for a moment too, so one failure proves nothing.
	isLocked := false
	waitUntil(func() bool {
		isLocked = syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil
		return isLocked || p.findPID() != 0
	})
	if !isLocked {
		return false, nil
	}
	if err := pidFile.Truncate(0); err != nil {
		return false, err
	}
	logFile, err := os.OpenFile(filepath.Join(p.directory, logFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return false, err
	}
	defer logFile.Close()
	command := exec.Command(p.command[0], p.command[1:]...)
	// Later entries win, so the user's environment overrides the defaults.
	command.Env = append([]string{childVariable + "=1", runtimeSettings, "GOMAXPROCS=" + strconv.Itoa(p.threadCount)}, os.Environ()...)
	command.Stdout, command.Stderr, command.ExtraFiles = logFile, logFile, []*os.File{pidFile}
	command.SysProcAttr = chooseProcessAttributes(runtime.GOMAXPROCS(0))
	if err := startCommand(command); err != nil {
		return false, fmt.Errorf("start %s: %w", p.name, err)
	}
	go func() { _ = command.Wait() }() // Reaps the process. Its log has the cause of the exit.
	if _, err := pidFile.WriteString(strconv.Itoa(command.Process.Pid) + "\n"); err != nil {
		return false, errors.Join(err, command.Process.Kill())
	}
	return true, nil
}

// chooseProcessAttributes gives a process a session of its own, in which a replica can set its
// CPU share without privileges (journal/saturation.md). Most replicas lower that share. With
// fewer than minSessionCoreCount cores, one other busy session would then starve them.
func chooseProcessAttributes(coreCount int) *syscall.SysProcAttr {
	const minSessionCoreCount = 16
	if coreCount < minSessionCoreCount {
		return &syscall.SysProcAttr{Setpgid: true}
	}
	return &syscall.SysProcAttr{Setsid: true}
}

// chooseThreadCount lets a ledger's replicas on n.Host fill the machine between
// them. More threads would only add spinning and garbage collection workers.
func (n *Network) chooseThreadCount(ledger label.LedgerID) int {
	localCount := 0
	for _, replica := range n.Manifest.Ledgers[ledger].Replicas {
		if host, _, _ := net.SplitHostPort(replica.Address); host == n.Host {
			localCount++
		}
	}
	return max(2, runtime.GOMAXPROCS(0)/max(localCount, 1))
}

// stop sends each signal in turn until the process has exited.
func (p process) stop(signals ...syscall.Signal) error {
	pid := p.findPID()
	if pid == 0 {
		return nil
	}
	for _, signal := range signals {
		if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return fmt.Errorf("signal %s (process %d): %w", p.name, pid, err)
		}
		_ = syscall.Kill(pid, syscall.SIGCONT) // A paused process cannot handle SIGTERM.
		if waitUntil(func() bool { return p.findPID() != pid }) {
			return nil
		}
	}
	return fmt.Errorf("%s (process %d) did not exit within %s", p.name, pid, exitTimeout)
}

func (p process) describeExit() error {
	path := filepath.Join(p.directory, logFileName)
	content, _ := os.ReadFile(path) // The excerpt is optional.
	return fmt.Errorf("%s exited; %s ends with:\n%s", p.name, path, bytes.TrimSpace(content[max(len(content)-maxLogExcerptBytes, 0):]))
}

// waitUntil polls condition for up to exitTimeout, and returns its last result.
func waitUntil(condition func() bool) bool {
	for deadline := time.Now().Add(exitTimeout); !condition(); time.Sleep(exitPollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
