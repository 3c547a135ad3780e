package signature

import (
	"errors"

	edwards "github.com/oasisprotocol/curve25519-voi/curve"
)

// CheckPublicKey rejects off-curve, small-order and non-canonical keys. It is
// stricter than a Verifier, which must follow ZIP-215.
func CheckPublicKey(key [32]byte) error {
	var point edwards.EdwardsPoint
	isOnCurve := decodePoint(&point, key[:])
	switch {
	case !isOnCurve:
		return errors.New("it is not a point of the Ed25519 curve, so nobody can sign for it")
	case point.IsSmallOrder():
		return errors.New("it is a point of small order, so anyone can sign for it")
	case !(*edwards.CompressedEdwardsY)(&key).IsCanonicalVartime():
		return errors.New("it is not the canonical encoding of its point")
	}
	return nil
}
