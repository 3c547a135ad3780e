package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

// responseTimeout bounds the memory that a client holds by not reading its response.
const responseTimeout = time.Minute

// call is what a handler gets besides its request.
type call struct {
	body      []byte
	tokenName string
	limits    TokenLimits
	// wallet signs only with the keys that the token permits.
	wallet *wallet.Wallet
	// memory is released once the response is written.
	memory     *memoryReservation
	isBodyRead bool
}

// responseStream is a handler's result that writes its own response, which may outlast the call's timeout.
type responseStream interface {
	streamResponse(http.ResponseWriter, *http.Request)
}

type callKey struct{}

func getCall(request *http.Request) *call { return request.Context().Value(callKey{}).(*call) }

func getWallet(request *http.Request) *wallet.Wallet { return getCall(request).wallet }

func (g *gateway) serveCall(methods map[string]endpoint, response http.ResponseWriter, request *http.Request) {
	current, err := g.authenticateRequest(request)
	var result any
	if err != nil {
		current = nil
	} else {
		current.memory = g.memory.newReservation(current.tokenName)
		defer current.memory.releaseBytes()
		result, err = g.handleCall(current, methods, response, request)
	}
	if result == nil && err == nil {
		return
	}
	// It fails only if the client has disconnected.
	_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(responseTimeout))
	switch {
	case err == nil:
		writeJSON(response, selectStatus(result), result)
	case request.ContentLength == 0 || current != nil && current.isBodyRead:
		writeError(response, err)
	default:
		if current != nil {
			current.memory.releaseBytes()
		}
		writeEarlyError(response, request, err)
	}
}

// handleCall returns a nil result and no error if it has streamed the response.
func (g *gateway) handleCall(current *call, methods map[string]endpoint, response http.ResponseWriter, request *http.Request) (any, error) {
	getLogLine(response).token = current.tokenName
	target, err := selectEndpoint(methods, response, request)
	timeout, timeoutError := parseDuration(request, "timeout", defaultTimeout)
	if err := cmp.Or(err, timeoutError, current.limits.checkPermissions(target.required)); err != nil {
		return nil, err
	}
	bodyLimit := int64(maxBodyBytes)
	if request.Pattern == batchPath {
		bodyLimit = maxBatchBytes
	}
	// A request takes a slot only once it is complete, so stalled senders cannot use the slots up.
	reader := countingReader{source: http.MaxBytesReader(response, request.Body, min(bodyLimit, g.bufferedBytes.limit)), bufferedBytes: g.bufferedBytes, memory: current.memory, tokenName: current.tokenName}
	defer reader.releaseBytes()
	current.body, err = reader.readAll()
	current.isBodyRead = err == nil
	if err := cmp.Or(current.limits.checkRevocation(), err); err != nil {
		return nil, err
	}
	slots := g.selectSlots(request, target)
	usedCount, isAcquired := slots.tryAcquire(current.tokenName, 1)
	if !isAcquired {
		return nil, fmt.Errorf("%w: the limit is %d concurrent requests", client.ErrOverloaded, slots.limit)
	}
	defer slots.releaseAmount(current.tokenName, 1)
	if err := current.memory.reserveBytes(requestBytes); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.WithValue(request.Context(), callKey{}, current), timeout)
	defer cancel()
	// Requests that wait for a ledger that is down may hold only half of the slots, so that those for other ledgers get one.
	isCongested := (slots == g.readSlots || slots == g.writeSlots) && usedCount > slots.limit/2
	result, err := g.runHandler(target.handle, request.WithContext(ctx), isCongested)
	if target.required&mayWrite == 0 { // A write checks before it sends an order, and then reports its outcome.
		err = cmp.Or(current.limits.checkRevocation(), err)
	}
	stream, isStream := result.(responseStream)
	if isStream && err == nil {
		stream.streamResponse(response, request)
		result = nil
	}
	return result, err
}

func (g *gateway) selectSlots(request *http.Request, target endpoint) *sharedLimit {
	switch {
	case request.Pattern == feedPath:
		return g.feedSlots
	case request.Pattern == batchPath:
		return g.batchSlots
	case target.required&mayWrite != 0:
		return g.writeSlots
	}
	return g.readSlots
}
