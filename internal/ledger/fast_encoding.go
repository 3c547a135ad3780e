package ledger

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// This file slices and joins the encodings of a single transfer, for fast_path.go.
// Its inputs have already been decoded without error.
//
//	terms   = order header, transferItemPrefix, new owner
//	request = kind, terms, input, signatures
//	Export  = kind, terms, 1, state, 0, signatures, label count, labels
//	Settle  = kind, terms, 1, state, 0
//	state   = ID, version, kind, backing, owner, controller, origin

const (
	// transferItemPrefix is the item count, the item's type and its input count.
	transferItemPrefix = "\x01" + string(rune(receipt.Transfer)) + "\x01"
	ownerSize          = len(receipt.PublicKey{})
	stateSuffixSize    = ownerSize + 1 + len(receipt.Origin{})
	// viewFlagConfirmed is a bit of the first byte of an encoded message.ReceiptView.
	viewFlagConfirmed = 0x10
)

// readTransferTerms decodes header and returns the encoded terms, or nil unless the order is a single transfer.
func readTransferTerms(reader *codec.Reader, header *receipt.OrderHeader) []byte {
	reader.ReadUint8()
	header.Decode(reader)
	if string(reader.ReadFixed(len(transferItemPrefix))) != transferItemPrefix {
		return nil
	}
	reader.ReadFixed(ownerSize)
	return reader.SliceFrom(1)
}

// readEncodedState returns the next state's encoding, or nil unless it has one issuer.
// It sets only the ID, Version, Backing and Controller of partial.
func readEncodedState(reader *codec.Reader, partial *receipt.State) []byte {
	start := reader.Offset()
	partial.ID = receipt.ID(reader.ReadFixed(idSize))
	partial.Version = reader.ReadUvarint()
	reader.ReadFixed(int(reader.ReadUint8())) // MaxKindSize fits a one-byte varint
	if partial.Backing.Decode(reader); len(partial.Backing) != 1 {
		return nil
	}
	partial.Controller = label.LedgerID(reader.ReadFixed(stateSuffixSize)[ownerSize])
	return reader.SliceFrom(start)
}

// skipToExportLabel moves reader from the end of an Export's state to its label. One byte each
// precedes the signature (omitted item count, signer) and follows it (end of the list, label count).
func skipToExportLabel(reader *codec.Reader) {
	reader.ReadFixed(2 + len(receipt.Signature{}) + 2)
}

// isStateOfInput is Input.Matches for encodings that have the same receipt ID.
func isStateOfInput(state, input []byte) bool {
	suffix := state[len(state)-stateSuffixSize:]
	return input[0] == suffix[ownerSize] && *(*receipt.PublicKey)(input[1+idSize+digestSize:]) == *(*receipt.PublicKey)(suffix) &&
		*(*receipt.Digest)(input[1+idSize:]) == receipt.HashEncodedState(state)
}

func appendStatement(buffer []byte, kind message.Kind, terms, state []byte) []byte {
	return append(append(append(append(append(buffer, byte(kind)), terms...), 1), state...), 0)
}

// appendTransferredState is receipt.ApplyItem for an encoded state.
func appendTransferredState(buffer, state, terms []byte, destination label.LedgerID, orderID *receipt.OrderID) []byte {
	version, versionSize := binary.Uvarint(state[idSize:])
	origin := orderID.Origin()
	buffer = binary.AppendUvarint(append(buffer, state[:idSize]...), version+1)
	buffer = append(buffer, state[idSize+versionSize:len(state)-stateSuffixSize]...)
	return append(append(append(buffer, terms[len(terms)-ownerSize:]...), byte(destination)), origin[:]...)
}

// appendSettledLists appends the Receipts and Inputs of the EventSettled of a transfer of
// the state input. The output is not tainted, and stateAndLabel is its encoding.
func appendSettledLists(buffer, input []byte, sourceHeight uint64, stateAndLabel []byte, isConfirmed bool) []byte {
	flags := byte(message.StatusActive)
	if isConfirmed {
		flags |= viewFlagConfirmed
	}
	_, versionSize := binary.Uvarint(input[idSize:])
	suffix := input[len(input)-stateSuffixSize:]
	buffer = append(append(append(buffer, 1, flags), stateAndLabel...), 1)
	buffer = append(append(buffer, input[:idSize+versionSize]...), suffix[:len(message.SettledInput{}.OwnerPrefix)]...)
	return append(binary.AppendUvarint(append(buffer, suffix[ownerSize]), sourceHeight), 0, 1)
}
