package query

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// response is the work that remains after a handler.
type response struct {
	// build returns the body. With costArchive it runs on another thread, where it must not read the tables.
	build func() ([]byte, error)
	// finish, unless nil, runs on the event loop after build.
	finish func()
	// isCached is set if build needs no disk despite costArchive.
	isCached bool
	// isCopied is set if build only copies encoded bytes.
	isCopied bool
}

func (r *response) getByteCost() time.Duration {
	if r.isCopied {
		return copiedByteCost
	}
	return bodyByteCost
}

func newJSONResponse(value any) response {
	return response{build: func() ([]byte, error) { return json.Marshal(value) }}
}

// decodeJSON adapts a handler whose parameters are the query's body in JSON.
func decodeJSON[T any](handle func(*Service, request, T) (response, error)) handler {
	return func(s *Service, q request) (response, error) {
		var parameters T
		err := q.parseBody(&parameters)
		if err != nil {
			return response{}, err
		}
		return handle(s, q, parameters)
	}
}

func (q request) parseBody(parameters any) error {
	err := boundedjson.Unmarshal(q.body, parameters)
	if err != nil {
		return newError(api.ErrorCode_INVALID, "query body: %w", err)
	}
	return nil
}

// codedError selects the code of an error response. Any other error is api.ErrorCode_INTERNAL.
type codedError struct {
	error
	code api.ErrorCode
}

func newError(code api.ErrorCode, format string, arguments ...any) error {
	return codedError{fmt.Errorf(format, arguments...), code}
}

// attachCode returns nil if err is nil.
func attachCode(code api.ErrorCode, err error) error {
	if err == nil {
		return nil
	}
	return codedError{err, code}
}

// classifyArchiveError attaches the code for a failed read. An auditor skips pruned
// blocks for good, but retries after damage or an I/O error.
func classifyArchiveError(err error) error {
	if errors.Is(err, storagetypes.ErrPruned) {
		return attachCode(api.ErrorCode_PRUNED, err)
	}
	return attachCode(api.ErrorCode_UNAVAILABLE, err)
}

func sendResult(to session.Reply, body []byte, err error) {
	if err != nil {
		coded := codedError{code: api.ErrorCode_INTERNAL}
		errors.As(err, &coded)
		to.SendError(coded.code, err)
		return
	}
	batch := to.Session.GetResponse(len(body))
	batch.Queries = append(batch.Queries, &api.QueryResult{Tag: to.Tag, Body: body})
}

// newArchiveResponse returns the JSON of what read finds in the archive.
func newArchiveResponse[T any](read func() (T, error)) response {
	return response{build: func() ([]byte, error) {
		result, err := read()
		if err != nil {
			return nil, classifyArchiveError(err)
		}
		return json.Marshal(result)
	}}
}
