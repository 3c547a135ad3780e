// Package identity has what a process needs to authenticate: key files, client
// certificates with roles, TLS configurations and the profile directory.
package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrInvalidFile matches a key or certificate file that cannot be decoded.
var ErrInvalidFile = errors.New("invalid file")

const privateKeyBlockType = "PRIVATE KEY"

// GenerateKey returns a new random private key.
func GenerateKey() ed25519.PrivateKey {
	var seed [ed25519.SeedSize]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return ed25519.NewKeyFromSeed(seed[:])
}

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) receipt.PublicKey {
	return receipt.PublicKey(key[ed25519.SeedSize:])
}

// WriteKeyFile durably saves key as PKCS #8 PEM, readable by its owner only.
// It never replaces a file: the error then matches fs.ErrExist.
func WriteKeyFile(path string, key ed25519.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode key for %s: %w", path, err)
	}
	return durable.CreateFile(path, pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: encoded}), 0o600)
}

// ReadKeyFile loads an Ed25519 private key in PKCS #8 PEM.
func ReadKeyFile(path string) (ed25519.PrivateKey, error) {
	encoded, err := readPEMFile(path, privateKeyBlockType)
	if err != nil {
		return nil, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrInvalidFile, path, err)
	}
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("%w: %s holds a %T, expected an Ed25519 key", ErrInvalidFile, path, parsed)
	}
	return key, nil
}

func readPEMFile(path, blockType string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil || block.Type != blockType {
		return nil, fmt.Errorf("%w: %s does not start with a PEM block of type %q", ErrInvalidFile, path, blockType)
	}
	return block.Bytes, nil
}

// EnsureKeyFile returns the key in path, which it generates if path is missing.
func EnsureKeyFile(path string) (ed25519.PrivateKey, error) {
	key, err := ReadKeyFile(path)
	if errors.Is(err, os.ErrNotExist) {
		key = GenerateKey()
		err = WriteKeyFile(path, key)
	}
	return key, err
}
