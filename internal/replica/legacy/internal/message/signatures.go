package message

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/receipt"
)

// OwnerSignature is the signature of an input's owner on an order ID.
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

// appendSignatures encodes each owner as the index of its first input. It
// omits signatures by keys that own no input of order.
func appendSignatures(buffer []byte, order *receipt.Order, signatures []OwnerSignature) []byte {
	for index := range signatures {
		if inputIndex := findFirstInput(order, &signatures[index].Owner); inputIndex >= 0 {
			buffer = append(codec.AppendCount(buffer, inputIndex+1), signatures[index].Signature[:]...)
		}
	}
	return append(buffer, 0)
}

func decodeSignatures(reader *codec.Reader, order *receipt.Order, signatures []OwnerSignature) []OwnerSignature {
	signatures = signatures[:0]
	for inputCount := order.InputCount(); ; {
		inputIndex := int(reader.ReadBounded("signer's input number", uint64(inputCount))) - 1
		if inputIndex < 0 {
			return signatures
		}
		owner := &getInput(order, inputIndex).Owner
		if inputCount > receipt.MaxInputs || (inputIndex > 0 && findFirstInput(order, owner) != inputIndex) || FindSignature(signatures, owner) >= 0 {
			reader.Failf("signature for input %d of %d repeats an owner, or the inputs exceed %d", inputIndex, inputCount, receipt.MaxInputs)
		}
		signatures = codec.Resize(signatures, len(signatures)+1)
		signature := &signatures[len(signatures)-1]
		signature.Owner = *owner
		reader.ReadInto(signature.Signature[:])
	}
}

func findFirstInput(order *receipt.Order, owner *receipt.PublicKey) int {
	index := 0
	for _, input := range order.Inputs {
		if input.Owner == *owner {
			return index
		}
		index++
	}
	return -1
}

func getInput(order *receipt.Order, index int) *receipt.Input {
	items := order.Items
	for ; index >= len(items[0].Inputs); items = items[1:] {
		index -= len(items[0].Inputs)
	}
	return &items[0].Inputs[index]
}
