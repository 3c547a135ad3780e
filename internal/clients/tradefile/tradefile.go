// Package tradefile reads a file of trades, as JSON Lines or CSV, and orders them by their dependencies.
package tradefile

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/spreadsheet"
)

const (
	// MaxTrades bounds a file, all of which is held in memory.
	MaxTrades         = 1_000_000
	maxTradeBytes     = 256 << 10
	maxReportedErrors = 20
)

var errEncoding = errors.New(`the text is not valid in the file's encoding; save it as UTF-8, or set the parameter encoding`)

// source is one trade before it is decoded.
type source struct {
	line    int
	getJSON func() ([]byte, error)
}

// Parse decodes a whole file. Its error matches client.ErrInvalidFile, and lists the first invalid lines.
func Parse(input io.Reader, encoding string) ([]*Trade, error) {
	text, err := spreadsheet.DecodeText(input, encoding, client.ErrInvalidFile)
	if errors.Is(err, client.ErrInvalidFile) {
		return nil, err
	}
	var trades []*Trade
	if err == nil {
		trades, err = parseText(text)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrInvalidFile, err)
	}
	return trades, nil
}

func parseText(text string) ([]*Trade, error) {
	listSources := listRows
	start := strings.TrimSpace(text)
	if start == "" || start[0] == '{' || start[0] == '[' {
		listSources = listLines
	}
	sources, err := listSources(text)
	switch {
	case err != nil:
		return nil, err
	case len(sources) == 0:
		return nil, errors.New("it has no trade")
	case len(sources) > MaxTrades:
		return nil, fmt.Errorf("it exceeds the limit of %d trades; split it", MaxTrades)
	}
	return decodeSources(sources)
}

func listLines(text string) (sources []source, _ error) {
	number := 0
	for line := range strings.Lines(text) {
		number++
		line = strings.Trim(line, " \t\n\ufeff")
		switch {
		case len(sources) > MaxTrades:
			return sources, nil
		case line == "":
		case strings.ContainsRune(line, '\ufffd'):
			return nil, fmt.Errorf("line %d: %w", number, errEncoding)
		case line[0] != '{' || line[len(line)-1] != '}':
			return nil, fmt.Errorf("line %d is not a whole JSON object, expected one trade per line", number)
		default:
			sources = append(sources, source{number, func() ([]byte, error) { return []byte(line), nil }})
		}
	}
	return sources, nil
}

func decodeSources(sources []source) ([]*Trade, error) {
	trades, errs := make([]*Trade, len(sources)), make([]error, len(sources))
	workerCount := runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			errorCount := 0
			for index := worker; index < len(sources) && errorCount < maxReportedErrors; index += workerCount {
				encoded, err := sources[index].getJSON()
				if err == nil {
					trades[index], err = decodeTrade(sources[index].line, encoded)
				}
				if err != nil {
					errs[index] = fmt.Errorf("line %d: %w", sources[index].line, err)
					errorCount++
				}
			}
		})
	}
	workers.Wait()
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	return trades, errors.Join(errs[:min(len(errs), maxReportedErrors)]...)
}
