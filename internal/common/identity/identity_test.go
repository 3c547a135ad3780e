package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type testNetwork struct {
	manifest     *proof.Manifest
	authorityKey ed25519.PrivateKey
	replicaKeys  [proof.ReplicaCount]ed25519.PrivateKey
}

func newTestNetwork() testNetwork {
	network := testNetwork{authorityKey: GenerateKey(), manifest: &proof.Manifest{Version: 1, Ledgers: []proof.LedgerInfo{{Operator: "A"}}}}
	for index := range network.replicaKeys {
		network.replicaKeys[index] = GenerateKey()
		network.manifest.Ledgers[0].Replicas[index].Key = GetPublicKey(network.replicaKeys[index])
	}
	network.manifest.Sign(signature.NewSigner(network.authorityKey))
	return network
}

func checkRejection(t *testing.T, name string, err error, expectedText string) {
	t.Helper()
	if (expectedText == "") != (err == nil) || (err != nil && (!errors.Is(err, ErrUnauthenticated) || !strings.Contains(err.Error(), expectedText))) {
		t.Errorf("%s: error is %v, expected %q", name, err, expectedText)
	}
}

func TestVerifyClient(t *testing.T) {
	network := newTestNetwork()
	network.manifest.RevokedClients = []receipt.PublicKey{{9}}
	for name, test := range map[string]struct {
		issuerKey    ed25519.PrivateKey
		change       func(*Client)
		expectedText string
	}{
		"valid":           {network.authorityKey, func(*Client) {}, ""},
		"other authority": {GenerateKey(), func(*Client) {}, "not issued"},
		"other network":   {network.authorityKey, func(c *Client) { c.Network[0] = 1 }, "not issued"},
		"expired":         {network.authorityKey, func(c *Client) { c.Expiry = time.Now().Add(-time.Minute) }, "expired"},
		"revoked":         {network.authorityKey, func(c *Client) { c.PublicKey[0] = 9 }, "revoked"},
	} {
		expected := Client{Name: "Müller/auditor", Role: RoleOperator, Ledger: 7, Expiry: time.Now().UTC().Add(time.Hour).Truncate(time.Second)}
		test.change(&expected)
		encoded, err := IssueCertificate(test.issuerKey, expected)
		requireNoError(t, err)
		certificate, err := x509.ParseCertificate(encoded)
		requireNoError(t, err)
		actual, err := VerifyClient(network.manifest, certificate, time.Now())
		checkRejection(t, name, err, test.expectedText)
		expected.authorityKey = network.manifest.AuthorityKey
		if err == nil && actual != expected {
			t.Errorf("%s: client is %+v, expected %+v", name, actual, expected)
		}
		_, err = VerifyReplica(proof.NewKeyring(network.manifest, nil), certificate)
		checkRejection(t, name+" as a replica", err, "expected a replica")
	}
}

func TestVerifyReplica(t *testing.T) {
	network := newTestNetwork()
	keyring := proof.NewKeyring(network.manifest, nil)
	for claimed, expectedText := range map[proof.ReplicaID]string{
		{Index: 1}: "", {Index: 2}: "key of replica 0/2", {Index: 4}: "has no replica", {Ledger: 1, Index: 1}: "has no replica",
	} {
		presented, err := (&Replica{Keyring: keyring, ID: claimed, Key: network.replicaKeys[1]}).getCertificate()
		requireNoError(t, err)
		certificate, err := x509.ParseCertificate(presented.Certificate[0])
		requireNoError(t, err)
		actual, err := VerifyReplica(keyring, certificate)
		checkRejection(t, claimed.String(), err, expectedText)
		if err == nil && actual != claimed {
			t.Errorf("replica is %s, expected %s", actual, claimed)
		}
		_, err = VerifyClient(network.manifest, certificate, time.Now())
		checkRejection(t, claimed.String()+" as a client", err, "role")
	}
}

func TestProfileKeys(t *testing.T) {
	profile := Profile{Directory: t.TempDir()}
	created, err := profile.CreateKey("alice")
	requireNoError(t, err)
	if _, err := profile.CreateKey("alice"); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second creation: error is %v, expected fs.ErrExist", err)
	}
	if found, err := profile.FindKey(GetPublicKey(created)); err != nil || found.Name != "alice" || !found.Key.Equal(created) {
		t.Errorf("found key %q with error %v, expected the first key of alice", found.Name, err)
	}
	if info, err := os.Stat(profile.Directory + "/keys/alice.key"); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("key file is %v with error %v, expected mode 0600", info, err)
	}
	if _, err := profile.LoadKey("bob"); !errors.Is(err, ErrKeyNotFound) {
		t.Errorf("missing key: error is %v, expected ErrKeyNotFound", err)
	}
	for _, name := range []string{"", "../client", "a/b", ".hidden", strings.Repeat("a", 64)} {
		if _, err := profile.CreateKey(name); err == nil {
			t.Errorf("key name %q was accepted, expected an error", name)
		}
	}
}

func TestInstallManifestAcceptsOnlySuccessors(t *testing.T) {
	network, profile := newTestNetwork(), Profile{Directory: t.TempDir()}
	second, forged := network.manifest.Clone(), network.manifest.Clone()
	second.Version, forged.Version = 2, 3
	second.Sign(signature.NewSigner(network.authorityKey))
	forged.Sign(signature.NewSigner(GenerateKey()))
	requireNoError(t, errors.Join(profile.InstallManifest(network.manifest), profile.InstallManifest(second), profile.InstallManifest(second)))
	for _, refused := range []*proof.Manifest{network.manifest, forged} {
		if err := profile.InstallManifest(refused); !errors.Is(err, proof.ErrInvalidManifest) {
			t.Errorf("version %d: error is %v, expected ErrInvalidManifest", refused.Version, err)
		}
	}
	if loaded, err := profile.LoadManifest(); err != nil || loaded.Version != 2 {
		t.Errorf("manifest is %+v with error %v, expected version 2", loaded, err)
	}
}

func FuzzVerifyClient(f *testing.F) {
	authorityKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	manifest := &proof.Manifest{AuthorityKey: GetPublicKey(authorityKey)}
	issued := Client{Name: "buyer", Role: RoleParticipant, Expiry: time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC), authorityKey: manifest.AuthorityKey}
	seed, err := IssueCertificate(authorityKey, issued)
	requireNoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if certificate, err := x509.ParseCertificate(encoded); err == nil {
			if actual, err := VerifyClient(manifest, certificate, time.Now()); err == nil && actual != issued {
				t.Fatalf("verified client is %+v, expected only %+v", actual, issued)
			}
		}
	})
}
