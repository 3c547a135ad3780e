package main

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
)

const certificateLifetime = 7 * 24 * time.Hour

// createProfile returns a profile directory with the devnet's keys and an auditor
// certificate of its own, because the clients of one certificate share their quotas.
func createProfile(networkDirectory, name string) (string, error) {
	network, created := identity.Profile{Directory: networkDirectory}, identity.Profile{Directory: filepath.Join(networkDirectory, "profiles", name)}
	manifest, manifestError := network.LoadManifest()
	authorityKey, err := network.LoadKey(identity.AuthorityKeyName)
	err = errors.Join(manifestError, err, os.MkdirAll(created.Directory, 0o700))
	if err != nil {
		return "", err
	}
	key := identity.GenerateKey()
	certificate, err := identity.IssueCertificate(authorityKey, identity.Client{
		Network: manifest.Network, Name: name, Role: identity.RoleAuditor, PublicKey: identity.GetPublicKey(key), Expiry: time.Now().Add(certificateLifetime),
	})
	if err != nil {
		return "", err
	}
	return created.Directory, errors.Join(created.InstallManifest(manifest), identity.WriteKeyFile(created.ClientKeyPath(), key),
		identity.WriteCertificateFile(created.CertificatePath(), certificate),
		os.Symlink(filepath.Join("..", "..", "keys"), filepath.Join(created.Directory, "keys")))
}

func openNewClient(networkDirectory, name string) (*client.Client, error) {
	directory, err := createProfile(networkDirectory, name)
	if err != nil {
		return nil, err
	}
	return client.Open(directory)
}
