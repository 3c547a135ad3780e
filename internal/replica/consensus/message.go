package consensus

import (
	"encoding/binary"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/proof"
)

// Message is one of *Proposal, *Ancestor, *Prepare, *Lock, *Vote, *Commit, *Report,
// *Status, *NonceRequest, *FetchRequest, *FetchResponse and *Suspicion.
type Message interface {
	AppendTo(buffer []byte) []byte
	Decode(reader *codec.Reader)
	kind() byte
}

const (
	kindProposal byte = iota + 1
	kindPrepare
	kindLock
	kindVote
	kindCommit
	kindReport
	kindStatus
	kindNonceRequest
	kindFetchRequest
	kindFetchResponse
	kindSuspicion
	kindPartialPrepare
	kindAncestor
)

func (*Proposal) kind() byte      { return kindProposal }
func (*Ancestor) kind() byte      { return kindAncestor }
func (*Lock) kind() byte          { return kindLock }
func (*Vote) kind() byte          { return kindVote }
func (*Commit) kind() byte        { return kindCommit }
func (*Report) kind() byte        { return kindReport }
func (*Status) kind() byte        { return kindStatus }
func (*NonceRequest) kind() byte  { return kindNonceRequest }
func (*FetchRequest) kind() byte  { return kindFetchRequest }
func (*FetchResponse) kind() byte { return kindFetchResponse }
func (*Suspicion) kind() byte     { return kindSuspicion }

func (p *Prepare) kind() byte {
	if p.IsPartial {
		return kindPartialPrepare
	}
	return kindPrepare
}

// EncodeFrame returns prefix followed by what ParseMessage reads.
func EncodeFrame(prefix byte, message Message) []byte {
	return message.AppendTo(append(make([]byte, 0, 512), prefix, message.kind()))
}

// ParseMessage decodes exactly one Message, which aliases encoded.
func ParseMessage(encoded []byte) (Message, error) {
	reader := codec.NewReader(encoded)
	var message Message
	switch kind := reader.ReadUint8(); kind {
	case kindProposal:
		message = new(Proposal)
	case kindPrepare, kindPartialPrepare:
		message = &Prepare{IsPartial: kind == kindPartialPrepare}
	case kindAncestor:
		message = &Ancestor{new(Block)}
	case kindLock:
		message = new(Lock)
	case kindVote:
		message = new(Vote)
	case kindCommit:
		message = new(Commit)
	case kindReport:
		message = new(Report)
	case kindStatus:
		message = new(Status)
	case kindNonceRequest:
		message = new(NonceRequest)
	case kindFetchRequest:
		message = new(FetchRequest)
	case kindFetchResponse:
		message = new(FetchResponse)
	case kindSuspicion:
		message = new(Suspicion)
	default:
		reader.Failf("consensus message kind is %d, expected %d to %d", kind, kindProposal, kindAncestor)
		return nil, reader.Err()
	}
	message.Decode(&reader)
	return message, reader.Finish()
}

// Proposal is the leader's block. The leader's prepare arrives in the lock.
type Proposal struct {
	View uint64
	// Parent is the leader's committed header, or nil. It justifies the proposal if it is of View.
	Parent *proof.CertifiedHeader
	// Reports justify the proposal otherwise.
	Reports []SignedReport
	Block   *Block
}

// AppendTo appends the canonical encoding of p, which ends with the block's.
func (p *Proposal) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(appendOptional(binary.AppendUvarint(buffer, p.View), p.Parent), len(p.Reports))
	for index := range p.Reports {
		buffer = p.Reports[index].AppendTo(buffer)
	}
	return p.Block.AppendTo(buffer)
}

// Decode reads p from reader.
func (p *Proposal) Decode(reader *codec.Reader) {
	p.View, p.Parent = reader.ReadUvarint(), decodeOptionalHeader(reader)
	p.Reports = make([]SignedReport, reader.ReadCount("report", proof.QuorumSize))
	for index := range p.Reports {
		p.Reports[index].Decode(reader)
	}
	p.Block = new(Block)
	p.Block.Decode(reader)
}

// Ancestor is a block of a locked chain, whose last block follows in a Proposal.
type Ancestor struct{ *Block }

// RoundSignature is one replica's signature in one round.
type RoundSignature struct {
	View, Height uint64
	Signature    [64]byte
}

// AppendTo appends the canonical encoding of s.
func (s *RoundSignature) AppendTo(buffer []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(buffer, s.View), s.Height), s.Signature[:]...)
}

// Decode reads s from reader.
func (s *RoundSignature) Decode(reader *codec.Reader) {
	s.View, s.Height = reader.ReadUvarint(), reader.ReadUvarint()
	reader.ReadInto(s.Signature[:])
}

// Prepare is a follower's signature on Domain.PrepareDigest or, if IsPartial, on Domain.PartialPrepareDigest.
type Prepare struct {
	RoundSignature
	IsPartial bool
}

// Vote is a follower's signature on proof.VoteDigest.
type Vote struct{ RoundSignature }

// Commit announces a certificate.
type Commit struct{ proof.CertifiedHeader }

// Decode reads c from reader.
func (c *Commit) Decode(reader *codec.Reader) { reader.Advance(c.DecodeAt(reader.Position())) }

// SignedReport is a signature on Domain.ReportDigest. The enclosing message
// gives the view and the committed height.
type SignedReport struct {
	Signer    uint8
	Lock      *Lock
	Signature [64]byte
}

// AppendTo appends the canonical encoding of r.
func (r *SignedReport) AppendTo(buffer []byte) []byte {
	return append(appendOptional(append(buffer, r.Signer), r.Lock), r.Signature[:]...)
}

// Decode reads r from reader.
func (r *SignedReport) Decode(reader *codec.Reader) {
	r.Signer, r.Lock = readReplicaIndex(reader), decodeOptionalLock(reader)
	reader.ReadInto(r.Signature[:])
}

// Report tells the leader of View what its sender has committed and locked.
type Report struct {
	View uint64
	// Committed is nil at genesis.
	Committed *proof.CertifiedHeader
	Signed    SignedReport
}

// AppendTo appends the canonical encoding of r.
func (r *Report) AppendTo(buffer []byte) []byte {
	return r.Signed.AppendTo(appendOptional(binary.AppendUvarint(buffer, r.View), r.Committed))
}

// Decode reads r from reader.
func (r *Report) Decode(reader *codec.Reader) {
	r.View, r.Committed = reader.ReadUvarint(), decodeOptionalHeader(reader)
	r.Signed.Decode(reader)
}

// Status is a replica's periodic message, which also carries its timeout.
type Status struct {
	// RequestedView is one above the highest view that the sender has timed
	// out in or left.
	RequestedView   uint64
	CommittedHeight uint64
	// Challenge is not zero while the sender is starting. The reply repeats it
	// as Response, which proves that the reply is newer than the start.
	Challenge, Response uint64
	// ExecutionTime is how long the sender's execute stage has worked since its start.
	ExecutionTime time.Duration
	// Recovering is set while the sender cannot sign.
	Recovering bool
	// Highest is the highest certificate that the sender has seen, if any.
	Highest *proof.CertifiedHeader
	// Unjoined is that of the sender's synced State. It is encoded with its
	// complement, since the receiver turns a cleared bit into a permanent record.
	Unjoined proof.SignerSet
}

// AppendTo appends the canonical encoding of s.
func (s *Status) AppendTo(buffer []byte) []byte {
	for _, field := range [...]uint64{s.RequestedView, s.CommittedHeight, s.Challenge, s.Response, uint64(s.ExecutionTime)} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	buffer = appendOptional(codec.AppendBool(buffer, s.Recovering), s.Highest)
	if s.Unjoined == 0 {
		return buffer
	}
	return append(buffer, byte(s.Unjoined), ^byte(s.Unjoined))
}

// Decode reads s from reader.
func (s *Status) Decode(reader *codec.Reader) {
	s.RequestedView, s.CommittedHeight = reader.ReadUvarint(), reader.ReadUvarint()
	s.Challenge, s.Response, s.ExecutionTime = reader.ReadUvarint(), reader.ReadUvarint(), time.Duration(reader.ReadUvarint())
	s.Recovering, s.Highest = reader.ReadBool(), decodeOptionalHeader(reader)
	s.Unjoined = readTrailingSet(reader, 0)
	if s.Unjoined != 0 {
		if complement := reader.ReadUint8(); complement != ^byte(s.Unjoined) {
			reader.Failf("complement of the unjoined replicas is %#b, expected %#b", complement, ^byte(s.Unjoined))
		}
	}
}

// Suspicion says that the leader of View is silent or slow. Unlike a timeout, it expires.
type Suspicion struct {
	View uint64
	// Delay is how much longer a round has taken than the sender's own work explains, or 0.
	Delay time.Duration
}

// AppendTo appends the canonical encoding of s.
func (s *Suspicion) AppendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, s.View), uint64(s.Delay))
}

// Decode reads s from reader.
func (s *Suspicion) Decode(reader *codec.Reader) {
	s.View, s.Delay = reader.ReadUvarint(), time.Duration(reader.ReadUvarint())
}

// NonceRequest asks for a block that contains the nonce of replica Origin.
type NonceRequest struct {
	Origin uint8
	Nonce  Nonce
}

// AppendTo appends the canonical encoding of n.
func (n *NonceRequest) AppendTo(buffer []byte) []byte {
	return append(append(buffer, n.Origin), n.Nonce[:]...)
}

// Decode reads n from reader.
func (n *NonceRequest) Decode(reader *codec.Reader) {
	n.Origin = readReplicaIndex(reader)
	reader.ReadInto(n.Nonce[:])
}

// FetchRequest asks for the blocks from Height on.
type FetchRequest struct {
	Height uint64
	// Count, unless 0, limits the blocks, and lets them take twice the usual bytes.
	Count uint8
}

// AppendTo appends the canonical encoding of f.
func (f *FetchRequest) AppendTo(buffer []byte) []byte {
	return append(binary.AppendUvarint(buffer, f.Height), f.Count)
}

// Decode reads f from reader.
func (f *FetchRequest) Decode(reader *codec.Reader) {
	f.Height, f.Count = reader.ReadUvarint(), reader.ReadUint8()
}

// FetchedBlock is a committed block or, without Certified, one of the sender's locked chain.
type FetchedBlock struct {
	Certified *proof.CertifiedHeader
	Block     *Block
}

// FetchResponse answers a FetchRequest.
type FetchResponse struct {
	// Pruned is set if the sender no longer has the requested block.
	Pruned bool
	Blocks []FetchedBlock
	// Lock is the sender's, if Blocks has a part of its chain.
	Lock *Lock
}

// AppendTo appends the canonical encoding of f.
func (f *FetchResponse) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(codec.AppendBool(buffer, f.Pruned), len(f.Blocks))
	for _, fetched := range f.Blocks {
		buffer = fetched.Block.AppendTo(appendOptional(buffer, fetched.Certified))
	}
	return appendOptional(buffer, f.Lock)
}

// Decode reads f from reader.
func (f *FetchResponse) Decode(reader *codec.Reader) {
	f.Pruned = reader.ReadBool()
	f.Blocks = make([]FetchedBlock, reader.ReadCount("fetched block", maxFetchBlocks))
	for index := range f.Blocks {
		f.Blocks[index] = FetchedBlock{Certified: decodeOptionalHeader(reader), Block: new(Block)}
		f.Blocks[index].Block.Decode(reader)
	}
	f.Lock = decodeOptionalLock(reader)
}

type encodable[T any] interface {
	*T
	AppendTo(buffer []byte) []byte
}

func appendOptional[T any, P encodable[T]](buffer []byte, value P) []byte {
	buffer = codec.AppendBool(buffer, value != nil)
	if value == nil {
		return buffer
	}
	return value.AppendTo(buffer)
}

func decodeOptionalLock(reader *codec.Reader) *Lock {
	if !reader.ReadBool() {
		return nil
	}
	lock := new(Lock)
	lock.Decode(reader)
	return lock
}

func decodeOptionalHeader(reader *codec.Reader) *proof.CertifiedHeader {
	if !reader.ReadBool() {
		return nil
	}
	certified := new(proof.CertifiedHeader)
	reader.Advance(certified.DecodeAt(reader.Position()))
	return certified
}

// appendTrailingSet appends the last field of an encoding, unless it is defaultSet.
func appendTrailingSet(buffer []byte, set, defaultSet proof.SignerSet) []byte {
	if set == defaultSet {
		return buffer
	}
	return append(buffer, byte(set))
}

func readTrailingSet(reader *codec.Reader, defaultSet proof.SignerSet) proof.SignerSet {
	if reader.Len() == 0 {
		return defaultSet
	}
	set := proof.SignerSet(reader.ReadUint8())
	if set == defaultSet || set > allReplicas {
		reader.Failf("replica set is %#b, expected a subset of %#b other than %#b", set, allReplicas, defaultSet)
	}
	return set
}

func readReplicaIndex(reader *codec.Reader) uint8 {
	index := reader.ReadUint8()
	if index >= proof.ReplicaCount {
		reader.Failf("replica index is %d, expected less than %d", index, proof.ReplicaCount)
	}
	return index
}
