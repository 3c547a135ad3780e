package receipt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/label"
)

// Limits of one order.
const (
	// MaxInputs limits the inputs of all items together, and so the item count.
	MaxInputs = 1024
	// MaxOutputs limits the outputs of all items together.
	MaxOutputs = 1024
	// MaxReferenceSize limits OrderHeader.Reference, in bytes.
	MaxReferenceSize = 256
)

// ErrMalformedOrder matches every error of Order.Validate.
var ErrMalformedOrder = errors.New("malformed order")

// Mode says whether the destination waits for the issuers' confirmations.
type Mode uint8

// The modes. The zero value is the safer one.
const (
	// ModeConfirmed settles once the issuers have confirmed every input.
	ModeConfirmed Mode = iota
	// ModeFast waits for the issuers only if the destination's policy requires it,
	// as the default does. Order.AllowsFastMode has its limits.
	ModeFast
)

// String returns "fast" or "confirmed".
func (m Mode) String() string {
	if m == ModeFast {
		return "fast"
	}
	return "confirmed"
}

// OrderHeader holds the terms that apply to all items of an order. The network
// ID is covered by the order ID but is not stored or encoded.
type OrderHeader struct {
	// Reference is free text chosen by the client.
	Reference   string
	Destination label.LedgerID
	Deadline    Timestamp
	Mode        Mode
	// Trusted, unless empty, must contain the destination and every ledger in the inputs' labels.
	Trusted label.Set
	// AllowTainted accepts tainted and disputed inputs.
	AllowTainted bool
	// Issuers are those of all the inputs. Order.SetIssuers sets this and the remaining fields.
	Issuers label.Set
	// inputCounts has a varint for each of Issuers. It is a string so that headers stay comparable.
	inputCounts string
	routingKey  byte
}

// Trusts reports whether the header's Trusted set allows all of ledgers.
func (h *OrderHeader) Trusts(ledgers label.Set) bool {
	return h.Trusted.IsEmpty() || ledgers.IsSubsetOf(h.Trusted)
}

// AppendTo appends the canonical encoding of h.
func (h *OrderHeader) AppendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.Deadline))
	mode := byte(h.Mode)
	if h.NamesIssuers() {
		mode |= issuersFlag
	}
	buffer = codec.AppendBool(append(buffer, byte(h.Destination), mode), h.AllowTainted)
	buffer = codec.AppendString(h.Trusted.AppendTo(buffer), h.Reference)
	if h.NamesIssuers() {
		buffer = h.appendIssuers(buffer)
	}
	return buffer
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into h, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (h *OrderHeader) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	h.decode(&reader)
	return reader.Offset(), reader.Err()
}

func (h *OrderHeader) decode(reader *codec.Reader) {
	h.Deadline = Timestamp(reader.ReadUint64())
	h.Destination = label.LedgerID(reader.ReadUint8())
	modeAndFlag := reader.ReadUint8()
	h.Mode = Mode(modeAndFlag &^ issuersFlag)
	h.AllowTainted = reader.ReadBool()
	reader.Advance(h.Trusted.DecodeAt(reader.Position()))
	h.Reference = string(reader.ReadFixed(reader.ReadCount("reference byte", MaxReferenceSize)))
	h.Issuers, h.inputCounts, h.routingKey = label.Set{}, "", 0
	if modeAndFlag&issuersFlag != 0 {
		h.decodeIssuers(reader)
	}
}

func (h *OrderHeader) computeOrderID(network NetworkID, itemCount int, root merkle.Hash) OrderID {
	buffer := h.AppendTo(preimage.AppendOrderPrefix(make([]byte, 0, preimage.BufferSize), network[:], h.NamesIssuers()))
	return h.NewOrderID(hashing.Sum256(preimage.AppendOrderSuffix(buffer, itemCount, &root)))
}

// Order is an atomic set of items with one destination.
type Order struct {
	Header OrderHeader
	Items  []Item
}

// ComputeID returns the ID that the inputs' owners sign.
func (o *Order) ComputeID(network NetworkID) OrderID {
	leaves := o.appendLeafHashes(make([]merkle.Hash, 0, 1))
	return o.Header.computeOrderID(network, len(o.Items), merkle.ComputeRoot(leaves))
}

func (o *Order) appendLeafHashes(leaves []merkle.Hash) []merkle.Hash {
	if len(o.Items) == 1 || slices.ContainsFunc(o.Items, func(item Item) bool { return len(item.mergedShares) > 0 }) {
		for index := range o.Items {
			leaves = append(leaves, o.Items[index].computeLeafHash())
		}
		return leaves
	}
	const itemsPerBatch = 16
	var inputs [itemsPerBatch][]byte
	storage := make([]byte, 0, itemsPerBatch*preimage.BufferSize)
	leaves = slices.Grow(leaves, len(o.Items))
	for first := 0; first < len(o.Items); first += itemsPerBatch {
		buffer, count := storage, min(itemsPerBatch, len(o.Items)-first)
		for index := range count {
			start := len(buffer)
			buffer = o.Items[first+index].AppendTo(append(buffer, preimage.ItemTag[1:]...))
			inputs[index] = buffer[start:]
		}
		leaves = leaves[:len(leaves)+count]
		hashing.Sum256Batch(leaves[len(leaves)-count:], preimage.ItemTag[0], inputs[:count])
	}
	return leaves
}

// InputCount returns the number of inputs of all items.
func (o *Order) InputCount() int {
	count := 0
	for index := range o.Items {
		count += len(o.Items[index].Inputs)
	}
	return count
}

// Inputs iterates over the inputs in order: for position, input := range order.Inputs.
func (o *Order) Inputs(yield func(Position, *Input) bool) {
	for itemIndex := range o.Items {
		inputs := o.Items[itemIndex].Inputs
		for index := range inputs {
			if !yield(Position{Item: itemIndex, Index: index}, &inputs[index]) {
				return
			}
		}
	}
}

// Sources returns the source ledgers of the inputs.
func (o *Order) Sources() label.Set {
	var sources label.Set
	for _, input := range o.Inputs {
		sources.Add(input.Source)
	}
	return sources
}

// Signers iterates over the named signers of each input in order, with repetitions: for key := range order.Signers.
func (o *Order) Signers(yield func(*PublicKey) bool) {
	for _, input := range o.Inputs {
		for key := range input.Signers {
			if !yield(key) {
				return
			}
		}
	}
}

// CountSigners returns the number of keys that Signers yields.
func (o *Order) CountSigners() (count int) {
	for index := range o.Items {
		count += o.Items[index].countSigners()
	}
	return count
}

// HasSigner reports whether signer is a named signer of an input.
func (o *Order) HasSigner(signer PublicKey) bool {
	for key := range o.Signers {
		if *key == signer {
			return true
		}
	}
	return false
}

// AppendSigners appends the distinct named signers of the inputs, in order of first occurrence.
func (o *Order) AppendSigners(signers []PublicKey) []PublicKey {
	if len(o.Items) == 1 && len(o.Items[0].Inputs) == 1 && o.Items[0].Inputs[0].Authorization == nil {
		return append(signers, o.Items[0].Inputs[0].Owner)
	}
	seen := map[PublicKey]bool{}
	for key := range o.Signers {
		if !seen[*key] {
			seen[*key] = true
			signers = append(signers, *key)
		}
	}
	return signers
}

// AppendOwners appends the distinct owners of the inputs, in order of first occurrence.
func (o *Order) AppendOwners(owners []PublicKey) []PublicKey {
	if len(o.Items) == 1 && len(o.Items[0].Inputs) == 1 {
		return append(owners, o.Items[0].Inputs[0].Owner)
	}
	seen := map[PublicKey]bool{}
	for _, input := range o.Inputs {
		if !seen[input.Owner] {
			seen[input.Owner] = true
			owners = append(owners, input.Owner)
		}
	}
	return owners
}

// HasItemType reports whether an item has type itemType.
func (o *Order) HasItemType(itemType ItemType) bool {
	for index := range o.Items {
		if o.Items[index].Type == itemType {
			return true
		}
	}
	return false
}

// IsSingleTransfer reports whether o has exactly one item, a Transfer of one input.
func (o *Order) IsSingleTransfer() bool {
	return len(o.Items) == 1 && o.Items[0].Type == Transfer && len(o.Items[0].Inputs) == 1
}

// IsLocalSplit reports whether o is one Split that keeps the ledger and the owner.
func (o *Order) IsLocalSplit() bool {
	return len(o.Items) == 1 && len(o.Items[0].Inputs) == 1 && o.Items[0].keepsOwner() && o.Items[0].Inputs[0].Source == o.Header.Destination
}

// AllowsFastMode reports whether o has one owner, one source, one issuer and no Merge, so that it can only be
// undone as a whole. A local split may have several issuers if it divides no issuer's share, because a retirement
// then leaves the owner the same receipts whichever issuers have registered it. The header must be complete.
func (o *Order) AllowsFastMode() bool {
	hasOneOwner := o.IsSingleTransfer() || !o.HasItemType(Merge) && len(o.AppendOwners(make([]PublicKey, 0, 1))) == 1
	if !o.Header.NamesIssuers() {
		return hasOneOwner // Stricter limits would make the honest statements of earlier releases evidence.
	}
	return hasOneOwner && o.Header.Issuers.Len() == 1 && o.Sources().Len() == 1 || o.IsLocalSplit() && o.Items[0].keepsSharesWhole()
}

// Validate checks everything that needs no state, in a network of ledgerCount ledgers.
func (o *Order) Validate(ledgerCount int) error { return o.validate(ledgerCount, true) }

func (o *Order) validate(ledgerCount int, isComplete bool) error {
	outputCount, signerCount := 0, o.CountSigners()
	for index := range o.Items {
		if err := o.Items[index].validate(ledgerCount); err != nil {
			return fmt.Errorf("%w: item %d: %w", ErrMalformedOrder, index, err)
		}
		if len(o.Items[index].inputProof) > 0 && (len(o.Items) > 1 || !isComplete) {
			return fmt.Errorf("%w: item %d is abbreviated, but is not the only one", ErrMalformedOrder, index)
		}
		outputCount += o.Items[index].OutputCount()
	}
	if err := o.validateIssuers(ledgerCount, isComplete); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedOrder, err)
	}
	header, inputCount := &o.Header, o.InputCount()
	switch {
	case inputCount == 0 || inputCount > MaxInputs:
		return fmt.Errorf("%w: input count is %d, expected 1 to %d", ErrMalformedOrder, inputCount, MaxInputs)
	case outputCount > MaxOutputs:
		return fmt.Errorf("%w: output count is %d, limit is %d", ErrMalformedOrder, outputCount, MaxOutputs)
	case signerCount > MaxOrderSigners:
		return fmt.Errorf("%w: the inputs name %d signers, limit is %d", ErrMalformedOrder, signerCount, MaxOrderSigners)
	case int(header.Destination) >= ledgerCount:
		return fmt.Errorf("%w: destination is %d, expected less than %d", ErrMalformedOrder, header.Destination, ledgerCount)
	case header.Deadline < 0:
		return fmt.Errorf("%w: deadline is %d, expected a non-negative time", ErrMalformedOrder, header.Deadline)
	case len(header.Reference) > MaxReferenceSize:
		return fmt.Errorf("%w: reference has %d bytes, limit is %d", ErrMalformedOrder, len(header.Reference), MaxReferenceSize)
	case header.Mode > ModeFast:
		return fmt.Errorf("%w: mode is %d, expected 0 or 1", ErrMalformedOrder, header.Mode)
	case header.Mode == ModeFast && !o.AllowsFastMode():
		return fmt.Errorf("%w: mode is fast, but a merge, or several signing owners, sources or issuers, need mode confirmed", ErrMalformedOrder)
	case inputCount == 1:
		return nil
	}
	return o.checkDistinctInputs(inputCount)
}

// checkDistinctInputs compares whole IDs only if two share their first 8 bytes, because integers sort several times faster.
func (o *Order) checkDistinctInputs(inputCount int) error {
	prefixes := slices.Grow(make([]uint64, 0, 64), inputCount)
	for position, input := range o.Inputs {
		if !o.Items[position.Item].isInputOmitted(position.Index) {
			prefixes = append(prefixes, binary.LittleEndian.Uint64(input.ID[:]))
		}
	}
	slices.Sort(prefixes)
	if len(slices.Compact(prefixes)) == len(prefixes) {
		return nil
	}
	isListed := make(map[ID]bool, inputCount)
	for position, input := range o.Inputs {
		if isListed[input.ID] && !o.Items[position.Item].isInputOmitted(position.Index) {
			return fmt.Errorf("%w: receipt %v is an input twice", ErrMalformedOrder, input.ID)
		}
		isListed[input.ID] = true
	}
	return nil
}

// AppendTo appends the canonical encoding of o.
func (o *Order) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(o.Header.AppendTo(buffer), len(o.Items))
	for index := range o.Items {
		buffer = o.Items[index].AppendTo(buffer)
	}
	return buffer
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into o, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (o *Order) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	o.decode(&reader)
	return reader.Offset(), reader.Err()
}

func (o *Order) decode(reader *codec.Reader) {
	o.Header.decode(reader)
	o.Items = codec.Resize(o.Items, reader.ReadCount("item", MaxInputs))
	for index := range o.Items {
		o.Items[index].decode(reader)
	}
}

// ParseOrder decodes a complete canonical encoding. It does not call Validate.
func ParseOrder(encoded []byte) (Order, error) {
	var order Order
	reader := codec.NewReader(encoded)
	order.decode(&reader)
	return order, reader.Finish()
}
