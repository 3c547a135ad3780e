package client

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/identity"
)

func TestRefreshManifestNeedsTheAuthoritysSignature(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	for index, signer := range []Signer{NewSigner(identity.GenerateKey()), network.authority} {
		next := network.client.Manifest().Clone()
		next.Version++
		next.Sign(signer)
		next.AuthorityKey = network.authority.PublicKey()
		network.setScript(fakeScript{manifest: next.Encode()})
		version := network.client.RefreshManifest(newContext(t, hangTimeout)).Version
		if expected := uint64(1 + index); version != expected {
			t.Fatalf("version is %d, expected %d", version, expected)
		}
	}
}
