package session

import (
	"errors"
	"strings"

	"github.com/tevora-clearing/tessera/api"
)

const (
	// EntryOverheadBytes is charged for each unanswered entry, besides its body.
	EntryOverheadBytes = 512
	// responseFlushBytes is the size at which a response batch leaves before the end of Advance.
	responseFlushBytes = 4 << 20
	// minResponseEntryBytes keeps a batch of small entries below api.MaxResponseBatchEntries.
	minResponseEntryBytes = 8 * responseFlushBytes / api.MaxResponseBatchEntries
)

var errOverloaded = errors.New("this client's pending entries have reached their limit of the replica's memory")

// Session accounts for one client stream, or for the requests from one replica.
type Session struct {
	registry *Registry
	client   Client
	// account is nil for a replica.
	account       *account
	isOpen        bool
	pendingBytes  int
	response      *api.ResponseBatch
	responseBytes int
}

// Client returns the identity of the stream, which is zero for a replica.
func (s *Session) Client() Client { return s.client }

// IsOpen is false for a replica and after the stream's end. Responses are then dropped.
func (s *Session) IsOpen() bool { return s.isOpen }

// IsReplica reports whether s is from NewReplicaSession.
func (s *Session) IsReplica() bool { return s.account == nil }

// PendingBytes returns the memory that is charged to the replica, or to all streams of the client's certificate.
func (s *Session) PendingBytes() int {
	if s.IsReplica() {
		return s.pendingBytes
	}
	return s.account.pendingBytes
}

// ChargeMemory adds size, which is negative for a refund, to the memory that s holds.
func (s *Session) ChargeMemory(size int) {
	s.pendingBytes += size
	s.registry.pendingBytes += size
	if !s.IsReplica() {
		s.registry.activeAccountCount += min(s.account.pendingBytes+size, 1) - min(s.account.pendingBytes, 1)
		s.account.pendingBytes += size
		s.registry.maybeDeleteAccount(s)
	}
}

// GetResponse returns the unsent batch of s, to which the caller adds about size bytes.
func (s *Session) GetResponse(size int) *api.ResponseBatch {
	if s.responseBytes > responseFlushBytes {
		s.flushResponse()
	}
	if s.response == nil {
		s.response = &api.ResponseBatch{}
		s.registry.responding = append(s.registry.responding, s)
	}
	s.responseBytes += max(size, minResponseEntryBytes)
	return s.response
}

func (s *Session) flushResponse() {
	if s.response != nil && s.isOpen {
		s.response.FaultyLedgers = s.registry.faultyLedgers
		s.registry.send(s.client.ID, s.response)
	}
	s.response, s.responseBytes = nil, 0
}

// Reply addresses the response to one entry of a client's request batch.
type Reply struct {
	Session *Session
	Tag     uint64
}

// ReserveMemory charges size to the session, or responds with an error and returns false.
// A certificate holds at most as much as stays free, so a flood leaves room for others.
// An empty registry accepts any size, or an entry above the limit would be retried forever.
func (r Reply) ReserveMemory(size int) bool {
	registry := r.Session.registry
	if registry.pendingBytes > 0 && r.Session.PendingBytes()+size > registry.maxPendingBytes-registry.pendingBytes {
		r.SendError(api.ErrorCode_OVERLOADED, errOverloaded)
		return false
	}
	r.Session.ChargeMemory(size)
	return true
}

// SendError responds to the entry with code and the text of cause.
func (r Reply) SendError(code api.ErrorCode, cause error) {
	if code == api.ErrorCode_OVERLOADED {
		r.Session.registry.overloadedCount++
	}
	if r.Session.isOpen {
		text := strings.ToValidUTF8(cause.Error(), "?")
		batch := r.Session.GetResponse(len(text))
		batch.Errors = append(batch.Errors, &api.Error{Tag: r.Tag, Code: code, Text: text})
	}
}
