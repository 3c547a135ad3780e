package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// ALPN names of the two protocols that share a replica's port.
const (
	// ProtocolReplica is version 2 of the frames between replicas.
	ProtocolReplica = "tessera/2"
	// ProtocolClient is gRPC.
	ProtocolClient = "h2"
)

const replicaFunctionPrefix = "replica-"

// epochChainExtension identifies the X.509 extension that carries a ledger's
// epoch chain. It is under the experimental arc; only Tessera reads it.
var epochChainExtension = asn1.ObjectIdentifier{1, 3, 6, 1, 3, 8377372, 1}

// NewClientTLSConfig returns the configuration with which a client connects to
// target. The handshake adds the key epochs that target presents to keyring.
func NewClientTLSConfig(keyring *proof.Keyring, credentials Credentials, target proof.ReplicaID) *tls.Config {
	certificate := &tls.Certificate{Certificate: [][]byte{credentials.Certificate}, PrivateKey: credentials.Key}
	return newDialConfig(keyring, target, ProtocolClient, func() (*tls.Certificate, error) { return certificate, nil })
}

func newDialConfig(keyring *proof.Keyring, target proof.ReplicaID, protocol string, getCertificate func() (*tls.Certificate, error)) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{protocol},
		DynamicRecordSizingDisabled: true,
		GetClientCertificate:        func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return getCertificate() },
		InsecureSkipVerify:          true, //nolint:gosec // VerifyConnection pins the replica's key in place of a CA chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			actual, err := VerifyReplica(keyring, state.PeerCertificates[0])
			if err == nil && actual != target {
				err = fmt.Errorf("%w: the peer is replica %s, expected %s", ErrUnauthenticated, actual, target)
			}
			return err
		},
	}
}

// VerifyReplica returns the replica whose current key certificate carries. It
// first adds the certificate's epoch chain to keyring.
func VerifyReplica(keyring *proof.Keyring, certificate *x509.Certificate) (proof.ReplicaID, error) {
	claimed, publicKey, err := parseSubject(certificate)
	if err != nil {
		return proof.ReplicaID{}, err
	}
	indexText, isReplica := strings.CutPrefix(claimed.function, replicaFunctionPrefix)
	index, err := strconv.ParseUint(indexText, 10, 8)
	if !isReplica || err != nil || claimed.network != keyring.Network() {
		return proof.ReplicaID{}, fmt.Errorf("%w: certificate names %.120q, expected a replica of network %s",
			ErrUnauthenticated, certificate.URIs[0], keyring.Network())
	}
	id := proof.ReplicaID{Ledger: claimed.ledger, Index: uint8(index)}
	for _, extension := range certificate.Extensions {
		if extension.Id.Equal(epochChainExtension) {
			if err := keyring.AddEpochChain(extension.Value); err != nil {
				return proof.ReplicaID{}, fmt.Errorf("%w: epoch chain of replica %s: %w", ErrUnauthenticated, id, err)
			}
		}
	}
	switch expected, found := keyring.CurrentKey(id); {
	case !found:
		return proof.ReplicaID{}, fmt.Errorf("%w: manifest version %d has no replica %s", ErrUnauthenticated, keyring.Manifest().Version, id)
	case publicKey != expected:
		return proof.ReplicaID{}, fmt.Errorf("%w: key of replica %s is %s, expected %s", ErrUnauthenticated, id, publicKey, expected)
	}
	return id, nil
}

// VerifyClient returns the client that the authority of manifest certified.
func VerifyClient(manifest *proof.Manifest, certificate *x509.Certificate, now time.Time) (Client, error) {
	client, err := parseClient(certificate)
	if err != nil {
		return Client{}, err
	}
	keys := manifest.ListKeys(proof.AuthorityHolder)
	keyIndex := slices.IndexFunc(keys, func(key receipt.PublicKey) bool {
		return ed25519.Verify(key[:], certificate.RawTBSCertificate, certificate.Signature)
	})
	if client.Network != manifest.Network || keyIndex < 0 {
		return Client{}, fmt.Errorf("%w: certificate %.80q was not issued by the authority of network %s, or needs a later manifest than version %d",
			ErrUnauthenticated, client.Name, manifest.Network, manifest.Version)
	}
	client.authorityKey = keys[keyIndex]
	return client, client.CheckValidity(manifest, now)
}

// VerifyEncodedClient is VerifyClient for a DER certificate, at the present time.
func VerifyEncodedClient(manifest *proof.Manifest, encoded []byte) (Client, error) {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return Client{}, fmt.Errorf("%w: %w", ErrUnauthenticated, err)
	}
	return VerifyClient(manifest, certificate, time.Now())
}

// CheckValidity reports whether a verified certificate has expired or been revoked.
func (c *Client) CheckValidity(manifest *proof.Manifest, now time.Time) error {
	switch {
	case now.After(c.Expiry):
		return fmt.Errorf("%w: certificate %q expired at %s", ErrUnauthenticated, c.Name, c.Expiry.Format(time.RFC3339))
	case slices.Contains(manifest.RevokedClients, c.PublicKey):
		return fmt.Errorf("%w: certificate %q is revoked in manifest version %d", ErrUnauthenticated, c.Name, manifest.Version)
	case slices.ContainsFunc(manifest.RevokedAuthorityKeys, func(revoked proof.RevokedAuthorityKey) bool { return revoked.Key == c.authorityKey }):
		return fmt.Errorf("%w: certificate %q was signed by the revoked authority key %s; renew it", ErrUnauthenticated, c.Name, c.authorityKey)
	}
	return nil
}

// Replica makes the TLS configurations of one replica. Its self-signed
// certificate carries its ledger's epoch chain, so that a peer with only the
// manifest can verify a replaced key. It is safe for concurrent use.
type Replica struct {
	Keyring *proof.Keyring
	ID      proof.ReplicaID
	Key     ed25519.PrivateKey

	mutex            sync.Mutex
	certificate      *tls.Certificate
	certificateEpoch uint32
}

// NewDialConfig returns the configuration with which r connects to target.
func (r *Replica) NewDialConfig(target proof.ReplicaID) *tls.Config {
	return newDialConfig(r.Keyring, target, ProtocolReplica, r.getCertificate)
}

// NewListenConfig returns the configuration of r's port. The handshake proves
// only that the peer holds the key of its certificate, if it sent one. The
// caller must pass it to VerifyReplica or VerifyClient, and can then tell a
// rejected client the cause, which a TLS alert cannot.
func (r *Replica) NewListenConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{ProtocolReplica, ProtocolClient},
		DynamicRecordSizingDisabled: true,
		SessionTicketsDisabled:      true,
		ClientAuth:                  tls.RequestClientCert,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return r.getCertificate() },
	}
}

func (r *Replica) getCertificate() (*tls.Certificate, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	epoch := r.Keyring.CurrentEpoch(r.ID.Ledger)
	if r.certificate != nil && r.certificateEpoch == epoch {
		return r.certificate, nil
	}
	name := subject{network: r.Keyring.Network(), ledger: r.ID.Ledger, function: replicaFunctionPrefix + strconv.Itoa(int(r.ID.Index))}
	// The key's epoch, not a date, limits the certificate's validity.
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Tessera replica " + r.ID.String()},
		URIs:      name.formatURIs(),
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	if chain := r.Keyring.EncodeEpochChain(r.ID.Ledger); len(chain) > 0 {
		template.ExtraExtensions = []pkix.Extension{{Id: epochChainExtension, Value: chain}}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, r.Key.Public(), r.Key)
	if err != nil {
		return nil, fmt.Errorf("create certificate of replica %s: %w", r.ID, err)
	}
	r.certificate, r.certificateEpoch = &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: r.Key}, epoch
	return r.certificate, nil
}
