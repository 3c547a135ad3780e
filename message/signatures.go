package message

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/receipt"
)

// OwnerSignature is the signature of an input's named signer, normally its owner, on an order ID.
type OwnerSignature struct {
	Owner     receipt.PublicKey `json:"owner"`
	Signature receipt.Signature `json:"signature"`
}

// FindSignature returns the index of the first signature by owner, or -1.
func FindSignature(signatures []OwnerSignature, owner *receipt.PublicKey) int {
	for index := range signatures {
		if signatures[index].Owner == *owner {
			return index
		}
	}
	return -1
}

// appendSignatures encodes each key as the index of its first occurrence among the order's named signers. It omits other keys.
func appendSignatures(buffer []byte, order *receipt.Order, signatures []OwnerSignature) []byte {
	for index := range signatures {
		if signerIndex := findSigner(order, &signatures[index].Owner); signerIndex >= 0 {
			buffer = append(codec.AppendCount(buffer, signerIndex+1), signatures[index].Signature[:]...)
		}
	}
	return append(buffer, 0)
}

func decodeSignatures(reader *codec.Reader, order *receipt.Order, signatures []OwnerSignature) []OwnerSignature {
	signatures = signatures[:0]
	signers := make([]*receipt.PublicKey, 0, 16)
	for key := range order.Signers {
		signers = append(signers, key)
	}
	for {
		signerIndex := int(reader.ReadBounded("signer's number", uint64(len(signers)))) - 1
		if signerIndex < 0 {
			return signatures
		}
		key := signers[signerIndex]
		// The limit bounds the quadratic work of these functions.
		if len(signers) > receipt.MaxOrderSigners || (signerIndex > 0 && findSigner(order, key) != signerIndex) || FindSignature(signatures, key) >= 0 {
			reader.Failf("signature of signer %d of %d repeats a key, or the signers exceed %d", signerIndex, len(signers), receipt.MaxOrderSigners)
		}
		signatures = codec.Resize(signatures, len(signatures)+1)
		signature := &signatures[len(signatures)-1]
		signature.Owner = *key
		reader.ReadInto(signature.Signature[:])
	}
}

func findSigner(order *receipt.Order, signer *receipt.PublicKey) int {
	index := 0
	for key := range order.Signers {
		if *key == *signer {
			return index
		}
		index++
	}
	return -1
}
