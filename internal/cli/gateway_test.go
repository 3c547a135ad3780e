package cli

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/devnet"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeLoopbackCertificate writes a self-signed certificate and its key, and returns a client that trusts it.
func writeLoopbackCertificate(t *testing.T, certificatePath, keyPath string) *http.Client {
	key := identity.GenerateKey()
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	requireNoError(t, err)
	requireNoError(t, identity.WriteCertificateFile(certificatePath, encoded))
	requireNoError(t, identity.WriteKeyFile(keyPath, key))
	certificate, err := x509.ParseCertificate(encoded)
	requireNoError(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
}

func TestGatewayWithCertificateServesOnlyTLS(t *testing.T) {
	directory := t.TempDir()
	_, err := devnet.Create(directory, devnet.Options{LedgerCount: 1}) // It starts no process.
	requireNoError(t, err)
	certificatePath, keyPath := filepath.Join(directory, "server.pem"), filepath.Join(directory, "server.key")
	httpClient := writeLoopbackCertificate(t, certificatePath, keyPath)

	ctx, stopGateway := context.WithCancel(t.Context())
	defer stopGateway()
	reader, writer := io.Pipe()
	exitCode := make(chan int, 1)
	go func() {
		defer writer.Close()
		arguments := []string{"gateway", "--dir", directory, "--json", "--listen", "127.0.0.1:0", "--tls-certificate", certificatePath, "--tls-key", keyPath}
		exitCode <- Run(ctx, arguments, nil, writer, os.Stderr)
	}()
	var started map[string]string
	requireNoError(t, json.NewDecoder(reader).Decode(&started))
	content, err := os.ReadFile(started["token_file"])
	requireNoError(t, err)
	token, url := strings.TrimSpace(string(content)), started["url"]+"/v1/network"

	for _, test := range []struct {
		url, token string
		expected   int
	}{
		{url, token, http.StatusOK},
		{url, "wrong", http.StatusUnauthorized},
		{strings.Replace(url, "https:", "http:", 1), token, http.StatusBadRequest},
	} {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, test.url, nil)
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+test.token)
		response, err := httpClient.Do(request)
		requireNoError(t, err)
		response.Body.Close()
		if response.StatusCode != test.expected {
			t.Errorf("GET %s with token %q: status is %d, expected %d", test.url, test.token, response.StatusCode, test.expected)
		}
	}
	stopGateway()
	code := <-exitCode
	if code != exitSuccess {
		t.Fatalf("exit code is %d, expected %d", code, exitSuccess)
	}
}
