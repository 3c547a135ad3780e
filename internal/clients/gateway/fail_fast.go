package gateway

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/label"
)

// outageError is the failure of a read that found ledgers down.
type outageError struct {
	error
	ledgers label.Set
}

func (e outageError) Unwrap() error { return e.error }

// runHandler calls handle, under client.WithFailFast if isCongested or the parameter fail_fast is true.
func (g *gateway) runHandler(handle handler, request *http.Request, isCongested bool) (any, error) {
	isFailFast, err := parseBoolean(request, "fail_fast")
	if err != nil {
		return nil, err
	}
	if !isFailFast && !isCongested {
		return handle(request)
	}
	ctx, listSkipped := client.WithFailFast(request.Context())
	result, err := handle(request.WithContext(ctx))
	skipped := listSkipped()
	if errors.Is(err, client.ErrUnavailable) && !skipped.IsEmpty() {
		return nil, outageError{fmt.Errorf("no answer from %s: %w", display.DescribeLedgers(g.client.Manifest(), skipped), err), skipped}
	}
	return result, err
}
