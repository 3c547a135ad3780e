package bucket

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/objectstore"
	"github.com/tevora-clearing/tessera/signing"
)

// maxSignedBytes bounds the read of a root or a table.
const maxSignedBytes = 64 << 20

// errDamaged reports that the bucket has answered with something else than the replica has written.
var errDamaged = errors.New("the object is damaged")

// isDamage is false for an error that says nothing about the object.
func isDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, objectstore.ErrNotFound)
}

func ignoreDamage(err error) error {
	if isDamage(err) {
		return nil
	}
	return err
}

// hashSignedBody binds body to its replica and name, so that no other valid object can replace it.
func (a *Archive) hashSignedBody(name string, body []byte) [32]byte {
	bodyHash := sha256.Sum256(body)
	return sha256.Sum256(append(codec.AppendString(codec.AppendString([]byte("tessera/object\x00"), a.config.Owner), name), bodyHash[:]...))
}

// writeSigned stores the public key, the signature and body.
func (a *Archive) writeSigned(name string, body []byte) error {
	key, signature := a.config.Signer.PublicKey(), a.config.Signer.Sign(a.hashSignedBody(name, body))
	return a.writeVerified(name, slices.Concat(key[:], signature[:], body))
}

// readSigned returns the body of writeSigned.
func (a *Archive) readSigned(name string) ([]byte, error) {
	content, err := a.config.Objects.ReadRange(a.ctx, name, 0, maxSignedBytes)
	if err != nil {
		return nil, err
	}
	var item signing.Item
	reader, isValid := codec.NewReader(content), []bool{false}
	reader.ReadInto(item.PublicKey[:])
	reader.ReadInto(item.Signature[:])
	if reader.Err() == nil && a.config.IsOwnKey(item.PublicKey) {
		content = content[reader.Offset():]
		item.Digest = a.hashSignedBody(name, content)
		a.config.Verifier.VerifyBatch([]signing.Item{item}, isValid)
	}
	if !isValid[0] {
		return nil, fmt.Errorf("%w: %s has no valid signature of this replica", errDamaged, name)
	}
	return content, nil
}

// writeVerified writes an object and reads it back.
func (a *Archive) writeVerified(name string, content []byte) error {
	if err := a.config.Objects.WriteObject(a.ctx, name, bytes.NewReader(content), int64(len(content))); err != nil {
		return err
	}
	stored, err := a.config.Objects.ReadRange(a.ctx, name, 0, int64(len(content))+1)
	if ignoreDamage(err) == nil && !bytes.Equal(stored, content) {
		return fmt.Errorf("%s was read back with other contents than were written", name)
	}
	return err
}

// checkObjectSize reads the last byte.
func (a *Archive) checkObjectSize(name string, expectedBytes int64) error {
	tail, err := a.config.Objects.ReadRange(a.ctx, name, expectedBytes-1, 2)
	if err == nil && len(tail) != 1 {
		return fmt.Errorf("%w: the size of %s is not %d bytes", errDamaged, name, expectedBytes)
	}
	return err
}
