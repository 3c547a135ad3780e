package replica

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// entryOverheadBytes is charged for each unanswered entry, besides its body.
	entryOverheadBytes = 512
	// responseFlushBytes is the size at which a response batch leaves before the end of Advance.
	responseFlushBytes = 4 << 20
	// minResponseEntryBytes keeps a batch of small entries below api.MaxResponseBatchEntries.
	minResponseEntryBytes = 8 * responseFlushBytes / api.MaxResponseBatchEntries
)

// Role is what a client's certificate permits.
type Role uint8

// The roles.
const (
	// RoleParticipant reads receipts by ID, and lists only owners whose keys it holds.
	RoleParticipant Role = iota
	// RoleOperator also sees everything on the ledger of Client.Ledger.
	RoleOperator
	// RoleAuditor sees everything.
	RoleAuditor
)

// Client is the authenticated identity of a client stream.
type Client struct {
	ID   ClientID
	Role Role
	// Ledger is the ledger of an operator.
	Ledger label.LedgerID
	// Key is that of the certificate. All its streams have one share of memory and of archive queries.
	Key receipt.PublicKey
}

// canSeeLedger reports whether c may list all the contents of ledger.
func (c Client) canSeeLedger(ledger label.LedgerID) bool {
	return c.Role == RoleAuditor || (c.Role == RoleOperator && c.Ledger == ledger)
}

// session accounts for one client stream, or for the requests from one replica.
type session struct {
	client Client
	// account is nil for a replica.
	account *account
	// isOpen is false for a replica and after the stream's end: responses are dropped.
	isOpen        bool
	pendingBytes  int
	response      *api.ResponseBatch
	responseBytes int
}

// account sums the sessions of one certificate, closed ones included.
type account struct {
	openSessionCount     int
	pendingBytes         int
	backgroundQueryCount int
}

type sessions struct {
	accounts map[receipt.PublicKey]*account
	clients  map[ClientID]*session
	replicas [proof.ReplicaCount]session
	// responding lists the sessions that may have an unsent response.
	responding           []*session
	pendingBytes         int
	backgroundQueryCount int
	// faultyLedgers is ResponseBatch.FaultyLedgers, which queued batches share.
	faultyLedgers []byte
}

// chargeMemory adds size, which is negative for a refund, to the memory that s holds.
func (all *sessions) chargeMemory(s *session, size int) {
	s.pendingBytes += size
	all.pendingBytes += size
	if s.account != nil {
		s.account.pendingBytes += size
		all.maybeDeleteAccount(s)
	}
}

func (all *sessions) openSession(client Client) *session {
	if all.accounts == nil {
		all.accounts = map[receipt.PublicKey]*account{}
	}
	s := &session{client: client, isOpen: true, account: cmp.Or(all.accounts[client.Key], new(account))}
	s.account.openSessionCount++
	all.clients[client.ID], all.accounts[client.Key] = s, s.account
	return s
}

func (all *sessions) maybeDeleteAccount(s *session) {
	if *s.account == (account{}) && all.accounts[s.client.Key] == s.account {
		delete(all.accounts, s.client.Key)
	}
}

// replyAddress identifies one entry of a client's request batch.
type replyAddress struct {
	session *session
	tag     uint64
}

// HandleClientRequests records the entries of batch, and keeps batch.
func (r *Replica) HandleClientRequests(now receipt.Timestamp, client Client, batch *api.RequestBatch) {
	if r.now = now; r.err != nil {
		return
	}
	s := r.sessions.clients[client.ID]
	if s == nil {
		s = r.sessions.openSession(client)
	}
	if r.repair != nil {
		r.refuseOutcomeRequests(s, batch)
	}
	for _, submit := range batch.Submits {
		r.handleSubmit(replyAddress{s, submit.Tag}, submit.Request)
	}
	for _, entry := range batch.Watches {
		if len(entry.OrderId) == len(receipt.OrderID{}) {
			r.ledger.PrefetchDecision((*receipt.OrderID)(entry.OrderId))
		}
	}
	for _, entry := range batch.Watches {
		r.handleWatch(replyAddress{s, entry.Tag}, entry.OrderId)
	}
	for _, read := range batch.Reads {
		r.handleRead(replyAddress{s, read.Tag}, read.ReceiptIds)
	}
	for _, entry := range batch.Queries {
		r.handleQuery(query{replyAddress: replyAddress{s, entry.Tag}, client: client, body: entry.Body}, entry.Kind)
	}
}

// HandleClientClose forgets a client stream. Its submitted requests stay pending.
func (r *Replica) HandleClientClose(client ClientID) {
	if s := r.sessions.clients[client]; s != nil {
		s.isOpen = false
		s.account.openSessionCount--
		r.sessions.maybeDeleteAccount(s)
		delete(r.sessions.clients, client)
	}
}

// reserveMemory charges size to the entry's session, or responds with an error.
// A certificate holds at most as much as stays free, so a flood leaves room for others.
func (r *Replica) reserveMemory(to replyAddress, size int) bool {
	free := r.config.Options.MaxPendingBytes - r.sessions.pendingBytes
	heldBytes := to.session.pendingBytes
	if to.session.account != nil {
		heldBytes = to.session.account.pendingBytes
	}
	if heldBytes+size > free {
		r.counters.EntriesOverloaded++
		r.respondWithError(to, api.ErrorCode_OVERLOADED, errOverloaded)
		return false
	}
	r.sessions.chargeMemory(to.session, size)
	return true
}

var errOverloaded = errors.New("this client's pending entries have reached their share of the replica's memory")

// getResponse returns the unsent batch of s, to which the caller adds about size bytes.
func (r *Replica) getResponse(s *session, size int) *api.ResponseBatch {
	if s.responseBytes > responseFlushBytes {
		r.flushSession(s)
	}
	if s.response == nil {
		s.response = &api.ResponseBatch{}
		r.sessions.responding = append(r.sessions.responding, s)
	}
	s.responseBytes += max(size, minResponseEntryBytes)
	return s.response
}

func (r *Replica) respondWithError(to replyAddress, code api.ErrorCode, cause error) {
	if to.session.isOpen {
		text := strings.ToValidUTF8(cause.Error(), "?")
		batch := r.getResponse(to.session, len(text))
		batch.Errors = append(batch.Errors, &api.Error{Tag: to.tag, Code: code, Text: text})
	}
}

func (r *Replica) flushSession(s *session) {
	if s.response != nil && s.isOpen && r.err == nil {
		s.response.View, s.response.FaultyLedgers = r.core.View(), r.sessions.faultyLedgers
		r.host.Respond(s.client.ID, s.response)
	}
	s.response, s.responseBytes = nil, 0
}

// maybeAnnounceFaults gives every client a response if the faulty set has grown.
// A client cannot learn that from a faulty controller.
func (r *Replica) maybeAnnounceFaults() {
	faulty := r.detection.faulty
	if faulty.Len() == len(r.sessions.faultyLedgers) {
		return
	}
	r.sessions.faultyLedgers = nil
	for ledger := range faulty.All() {
		r.sessions.faultyLedgers = append(r.sessions.faultyLedgers, byte(ledger))
	}
	for _, id := range slices.Sorted(maps.Keys(r.sessions.clients)) {
		r.getResponse(r.sessions.clients[id], 0)
	}
}

func (r *Replica) flushResponses() {
	r.maybeAnnounceFaults()
	for _, s := range r.sessions.responding {
		r.flushSession(s)
	}
	clear(r.sessions.responding)
	r.sessions.responding = r.sessions.responding[:0]
}
