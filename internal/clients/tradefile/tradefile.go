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
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/proof"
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

// Options says how to read a file.
type Options struct {
	// Encoding applies to a file without a byte-order mark. Empty means UTF-8.
	Encoding string
	// DecimalMark is '.' or ',', and applies to CSV. With 0, the file's quantities must determine it.
	DecimalMark byte
	// LiteralNumbers accepts IDs and warrant numbers that look as if a spreadsheet had formatted them, or as if an encoding had changed them.
	LiteralNumbers bool
}

// Parse decodes a whole file. Its error matches client.ErrInvalidFile, and lists the first invalid lines.
func Parse(input io.Reader, options Options) ([]*Trade, error) {
	text, err := spreadsheet.DecodeText(input, options.Encoding, client.ErrInvalidFile)
	if errors.Is(err, client.ErrInvalidFile) {
		return nil, err
	}
	var trades []*Trade
	if err == nil {
		trades, err = parseText(text, options)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrInvalidFile, err)
	}
	listedNumbers := client.WarrantList{}
	for _, trade := range trades {
		if issue, isIssue := trade.Operation.(*wallet.Issue); isIssue {
			listedNumbers.Add(issue.Warrant)
			issue.LiteralNumbers, issue.ListedNumbers = options.LiteralNumbers, listedNumbers
		}
	}
	return trades, nil
}

// CheckFields rejects trades if one has a missing or malformed field. Its error is like that of Parse.
func CheckFields(manifest *proof.Manifest, trades []*Trade) error {
	var errs []error
	for index := 0; index < len(trades) && len(errs) < maxReportedErrors; index++ {
		err := wallet.CheckSyntax(manifest, trades[index].Operation)
		if err == nil && trades[index].isJSON {
			err = wallet.CheckJSONQuantities(func(string, string) *proof.Manifest { return manifest }, trades[index].Operation)
		}
		if err != nil {
			// The cause is not wrapped, because it would select the error code of a single request.
			errs = append(errs, fmt.Errorf("line %d: %.512s", trades[index].Line, err.Error()))
		}
	}
	if len(errs) > 0 {
		return fmt.Errorf("%w: %w", client.ErrInvalidFile, errors.Join(errs...))
	}
	return nil
}

func parseText(text string, options Options) ([]*Trade, error) {
	listSources := options.listRows
	start := strings.TrimSpace(text)
	isJSON := start == "" || start[0] == '{' || start[0] == '['
	if isJSON {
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
	trades, err := decodeSources(sources)
	for index := 0; err == nil && index < len(trades); index++ {
		trades[index].isJSON = isJSON
	}
	return trades, err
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
