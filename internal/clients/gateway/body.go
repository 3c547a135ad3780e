package gateway

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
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
	source        io.Reader
	bufferedBytes *atomic.Int64
	readBytes     int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	previousCharge := r.getCharge()
	r.readBytes += int64(count)
	if added := r.getCharge() - previousCharge; added > 0 {
		totalBytes := r.bufferedBytes.Add(added)
		if totalBytes > maxBufferedBytes {
			return count, fmt.Errorf("%w: the limit is %d bytes of bodies in progress", client.ErrOverloaded, maxBufferedBytes)
		}
	}
	return count, err
}

func (r *countingReader) getCharge() int64 { return max(r.readBytes-uncountedBodyBytes, 0) }

func (r *countingReader) releaseBytes() { r.bufferedBytes.Add(-r.getCharge()) }

func (r *countingReader) readAll() ([]byte, error) {
	body, err := io.ReadAll(r)
	switch {
	case err == nil || errors.Is(err, client.ErrOverloaded):
		return body, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, fmt.Errorf("%w: got %d bytes", errBodyTimeout, len(body))
	}
	return nil, wallet.NewInputError("read body of at most %d bytes: %w", maxBodyBytes, err)
}

// strictOptions add to the library's defaults, which match names exactly and reject repeated ones.
// A null is rejected because it is what a caller's unset variable becomes.
var strictOptions = json.JoinOptions(json.RejectUnknownMembers(true),
	json.WithUnmarshalers(json.UnmarshalFromFunc(func(decoder *jsontext.Decoder, _ any) error {
		if decoder.PeekKind() == 'n' {
			return errors.New("expected a value instead of null; omit the field to get its default")
		}
		return errors.ErrUnsupported // selects the default decoding
	})))

// decodeStrictly accepts only JSON of which every part takes effect.
func decodeStrictly(encoded []byte, target any) error {
	err := json.Unmarshal(encoded, target, strictOptions)
	if semantic, found := errors.AsType[*json.SemanticError](err); found {
		switch field := strings.TrimPrefix(string(semantic.JSONPointer), "/"); {
		case errors.Is(err, json.ErrUnknownName):
			return fmt.Errorf("unknown field %.64q; names are case-sensitive", field)
		case semantic.Err != nil:
			return fmt.Errorf("field %.64q: %w", field, semantic.Err)
		default:
			return fmt.Errorf("field %.64q has the wrong JSON type, expected %v", field, semantic.GoType.Kind())
		}
	}
	return err
}

func decodeBody(request *http.Request, target any) error {
	if err := decodeStrictly(getCall(request).body, target); err != nil {
		return wallet.NewInputError("body: %w", err)
	}
	return nil
}
