// Package commandsigner signs by running a command, such as the client of a hardware security module. The command
// reads a digest of 32 bytes from standard input, and writes its Ed25519 signature as 64 bytes, hexadecimal or Base64.
package commandsigner

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxProcesses limits the concurrent commands of one Signer. Further calls wait.
	maxProcesses = 16
	// stallTimeout fails the waiting calls once no command has started for that long, so that they cannot use up a gateway's slots.
	stallTimeout = 2 * time.Second
	// maxOutputBytes is kept of each of a command's outputs.
	maxOutputBytes = 512
	// pipeTimeout bounds the wait for a command's child that keeps its outputs open.
	pipeTimeout = 100 * time.Millisecond
)

// Signer runs one command for each signature. It is safe for concurrent use.
type Signer struct {
	command   []string
	directory string
	timeout   time.Duration
	slots     chan struct{}
	lastStart atomic.Pointer[time.Time]
}

// New takes a program with its arguments, its working directory, and the time after which a call kills it and its children.
func New(command []string, directory string, timeout time.Duration) *Signer {
	signer := &Signer{command: command, directory: directory, timeout: timeout, slots: make(chan struct{}, maxProcesses)}
	signer.lastStart.Store(new(time.Now()))
	return signer
}

// SignDigest returns what the command writes, without verifying it.
func (s *Signer) SignDigest(ctx context.Context, digest [32]byte) (signature [64]byte, _ error) {
	if err := s.acquireSlot(ctx); err != nil {
		return signature, err
	}
	defer func() { <-s.slots }()
	ctx, cancel := context.WithTimeoutCause(ctx, s.timeout, fmt.Errorf("no signature within its timeout of %v", s.timeout))
	defer cancel()
	var stdout, stderr truncatingWriter
	process := exec.CommandContext(ctx, s.command[0], s.command[1:]...)
	process.Stdin, process.Stdout, process.Stderr, process.WaitDelay = bytes.NewReader(digest[:]), &stdout, &stderr, pipeTimeout
	// A session, unlike a process group alone, makes a prompt on the terminal fail instead of stopping the command.
	process.Dir, process.SysProcAttr = s.directory, &syscall.SysProcAttr{Setsid: true}
	process.Cancel = func() error { return syscall.Kill(-process.Process.Pid, syscall.SIGKILL) }
	err := process.Run()
	switch {
	case process.ProcessState != nil && process.ProcessState.Success():
		return parseSignature(stdout)
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	case len(stderr) > 0:
		err = fmt.Errorf("%w: %q", err, bytes.TrimSpace(stderr))
	}
	return signature, fmt.Errorf("command %q: %w", s.command[0], err)
}

func (s *Signer) acquireSlot(ctx context.Context) error {
	for {
		select {
		case s.slots <- struct{}{}:
			s.lastStart.Store(new(time.Now()))
			return nil
		default:
		}
		remaining := stallTimeout - time.Since(*s.lastStart.Load())
		if remaining <= 0 {
			return fmt.Errorf("command %q is running %d times, and none of them has finished for %v", s.command[0], maxProcesses, stallTimeout)
		}
		select {
		case s.slots <- struct{}{}:
			s.lastStart.Store(new(time.Now()))
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(remaining):
		}
	}
}

func parseSignature(output []byte) (signature [64]byte, _ error) {
	text := string(bytes.Join(bytes.Fields(output), nil)) // Tools wrap long lines.
	// The three forms have different lengths, and a decoder that fails returns too few bytes.
	fromHex, _ := hex.DecodeString(text)
	fromBase64, _ := base64.StdEncoding.DecodeString(text)
	for _, decoded := range [][]byte{output, fromHex, fromBase64} {
		if len(decoded) == len(signature) {
			return [64]byte(decoded), nil
		}
	}
	return signature, fmt.Errorf("the command wrote %d bytes, expected a signature as 64 bytes, hexadecimal or Base64", len(output))
}

// truncatingWriter keeps the first maxOutputBytes.
type truncatingWriter []byte

func (w *truncatingWriter) Write(data []byte) (int, error) {
	*w = append(*w, data[:min(len(data), maxOutputBytes-len(*w))]...)
	return len(data), nil
}
