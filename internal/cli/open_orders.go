package cli

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// These directories of a profile have order files, so that a command that gets an order ID needs no source that has the order.
const (
	// pendingDirectory has the submitted orders whose outcome is unknown.
	pendingDirectory = "pending"
	// draftDirectory has the orders that the profile has created or signed, until their deadlines.
	draftDirectory = "drafts"
)

const orderFileSuffix = ".json"

func (env *environment) getKeptOrderPath(directory string, id receipt.OrderID) string {
	return filepath.Join(env.directory, directory, id.String()+orderFileSuffix)
}

func (env *environment) keepOrder(directory string, network receipt.NetworkID, request *client.Request) error {
	encoded, err := client.EncodeOrderFile(network, request)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(env.getKeptOrderPath(directory, request.ID), encoded, 0o600)
}

// findKeptOrder returns nil unless directory has a valid file of order id.
func (env *environment) findKeptOrder(directory string, id receipt.OrderID) *client.Request {
	_, request, err := env.loadOrder(env.getKeptOrderPath(directory, id))
	if err != nil || request.ID != id {
		return nil
	}
	return request
}

// updatePendingOrder keeps request, which may be nil, while it is Pending.
func (s *session) updatePendingOrder(request *client.Request, status client.Status) {
	if request == nil || request.Kind != message.RequestOrder {
		return
	}
	if status != client.Pending {
		_ = os.Remove(s.env.getKeptOrderPath(pendingDirectory, request.ID)) // A remaining file has no effect.
	} else if err := s.env.keepOrder(pendingDirectory, s.client.Network(), request); err != nil {
		s.env.printProgress("Warning: the order was not written to the profile, so its proof may need its sources: %v", err)
	}
}

// keepDraft adds request to draftDirectory, and removes the expired orders there.
func (env *environment) keepDraft(network receipt.NetworkID, request *client.Request) {
	if request.Kind != message.RequestOrder {
		return
	}
	entries, _ := os.ReadDir(filepath.Join(env.directory, draftDirectory)) // A remaining file has no effect.
	for _, entry := range entries {
		id, err := receipt.ParseOrderID(strings.TrimSuffix(entry.Name(), orderFileSuffix))
		if err == nil && id.Deadline().Time().Before(time.Now()) {
			_ = os.Remove(env.getKeptOrderPath(draftDirectory, id))
		}
	}
	if err := env.keepOrder(draftDirectory, network, request); err != nil {
		env.printProgress("Warning: the order was not written to the profile, so 'tessera order cancel' needs its file: %v", err)
	}
}
