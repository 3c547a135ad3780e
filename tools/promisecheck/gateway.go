package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
)

// tesseraSubcommand makes this executable run the production command line.
const tesseraSubcommand = "tessera"

func newTesseraCommand(ctx context.Context, profileDirectory string, arguments ...string) (*exec.Cmd, error) {
	executable, err := os.Executable()
	return exec.CommandContext(ctx, executable, append([]string{tesseraSubcommand, "--dir", profileDirectory, "--json"}, arguments...)...), err
}

// gateway is a 'tessera gateway' process. It is safe for concurrent use.
type gateway struct {
	profileDirectory string
	transport        http.Transport

	// mutex prevents a connection to the port of an ended process, which another program may have taken.
	mutex          sync.RWMutex
	process        *exec.Cmd
	address, token string
	startCount     atomic.Int64
}

func newGateway(profileDirectory string) *gateway {
	g := &gateway{profileDirectory: profileDirectory}
	g.transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		g.mutex.RLock()
		defer g.mutex.RUnlock()
		if g.address == "" {
			return nil, errors.New("the gateway is not running")
		}
		return new(net.Dialer).DialContext(ctx, network, g.address)
	}
	return g
}

func (g *gateway) killProcess() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.process != nil {
		_, _ = g.process.Process.Kill(), g.process.Wait() // Wait reports the signal.
	}
	g.process, g.address = nil, ""
}

func (g *gateway) restartProcess(ctx context.Context) error {
	g.killProcess()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	process, err := newTesseraCommand(ctx, g.profileDirectory, "gateway", "--listen", "127.0.0.1:0")
	if err != nil {
		return err
	}
	logFile, err := os.OpenFile(filepath.Join(g.profileDirectory, "gateways.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	process.Stderr = logFile
	output, err := process.StdoutPipe()
	if err != nil {
		return err
	}
	if err := process.Start(); err != nil {
		return err
	}
	g.process = process
	g.startCount.Add(1)
	var started map[string]string
	if err := json.NewDecoder(output).Decode(&started); err != nil {
		return fmt.Errorf("start the gateway: %w", err)
	}
	token, err := os.ReadFile(started["token_file"])
	g.address, g.token = strings.TrimPrefix(started["url"], "http://"), strings.TrimSpace(string(token))
	return err
}

// sendRequest sends a GET if body is nil, and otherwise a POST.
func (g *gateway) sendRequest(ctx context.Context, path string, body []byte, idempotencyKey string) (status int, content []byte, err error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://127.0.0.1/v1"+path, bytes.NewReader(body)) // DialContext selects the port.
	if err != nil {
		return 0, nil, err
	}
	g.mutex.RLock()
	request.Header.Set("Authorization", "Bearer "+g.token)
	g.mutex.RUnlock()
	if idempotencyKey != "" {
		request.Header.Set("Idempotency-Key", idempotencyKey)
	}
	response, err := g.transport.RoundTrip(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	return response.StatusCode, content, err
}
