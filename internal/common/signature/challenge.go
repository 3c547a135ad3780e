package signature

import (
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tevora-clearing/tessera/signing"
)

// encodeChallengeInput returns R, A and the digest, whose SHA-512 is the challenge k.
func encodeChallengeInput(item *signing.Item) (message [96]byte) {
	copy(message[:], item.Signature[:32])
	copy(message[32:], item.PublicKey[:])
	copy(message[64:], item.Digest[:])
	return message
}

func reduceDigest(digest [64]byte) (result scalar.Scalar) {
	_, _ = result.SetBytesModOrderWide(digest[:]) // fails only for a wrong length
	return result
}

func encodeScalar(value scalar.Scalar) (encoded [32]byte) {
	_ = value.ToBytes(encoded[:]) // fails only for a wrong length
	return encoded
}
