package cli

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

func TestOnlyManifestOfTheAuthorityBlocksPublication(t *testing.T) {
	newSigner := func(seed byte) signing.Signer {
		return signature.NewSigner(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize)))
	}
	revoked, current, other := newSigner(1), newSigner(2), newSigner(3)
	replaceKey := func(manifest *proof.Manifest, from, to signing.Signer) *proof.Manifest {
		manifest = manifest.Clone()
		manifest.Version++
		if err := manifest.ApplyKeyChange(proof.NewKeyChange(manifest.Network, proof.AuthorityHolder, from, to.PublicKey())); err != nil {
			t.Fatal(err)
		}
		manifest.Sign(to)
		return manifest
	}
	genesis := prooftest.NewManifest(1)
	genesis.Sign(revoked)
	manifest := replaceKey(genesis, revoked, current)
	sibling := manifest.Clone()
	manifest.RevokedAuthorityKeys = []proof.RevokedAuthorityKey{{Key: revoked.PublicKey()}}
	manifest.Sign(current)
	unsigned := manifest.Clone()
	unsigned.Version++
	for name, test := range map[string]struct {
		published  *proof.Manifest
		isConflict bool
	}{
		"same":                     {manifest, false},
		"unsigned":                 {unsigned, false},
		"revoked key":              {genesis, false},
		"successor of revoked key": {replaceKey(genesis, revoked, other), false},
		"current key":              {sibling, true},
		"successor of current key": {replaceKey(manifest, current, other), true},
	} {
		err := checkSuccession(identity.Profile{Directory: t.TempDir()}, manifest, test.published)
		if errors.Is(err, errManifestConflict) != test.isConflict {
			t.Errorf("%s: the error is %v, expected a conflict: %t", name, err, test.isConflict)
		}
	}
}
