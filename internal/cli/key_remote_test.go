package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestRemoteKeyDoesNotRunAScriptOfTheWorkingDirectory(t *testing.T) {
	profile, publicKey := identity.Profile{Directory: t.TempDir()}, identity.GetPublicKey(identity.GenerateKey())
	workingDirectory := t.TempDir()
	t.Chdir(workingDirectory)
	for directory, name := range map[string]string{profile.Directory: "profile", workingDirectory: "stranger"} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, "sign.sh"), []byte("echo script of the "+name+" >&2; exit 1"), 0o600))
	}
	key := identity.RemoteKey{Contact: identity.Contact{Name: "bob", PublicKey: publicKey}, Command: []string{"sh", "sign.sh"}, Timeout: time.Minute}
	requireNoError(t, profile.AddRemoteKey(key))
	signer, err := client.LoadSigner(profile.Directory, publicKey)
	requireNoError(t, err)
	_, err = client.SignDigest(t.Context(), signer, [32]byte{})
	if err == nil || !strings.Contains(err.Error(), "script of the profile") {
		t.Errorf("error is %v, expected that of the profile's script", err)
	}
	var output strings.Builder
	Run(t.Context(), []string{"--dir", profile.Directory, "key", "add-remote", "carol", publicKey.String(), "--", "sh", "sign.sh"}, nil, &output, &output)
	if !strings.Contains(output.String(), "script of the profile") {
		t.Errorf("output of add-remote is %q, expected the error of the profile's script", &output)
	}
}

func TestRemoteKeyThatOthersCanWriteIsRejected(t *testing.T) {
	profile, publicKey := identity.Profile{Directory: t.TempDir()}, identity.GetPublicKey(identity.GenerateKey())
	requireNoError(t, profile.AddRemoteKey(identity.RemoteKey{Contact: identity.Contact{Name: "bob", PublicKey: publicKey}, Command: []string{"true"}, Timeout: time.Minute}))
	path, err := profile.GetRemoteKeyPath("bob")
	requireNoError(t, err)
	for mode, expected := range map[os.FileMode]error{0o644: nil, 0o660: identity.ErrInvalidFile, 0o606: identity.ErrInvalidFile} {
		requireNoError(t, os.Chmod(path, mode))
		if _, err := client.LoadSigner(profile.Directory, publicKey); !errors.Is(err, expected) {
			t.Errorf("mode %v: error is %v, expected %v", mode, err, expected)
		}
	}
}

func TestAccountIsNotTheKeyOfAReplicaOrACertificate(t *testing.T) {
	account, err := receipt.NewAccount(1, identity.GetPublicKey(identity.GenerateKey()))
	requireNoError(t, err)
	if _, err := parseValidKey(account.ComputeKey().String()); !errors.Is(err, receipt.ErrInvalidKey) {
		t.Errorf("error is %v, expected %v", err, receipt.ErrInvalidKey)
	}
}
