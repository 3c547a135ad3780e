package query

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// scanStepSize is the number of table slots between two checks of a page's size.
const scanStepSize = auditquery.ScanRangeSize / 128

func (s *Service) handleReceiptScan(q request, scan auditquery.ReceiptScan) (response, error) {
	page := auditquery.Page{Height: s.config.Engine.GetReadPoint().Height, Cursor: scan.Cursor}
	var buffer []byte
	addView := func(view *message.ReceiptView) {
		q.meter.work += recordCost
		if start := len(buffer); scan.Ledger == nil || view.Label.Ledgers().Contains(*scan.Ledger) {
			buffer = view.AppendTo(buffer)
			page.Items = append(page.Items, buffer[start:])
		}
	}
	for isFull := false; !isFull && !page.IsLast; {
		start := page.Cursor
		page.Cursor += scanStepSize - start%scanStepSize
		page.IsLast = s.config.Ledger.ScanReceiptRange(scan.Window, start, page.Cursor, addView)
		q.meter.addWork(scanStepSize, keyCost)
		isFull = page.Cursor%auditquery.ScanRangeSize == 0 || len(buffer) >= auditquery.PageBytes
	}
	return response{build: func() ([]byte, error) { return page.Encode(), nil }}, nil
}

func (s *Service) handleHoldings(q request, parameters api.HoldingsQuery) (response, error) {
	err := s.checkHeight(parameters.MinHeight)
	if err != nil {
		return response{}, err
	}
	slotCount := parameters.Window.HoldingsRangeSlots()
	start := uint64(parameters.RangeIndex) * slotCount
	owned := s.config.Ledger.ListOwnedIDs(&parameters, start, start+slotCount)
	q.meter.addWork(int(slotCount/api.HoldingsRangeSize), holdingsRangeCost)
	q.meter.addWork(owned.KeyCount-owned.RecordCount, keyCost)
	q.meter.addWork(owned.RecordCount, recordCost)
	return newJSONResponse(api.HoldingsResult{ReceiptIDs: owned.Keys, IsLastRange: owned.IsLastRange}), nil
}

// handleRegistration needs no role: the client must already know the whole state.
func (s *Service) handleRegistration(q request) (response, error) {
	value, err := receipt.ParseState(q.body)
	if err != nil {
		return response{}, newError(api.ErrorCode_INVALID, "state: %v", err)
	}
	return newJSONResponse(s.config.Ledger.IsRegistered(&value)), nil
}

func (s *Service) handleInputs(q request) (response, error) {
	var id receipt.OrderID
	reader, status := codec.NewReader(q.body), api.InputsResting
	reader.ReadInto(id[:])
	for count := 0; count < api.MaxQueriedInputs && reader.Len() > 0 && reader.Err() == nil; count++ {
		var input receipt.State
		reader.Advance(input.DecodeAt(reader.Position()))
		if reader.Err() == nil && !s.config.Ledger.IsRegistered(&input) {
			status = api.InputsSpent
		}
	}
	if err := reader.Finish(); err != nil {
		return response{}, newError(api.ErrorCode_INVALID, "order ID and states: %v", err)
	}
	height, isOpen := s.config.Ledger.FindRegistration(id)
	if _, decision := s.config.Ledger.FindDecision(id); height > 0 || isOpen || decision == state.DecisionSettled {
		status = api.InputsTaken
	}
	return newJSONResponse(status), nil
}
