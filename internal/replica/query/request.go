package query

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

func (s *Service) handleRequest(q request) (response, error) {
	return s.searchOrder(q, archive.FindRequest)
}

func (s *Service) handlePartialOrder(q request) (response, error) {
	return s.searchOrder(q, archive.FindPartialOrder)
}

func (s *Service) handleExport(q request) (response, error) {
	const idBytes = len(receipt.OrderID{})
	if len(q.body) != idBytes+1 {
		return response{}, newError(api.ErrorCode_INVALID, "order ID and source have %d bytes, expected %d", len(q.body), idBytes+1)
	}
	source := label.LedgerID(q.body[idBytes])
	q.body = q.body[:idBytes]
	return s.searchOrder(q, func(store archive.Store, network receipt.NetworkID, id receipt.OrderID) ([]byte, error) {
		return archive.FindExport(store, network, id, source)
	})
}

func (s *Service) searchOrder(q request, find func(archive.Store, receipt.NetworkID, receipt.OrderID) ([]byte, error)) (response, error) {
	const idBytes = len(receipt.OrderID{})
	if len(q.body) != idBytes {
		return response{}, newError(api.ErrorCode_INVALID, "order ID has %d bytes, expected %d", len(q.body), idBytes)
	}
	id, network := receipt.OrderID(q.body), s.config.Keyring.Network()
	return response{build: func() ([]byte, error) {
		wasCovered := archive.CoversOrder(q.meter, id)
		encoded, err := find(q.meter, network, id)
		if encoded == nil && err == nil {
			q.meter.needsOlderBlocks = !wasCovered || !archive.CoversOrder(q.meter, id)
			return nil, newError(api.ErrorCode_NOT_FOUND, "request %v is not in the archive", id)
		}
		return encoded, attachCode(api.ErrorCode_UNAVAILABLE, err)
	}}, nil
}
