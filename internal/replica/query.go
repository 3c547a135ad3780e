package replica

import (
	"encoding/json"
	"fmt"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxBackgroundQueries bounds the queries that read the archive at one time.
	maxBackgroundQueries = 32
	// maxClientBackgroundQueries is one certificate's share of them.
	maxClientBackgroundQueries = 8
)

// query is one api.Query entry. Its handler responds exactly once.
type query struct {
	replyAddress
	client Client
	body   []byte
}

// queryHandlers holds the handler of each api.Query kind. Each query_*.go file
// registers its own at initialization.
var queryHandlers = map[string]func(*Replica, query){}

// registerQuery adds a handler that runs on arrival. It must not read the
// tables, which may hold an uncommitted block.
func registerQuery(kind string, handle func(*Replica, query)) { queryHandlers[kind] = handle }

// registerStateQuery adds a handler that runs when a read would, on committed state.
func registerStateQuery(kind string, handle func(*Replica, query)) {
	registerQuery(kind, func(r *Replica, q query) {
		r.readCommittedState(q.replyAddress, len(q.body), func() { handle(r, q) })
	})
}

func (r *Replica) handleQuery(q query, kind string) {
	if handle := queryHandlers[kind]; handle != nil {
		handle(r, q)
	} else {
		r.respondWithError(q.replyAddress, api.ErrorCode_INVALID, fmt.Errorf("query kind %.64q is unknown", kind))
	}
}

func (r *Replica) respondToQuery(q query, body []byte) {
	batch := r.getResponse(q.session, len(body))
	batch.Queries = append(batch.Queries, &api.QueryResult{Tag: q.tag, Body: body})
}

func (r *Replica) respondWithJSON(q query, value any) {
	if body, err := json.Marshal(value); err != nil {
		r.respondWithError(q.replyAddress, api.ErrorCode_INTERNAL, err)
	} else {
		r.respondToQuery(q, body)
	}
}

// parseQuery decodes the JSON body of q into parameters, or responds with an error.
func (r *Replica) parseQuery(q query, parameters any) bool {
	err := json.Unmarshal(q.body, parameters)
	if err != nil {
		r.respondWithError(q.replyAddress, api.ErrorCode_INVALID, fmt.Errorf("query body: %w", err))
	}
	return err == nil
}

// requireLedgerAccess responds with an error unless q is from an auditor or this ledger's operator.
func (r *Replica) requireLedgerAccess(q query) bool {
	isPermitted := q.client.canSeeLedger(r.config.ID.Ledger)
	if !isPermitted {
		r.respondWithError(q.replyAddress, api.ErrorCode_PERMISSION_DENIED,
			fmt.Errorf("this query needs the certificate of an auditor or of the operator of ledger %d", r.config.ID.Ledger))
	}
	return isPermitted
}

// answerInBackground responds to q with the result of work, which runs on
// another thread and may use only the read methods of the Store. The code
// applies if there is an error.
func (r *Replica) answerInBackground(q query, work func() (body []byte, code api.ErrorCode, err error)) {
	if r.sessions.backgroundQueryCount >= maxBackgroundQueries || q.session.account.backgroundQueryCount >= maxClientBackgroundQueries {
		r.counters.EntriesOverloaded++
		r.respondWithError(q.replyAddress, api.ErrorCode_OVERLOADED, fmt.Errorf(
			"archive queries are at their limit of %d, or %d for one certificate", maxBackgroundQueries, maxClientBackgroundQueries))
		return
	}
	r.sessions.backgroundQueryCount++
	q.session.account.backgroundQueryCount++
	var (
		body []byte
		code api.ErrorCode
		err  error
	)
	r.host.RunInBackground(func() { body, code, err = work() }, func(receipt.Timestamp) {
		r.sessions.backgroundQueryCount--
		q.session.account.backgroundQueryCount--
		r.sessions.maybeDeleteAccount(q.session)
		if err != nil {
			r.respondWithError(q.replyAddress, code, err)
		} else {
			r.respondToQuery(q, body)
		}
	})
}
