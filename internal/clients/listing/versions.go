package listing

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// HeldVersion is a receipt version at a controller.
type HeldVersion struct {
	message.ReceiptVersion
	Controller label.LedgerID
}

// GetVersion returns the ID and the version of view.
func GetVersion(view *message.ReceiptView) message.ReceiptVersion {
	return message.ReceiptVersion{ID: view.State.ID, Version: view.State.Version}
}

// AppendConsumedVersions appends the versions that an event of ledger consumes, starting with its Inputs.
func AppendConsumedVersions(consumed []HeldVersion, ledger label.LedgerID, event *message.Event) []HeldVersion {
	for _, input := range event.Inputs {
		consumed = append(consumed, HeldVersion{input.ReceiptVersion, input.Source})
	}
	for index := range event.Receipts {
		switch held := (HeldVersion{GetVersion(&event.Receipts[index]), ledger}); event.Kind {
		case message.EventRestored:
			held.Version--
			consumed = append(consumed, held)
		case message.EventRedeemed:
			consumed = append(consumed, held)
		default:
		}
	}
	return consumed
}
