package server_test

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// blockingFS blocks writes while its mutex is locked.
type blockingFS struct {
	storage.FS
	mutex *sync.RWMutex
}

type blockingFile struct {
	storage.File
	mutex *sync.RWMutex
}

func (b blockingFS) Open(name string, mode storage.OpenMode) (storage.File, error) {
	file, err := b.FS.Open(name, mode)
	return blockingFile{file, b.mutex}, err
}

func (b blockingFile) WriteAt(data []byte, offset int64) (int, error) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return b.File.WriteAt(data, offset)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// waitForResponse polls url until its status line or body contains expected.
func waitForResponse(t *testing.T, url, expected string) (text string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if response, err := http.Get(url); err == nil {
			body, _ := io.ReadAll(response.Body)
			_ = response.Body.Close()
			text = fmt.Sprintf("%d %s", response.StatusCode, body)
			if strings.Contains(text, expected) {
				return text
			}
		}
	}
	t.Fatalf("%s returns %q, expected %q", url, text, expected)
	return ""
}

func startServer(t *testing.T, network *devnet.Network, index uint8) (url string, diskMutex *sync.RWMutex) {
	config, err := network.LoadConfig(proof.ReplicaID{Index: index})
	requireNoError(t, err)
	config.SharedMachine = false // The servers share this process.
	disk, result := blockingFS{storage.NewDirectoryFS(config.DataDirectory), new(sync.RWMutex)}, make(chan error, 1)
	go func() {
		result <- server.Run(t.Context(), config, server.Dependencies{FS: disk, Logger: slog.New(slog.DiscardHandler)})
	}()
	t.Cleanup(func() { requireNoError(t, <-result) })
	return "http://" + config.MonitorAddress, disk.mutex
}

// exportReceipt issues a receipt at ledger 0 and starts to move it to ledger 1.
func exportReceipt(t *testing.T, directory string) {
	sdk, err := client.Open(directory)
	requireNoError(t, err)
	t.Cleanup(sdk.Close)
	key, err := identity.Profile{Directory: directory}.LoadKey("operator-0")
	requireNoError(t, err)
	signer := client.NewSigner(key)
	request := sdk.BuildIssue(0, []message.Warrant{{Number: "W1", Kind: "copper/A", Quantity: 1, Owner: signer.PublicKey()}}, client.Options{})
	request.SignAsOperator(signer)
	outcome, err := sdk.Submit(t.Context(), request)
	if err != nil || outcome.Status != client.Saved {
		t.Fatalf("outcome is %v with error %v, expected SAVED", outcome.Status, err)
	}
	request, err = sdk.BuildTransfer([]receipt.State{outcome.Receipts[0].State}, 1, signer.PublicKey(), client.Options{})
	requireNoError(t, err)
	request.Sign(signer)
	request.AllowUnavailable = true
	sdk.SubmitAsync(t.Context(), request, func(client.Outcome, error) {})
}

func TestMonitoring(t *testing.T) {
	// Ledger 1 never runs, so that a channel has a backlog.
	network, err := devnet.Create(t.TempDir(), devnet.Options{LedgerCount: 2})
	requireNoError(t, err)
	healthyURL, _ := startServer(t, network, 0)
	waitForResponse(t, healthyURL+"/ready", "503 not ready: starting")
	startServer(t, network, 1)
	startServer(t, network, 2)
	blockedURL, diskMutex := startServer(t, network, 3)

	t.Run("health_without_quorum/blocked_disk", func(t *testing.T) {
		waitForResponse(t, blockedURL+"/ready", "200 ready")
		diskMutex.Lock()
		unblockDisk := sync.OnceFunc(diskMutex.Unlock)
		defer unblockDisk()
		exportReceipt(t, network.Directory)
		waitForResponse(t, blockedURL+"/ready", "probably by a disk write")
		waitForResponse(t, blockedURL+"/metrics", `tessera_ready{ledger="0",replica="3"} 0`)
		waitForResponse(t, healthyURL+"/metrics", `tessera_records{kind="open_exports",ledger="0",replica="0"} 1`)
		waitForResponse(t, healthyURL+"/ready", "200 ready")
		unblockDisk()
		waitForResponse(t, blockedURL+"/ready", "200 ready")
	})

	// Each replica metric that an alert rule uses must exist.
	sdk, err := client.Open(network.Directory)
	requireNoError(t, err)
	defer sdk.Close()
	sdk.RefreshManifest(t.Context())
	waitForResponse(t, healthyURL+"/metrics", "tessera_client_certificate_expiry_timestamp_seconds{")
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	requireNoError(t, err)
	metrics := waitForResponse(t, healthyURL+"/metrics", "tessera_channel_backlog_bytes")
	selectors := regexp.MustCompile(`tessera_\w+(\{kind="\w+")?`).FindAllString(string(rules), -1)
	if len(selectors) == 0 {
		t.Error("the alert rules use no metric")
	}
	for _, selector := range selectors {
		isClientMetric := regexp.MustCompile(`^tessera_(auditor|certificate|gateway)_`).MatchString(selector)
		if !isClientMetric && !strings.Contains(metrics, "\n"+selector) {
			t.Errorf("an alert rule uses %s, which the replica does not export", selector)
		}
	}
}
