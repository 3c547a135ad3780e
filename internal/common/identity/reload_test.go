package identity

import (
	"bytes"
	"os"
	"testing"
)

func TestCertificateLoaderFollowsRenewal(t *testing.T) {
	profile := Profile{Directory: t.TempDir()}
	key, err := EnsureKeyFile(profile.ClientKeyPath())
	requireNoError(t, err)
	renewCertificate := func() []byte {
		certificate, err := IssueCertificate(key, Client{Role: RoleParticipant, PublicKey: GetPublicKey(key)})
		requireNoError(t, err)
		requireNoError(t, WriteCertificateFile(profile.CertificatePath(), certificate))
		return certificate
	}
	first := renewCertificate()
	getCertificate, err := NewCertificateLoader(profile.CertificatePath(), profile.ClientKeyPath())
	requireNoError(t, err)
	requireCertificate := func(name string, expected []byte) {
		actual, err := getCertificate(nil)
		if err != nil || !bytes.Equal(actual.Certificate[0], expected) {
			t.Fatalf("the loader did not return the %s certificate; error is %v", name, err)
		}
	}
	requireNoError(t, os.Truncate(profile.CertificatePath(), 40))
	requireCertificate("last valid", first)
	requireCertificate("renewed", renewCertificate())
}
