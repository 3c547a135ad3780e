package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/client"
)

const (
	// exitTimeout is how long a command or a gateway may exceed its own timeout.
	exitTimeout = 15 * time.Second
	// smallPageSize makes most holdings and histories span several pages.
	smallPageSize, maxPageSize = "25", "10000"
)

// query is one operation in each interface that has it.
type query struct {
	callSDK func(context.Context, *call) error
	// arguments are those of the command. A file with body is its last argument.
	arguments []string
	path      string
	body      []byte
	// pageSize is set for a list whose pages are consistent.
	pageSize       string
	cursor, ledger string
	isFast         bool
	// isPost selects that method for a request without a body.
	isPost bool
}

// recordQuery runs q through terms.Interface.
func (r *recorder) recordQuery(terms call, timeout time.Duration, q query) call {
	if terms.Interface == viaSDK {
		return r.recordCall(terms, timeout, q.callSDK)
	}
	return r.recordCall(terms, timeout+exitTimeout, func(ctx context.Context, recorded *call) (err error) {
		if terms.Interface == viaCLI {
			err = r.runCommand(ctx, recorded, timeout, q)
		} else {
			err = r.callGateway(ctx, recorded, timeout, q)
		}
		for _, known := range []error{client.ErrPruned, client.ErrDuplicateReceipt, client.ErrDishonestLedger} {
			if err != nil && strings.Contains(err.Error(), known.Error()) {
				return errors.Join(known, err)
			}
		}
		return err
	})
}

func (r *recorder) runCommand(ctx context.Context, recorded *call, timeout time.Duration, q query) error {
	arguments := slices.Concat(q.arguments, []string{"--timeout", timeout.String()})
	if q.isFast {
		arguments = append(arguments, "--fast")
	}
	if q.body != nil {
		file, err := os.CreateTemp(r.profileDirectory, "order-*.json")
		if err != nil {
			return err
		}
		defer os.Remove(file.Name())
		_, err = file.Write(q.body)
		err = errors.Join(err, file.Close())
		if err != nil {
			return err
		}
		arguments = append(arguments, file.Name())
	}
	command, err := newTesseraCommand(ctx, r.profileDirectory, arguments...)
	if err != nil {
		return err
	}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	recorded.Code = command.ProcessState.ExitCode()
	if err != nil && !json.Valid(output) {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(stderr.Bytes()))
	}
	return decodeResponse(output, recorded)
}

// runOperatorCommand runs a command that must succeed, and does not record it.
func (r *recorder) runOperatorCommand(arguments ...string) error {
	command, err := newTesseraCommand(r.ctx, r.profileDirectory, arguments...)
	if err != nil {
		return err
	}
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("tessera %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(output))
	}
	return nil
}

func (r *recorder) callGateway(ctx context.Context, recorded *call, timeout time.Duration, q query) error {
	selected := r.gateways[rand.IntN(len(r.gateways))]
	if recorded.MustSucceed {
		selected = r.gateways[1] // startObservers crashes the other one.
	}
	if q.isPost {
		q.body = []byte{}
	}
	for firstStartCount := selected.startCount.Load(); ; {
		parameters := url.Values{"timeout": {timeout.String()}, "cursor": {q.cursor}, "limit": {q.pageSize}, "ledger": {q.ledger}}
		if q.isFast {
			parameters.Set("fast", "true")
		}
		maps.DeleteFunc(parameters, func(_ string, values []string) bool { return values[0] == "" })
		status, content, err := selected.sendRequest(ctx, q.path+"?"+parameters.Encode(), q.body, recorded.IdempotencyKey)
		recorded.Code = status
		if err == nil {
			err = decodeResponse(content, recorded)
		}
		if q.pageSize != "" && q.cursor != "" && selected.startCount.Load() != firstStartCount {
			recorded.IsReadInParts = true
		}
		q.cursor = recorded.nextCursor
		if err != nil || q.pageSize == "" || q.cursor == "" {
			return err
		}
	}
}
