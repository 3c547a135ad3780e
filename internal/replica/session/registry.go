// Package session tracks a replica's client streams. It bounds the memory of their
// unanswered entries, and collects their responses into batches.
package session

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// account sums the sessions of one certificate, closed ones included.
type account struct {
	openSessionCount int
	pendingBytes     int
}

// Registry holds the sessions of one replica. It is not safe for concurrent use.
type Registry struct {
	maxPendingBytes int
	send            func(ClientID, *api.ResponseBatch)

	accounts map[receipt.PublicKey]*account
	clients  map[ClientID]*Session
	// responding lists the sessions that may have an unsent response.
	responding         []*Session
	pendingBytes       int
	activeAccountCount int
	overloadedCount    uint64
	// faultyLedgers is ResponseBatch.FaultyLedgers. Queued batches alias it.
	faultyLedgers []byte
}

// NewRegistry returns a Registry whose sessions reserve at most maxPendingBytes in total, or one entry.
// send takes ownership of each response batch.
func NewRegistry(maxPendingBytes int, send func(ClientID, *api.ResponseBatch)) *Registry {
	return &Registry{maxPendingBytes: maxPendingBytes, send: send, accounts: map[receipt.PublicKey]*account{}, clients: map[ClientID]*Session{}}
}

// OpenSession returns the session of client's stream, and creates it on first use.
func (r *Registry) OpenSession(client Client) *Session {
	s := r.clients[client.ID]
	if s == nil {
		s = &Session{registry: r, client: client, isOpen: true, account: cmp.Or(r.accounts[client.Key], new(account))}
		s.account.openSessionCount++
		r.clients[client.ID], r.accounts[client.Key] = s, s.account
	}
	return s
}

// NewReplicaSession returns a session that accounts for the requests from one replica. It drops responses.
func (r *Registry) NewReplicaSession() *Session { return &Session{registry: r} }

// CloseSession forgets a client stream. Its memory stays charged until its entries end.
func (r *Registry) CloseSession(client ClientID) {
	s := r.clients[client]
	if s == nil {
		return
	}
	s.isOpen = false
	s.account.openSessionCount--
	r.maybeDeleteAccount(s)
	delete(r.clients, client)
}

func (r *Registry) maybeDeleteAccount(s *Session) {
	if *s.account == (account{}) && r.accounts[s.client.Key] == s.account {
		delete(r.accounts, s.client.Key)
	}
}

// PendingBytes returns the memory that is charged to all sessions.
func (r *Registry) PendingBytes() int { return r.pendingBytes }

// MeanPendingBytes returns PendingBytes per certificate that has any.
func (r *Registry) MeanPendingBytes() int { return r.pendingBytes / max(r.activeAccountCount, 1) }

// OverloadedCount returns how many entries have failed with api.ErrorCode_OVERLOADED.
func (r *Registry) OverloadedCount() uint64 { return r.overloadedCount }

// AnnounceFaults gives every client a response if the faulty set has grown.
// A client cannot learn that from a faulty controller.
func (r *Registry) AnnounceFaults(faulty label.Set) {
	if faulty.Len() == len(r.faultyLedgers) {
		return
	}
	r.faultyLedgers = nil
	for ledger := range faulty.All() {
		r.faultyLedgers = append(r.faultyLedgers, byte(ledger))
	}
	r.NotifySessions()
}

// NotifySessions gives every stream a response batch, which carries the view and the faulty ledgers.
func (r *Registry) NotifySessions() {
	for _, id := range slices.Sorted(maps.Keys(r.clients)) {
		r.clients[id].GetResponse(0)
	}
}

// FlushResponses sends every unsent response batch.
func (r *Registry) FlushResponses() {
	for _, s := range r.responding {
		s.flushResponse()
	}
	clear(r.responding)
	r.responding = r.responding[:0]
}
