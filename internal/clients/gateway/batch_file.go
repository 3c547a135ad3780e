package gateway

import (
	"bytes"
	"fmt"
	"net/http"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/spreadsheet"
	"github.com/tevora-clearing/tessera/internal/clients/tradefile"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/proof"
)

// readTrades reserves the memory of each step before it. The file's text is reserved already.
func (b *batchCall) readTrades(request *http.Request) (err error) {
	lineCount := int64(min(max(bytes.Count(b.body, []byte{'\n'}), bytes.Count(b.body, []byte{'\r'}))+1, tradefile.MaxTrades))
	b.maxRunningCount = int(min(b.gateway.memory.bufferBytes/requestBytes, maxRunningTrades))
	if err := b.reserveBytes(lineCount*tradeBytes + min(lineCount, int64(b.maxRunningCount))*requestBytes); err != nil {
		return err
	}
	manifest := b.gateway.client.Manifest()
	b.trades, err = parseTradeFile(manifest, request, b.body)
	if err != nil && b.trades != nil && b.gateway.client.RefreshManifest(request.Context()).Version > manifest.Version { // It may register the file's kinds.
		err = tradefile.CheckFields(b.gateway.client.Manifest(), b.trades)
	}
	if err != nil {
		return err
	}
	var furtherInputCount int64
	for _, trade := range b.trades {
		furtherInputCount += int64(max(trade.CountInputs()-1, 0))
	}
	return b.reserveBytes(furtherInputCount * tradeInputBytes)
}

// reserveBytes tells a file that can never fit from one that must wait for others.
func (b *batchCall) reserveBytes(count int64) error {
	if neededBytes, limit := count+b.memory.reservedBytes.Load(), b.memory.limit.limit; neededBytes > limit {
		return fmt.Errorf("%w: it needs at least %d MiB of memory, and this gateway has %d MiB for requests; split it, or give the gateway more memory",
			client.ErrInvalidFile, neededBytes>>20, limit>>20)
	}
	return b.memory.reserveBytes(count)
}

// parseTradeFile reads body as the parameters of request say, and checks every field.
func parseTradeFile(manifest *proof.Manifest, request *http.Request, body []byte) ([]*tradefile.Trade, error) {
	query := request.URL.Query()
	mark, isValid := spreadsheet.ParseDecimalMark(query.Get("decimal"))
	if !isValid {
		return nil, wallet.NewInputError("decimal is %.64q, expected point or comma", query.Get("decimal"))
	}
	isLiteral, err := parseBoolean(request, "literal_numbers")
	if err != nil {
		return nil, err
	}
	trades, err := tradefile.Parse(bytes.NewReader(body), tradefile.Options{Encoding: query.Get("encoding"), DecimalMark: mark, LiteralNumbers: isLiteral})
	if err != nil {
		return nil, err
	}
	return trades, tradefile.CheckFields(manifest, trades)
}
