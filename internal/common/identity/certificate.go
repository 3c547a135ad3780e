package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrUnauthenticated matches every reason to reject a certificate.
var ErrUnauthenticated = errors.New("unauthenticated")

// Role is what a client certificate permits.
type Role string

// The roles of client certificates.
const (
	// RoleParticipant reads receipts by ID, and lists only owners whose keys it holds.
	RoleParticipant Role = "participant"
	// RoleOperator also sees everything on its own ledger.
	RoleOperator Role = "operator"
	// RoleAuditor sees everything on all ledgers.
	RoleAuditor Role = "auditor"
)

// backdating lets a verifier whose clock is behind accept a new certificate.
const backdating = 72 * time.Hour

// ParseRole parses the name of a role.
func ParseRole(name string) (Role, error) {
	switch role := Role(name); role {
	case RoleParticipant, RoleOperator, RoleAuditor:
		return role, nil
	}
	return "", fmt.Errorf("role is %q, expected participant, operator or auditor", name)
}

// Client is what the authority certifies about a client.
type Client struct {
	Network receipt.NetworkID `json:"network"`
	Name    string            `json:"name"`
	Role    Role              `json:"role"`
	// Ledger is an operator's own ledger. Other roles ignore it.
	Ledger    label.LedgerID    `json:"ledger"`
	PublicKey receipt.PublicKey `json:"public_key"`
	Expiry    time.Time         `json:"expiry"`
	// authorityKey signed the certificate. Only VerifyClient sets it.
	authorityKey receipt.PublicKey
}

// Credentials are a client's DER certificate and its private key.
type Credentials struct {
	Certificate []byte
	Key         ed25519.PrivateKey
}

// IssueCertificate returns a DER X.509 certificate for client, signed by authorityKey.
func IssueCertificate(authorityKey ed25519.PrivateKey, client Client) ([]byte, error) {
	if _, err := ParseRole(string(client.Role)); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: client.Name},
		URIs:        subject{network: client.Network, ledger: client.Ledger, function: string(client.Role)}.formatURIs(),
		NotBefore:   time.Now().Add(-backdating),
		NotAfter:    client.Expiry,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	issuer := &x509.Certificate{Subject: pkix.Name{CommonName: "Tessera authority " + client.Network.String()}}
	return x509.CreateCertificate(rand.Reader, template, issuer, ed25519.PublicKey(client.PublicKey[:]), authorityKey)
}

// ParseCertificate decodes a DER client certificate without verifying it.
func ParseCertificate(encoded []byte) (Client, error) {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return Client{}, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	return parseClient(certificate)
}

// WriteCertificateFile saves a DER certificate as PEM, replacing path.
func WriteCertificateFile(path string, encoded []byte) error {
	return durable.ReplaceFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o644)
}

// ReadCertificateFile returns the DER certificate in a PEM file.
func ReadCertificateFile(path string) ([]byte, error) { return readPEMFile(path, "CERTIFICATE") }

func parseClient(certificate *x509.Certificate) (Client, error) {
	parsed, publicKey, err := parseSubject(certificate)
	if err != nil {
		return Client{}, err
	}
	role, err := ParseRole(parsed.function)
	if err != nil {
		return Client{}, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	return Client{
		Network: parsed.network, Name: certificate.Subject.CommonName, Role: role,
		Ledger: parsed.ledger, PublicKey: publicKey, Expiry: certificate.NotAfter,
	}, nil
}

// subject is a certificate's one URI name: tessera://NETWORK/LEDGER/FUNCTION.
// The function is a client's role, or "replica-" and a replica's index.
type subject struct {
	network  receipt.NetworkID
	ledger   label.LedgerID
	function string
}

func (s subject) formatURIs() []*url.URL {
	return []*url.URL{{Scheme: "tessera", Host: s.network.String(), Path: fmt.Sprintf("/%d/%s", s.ledger, s.function)}}
}

func parseSubject(certificate *x509.Certificate) (subject, receipt.PublicKey, error) {
	key, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if !isEd25519 || len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != "tessera" {
		return subject{}, receipt.PublicKey{}, fmt.Errorf("%w: certificate %.80q lacks an Ed25519 key or a single tessera URI",
			ErrUnauthenticated, certificate.Subject.CommonName)
	}
	uri := certificate.URIs[0]
	ledgerText, function, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
	var network receipt.NetworkID
	networkErr := network.UnmarshalText([]byte(uri.Host))
	ledger, ledgerErr := strconv.ParseUint(ledgerText, 10, 8)
	if networkErr != nil || ledgerErr != nil {
		return subject{}, receipt.PublicKey{}, fmt.Errorf("%w: certificate URI is %.120q, expected tessera://NETWORK/LEDGER/FUNCTION",
			ErrUnauthenticated, uri)
	}
	return subject{network: network, ledger: label.LedgerID(ledger), function: function}, receipt.PublicKey(key), nil
}
