package retirement

import (
	"bytes"
	"context"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/message"
)

// fetchRegistrations adds the preimages and statements that the issuer keeps in its state, if its archive may lack some.
func (s *archiveScan) fetchRegistrations(ctx context.Context) error {
	if !s.isPruned() || !s.progress[s.ledger].KeepsExports {
		return nil
	}
	for query := (reclaim.RegistrationsQuery{Retired: s.retired}); ; {
		page, err := queryLedger[[]reclaim.Registration](ctx, s.Network, s.ledger, reclaim.QueryRegistrations, query)
		if err != nil || len(page) == 0 {
			return err
		}
		candidates := make([]candidate, len(page))
		for index := range page {
			candidates[index], err = s.addRegistration(&page[index])
			if err != nil {
				return err
			}
			digest := candidates[index].digest
			if bytes.Compare(digest[:], query.After) <= 0 {
				return fmt.Errorf("a registration has digest %x, expected one above %x", digest[:], query.After)
			}
			query.After = digest[:]
		}
		err = s.addRegisteredDigests(ctx, candidates)
		if err != nil {
			return err
		}
	}
}

// addRegistration adds the statements of registration, and returns its digest. They have no witnesses, so none is relayed.
func (s *archiveScan) addRegistration(registration *reclaim.Registration) (candidate, error) {
	preimage, err := reclaim.ParsePreimage(registration.Preimage)
	if err != nil {
		return candidate{}, err
	}
	digest, orderID := preimage.ComputeDigest(s.Keyring.Network())
	author, _ := preimage.GetLedgers()
	if kept, err := transition.ParseStatement(s.Keyring.Network(), author, registration.Statement); err == nil && kept.Kind.IsStatement() {
		s.statements = append(s.statements, &statement{Statement: kept, isOpen: true, isFromRegistration: true})
		if registration.HasRestore && kept.Kind == message.KindExport {
			s.statements = append(s.statements, buildStatement(message.KindRestore, author, kept.OrderID, kept.Order, kept.States, nil))
		}
	}
	return candidate{digest, preimage.Form, &preimage.State, preimage.Position, newSummarySource(orderID, preimage.Order)}, nil
}
