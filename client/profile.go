package client

import (
	"crypto/x509"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/identity"
)

// profilePollInterval is how often a client looks for a new certificate or manifest in its profile.
const profilePollInterval = time.Second

// clientIdentity is a client's credentials and what they certify. It is immutable.
type clientIdentity struct {
	credentials identity.Credentials
	subject     identity.Client
}

// Identity returns the client's DER certificate and the Signer of its key. An auditor signs its challenges with them.
func (c *Client) Identity() (certificate []byte, signer Signer) {
	credentials := c.identity.Load().credentials
	return credentials.Certificate, NewSigner(credentials.Key)
}

// CertificateExpiry returns when the certificate in use expires.
func (c *Client) CertificateExpiry() time.Time { return c.identity.Load().subject.Expiry }

// watchProfile adopts each certificate and manifest that is installed from now on.
func (c *Client) watchProfile() {
	manifestFile := identity.NewFileWatcher(c.profile.ManifestPath())
	credentialFiles := identity.NewFileWatcher(c.profile.CertificatePath(), c.profile.ClientKeyPath())
	c.runPeriodically(profilePollInterval, func() {
		if manifestFile.CheckForChange() {
			c.reportWarning("reload the manifest", c.reloadManifest())
		}
		if credentialFiles.CheckForChange() {
			c.reportWarning("reload the client certificate", c.reloadCredentials())
		}
	})
}

func (c *Client) reloadManifest() error {
	manifest, err := c.profile.LoadManifest()
	if err != nil {
		return err
	}
	return c.adoptManifest(manifest)
}

// reloadCredentials keeps the present credentials unless the profile's are valid.
func (c *Client) reloadCredentials() error {
	credentials, err := c.profile.LoadCredentials()
	if err != nil {
		return err
	}
	certificate, err := x509.ParseCertificate(credentials.Certificate)
	if err != nil {
		return err
	}
	subject, err := identity.VerifyClient(c.Manifest(), certificate, time.Now())
	if err != nil {
		return err
	}
	c.identity.Store(&clientIdentity{credentials, subject})
	c.restartOutdatedStreams()
	return nil
}

func (c *Client) reportWarning(action string, err error) {
	if err != nil && c.handleWarning != nil {
		c.handleWarning(fmt.Errorf("%s: %w", action, err))
	}
}
