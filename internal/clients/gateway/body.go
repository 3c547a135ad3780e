package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/strictjson"
)

const (
	// maxBodyBytes fits the largest evidence file.
	maxBodyBytes = 8 << 20
	// maxBufferedBytes bounds the bodies of all requests in progress. Further ones get status 429.
	maxBufferedBytes = 512 << 20
	// uncountedBodyBytes of each body are exempt, so that large uploads cannot keep ordinary orders out.
	uncountedBodyBytes = 16 << 10
)

var errBodyTimeout = errors.New("the body did not arrive in time")

// countingReader charges the bytes that have arrived, so a sender that stalls holds only those.
type countingReader struct {
	source                  io.Reader
	bufferedBytes           *sharedLimit
	memory                  *memoryReservation
	tokenName               string
	readBytes, chargedBytes int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.readBytes += int64(count)
	if added := r.readBytes - uncountedBodyBytes - r.chargedBytes; added > 0 {
		if _, isAcquired := r.bufferedBytes.tryAcquire(r.tokenName, added); !isAcquired {
			return count, fmt.Errorf("%w: the limit is %d bytes of bodies in progress", client.ErrOverloaded, r.bufferedBytes.limit)
		}
		r.chargedBytes += added
		if err := r.memory.reserveBytes(added * bodyBytesFactor); err != nil {
			return count, err
		}
	}
	return count, err
}

func (r *countingReader) releaseBytes() { r.bufferedBytes.releaseAmount(r.tokenName, r.chargedBytes) }

func (r *countingReader) readAll() ([]byte, error) {
	body, err := io.ReadAll(r)
	switch {
	case err == nil || errors.Is(err, client.ErrOverloaded):
		return body, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, fmt.Errorf("%w: got %d bytes", errBodyTimeout, len(body))
	}
	tooLarge, isTooLarge := errors.AsType[*http.MaxBytesError](err)
	if isTooLarge {
		return nil, wallet.NewInputError("read body of at most %d bytes: %w", tooLarge.Limit, err)
	}
	return nil, wallet.NewInputError("read body: %w", err)
}

func decodeBody(request *http.Request, target any) error {
	if err := strictjson.Unmarshal(getCall(request).body, target); err != nil {
		return wallet.NewInputError("body: %w", err)
	}
	return nil
}
