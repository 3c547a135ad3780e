package proof

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/identifier"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Limits of the registered kinds.
const (
	MaxKinds    = 256
	MaxDecimals = 9
)

// InvalidKindPrefix precedes the kind under which clients show a state that fails Manifest.CheckKind.
const InvalidKindPrefix = "invalid:"

// UnverifiedKindPrefix precedes the kind under which clients sum cash that may be forged. See Manifest.GetBalanceKind.
const UnverifiedKindPrefix = "unverified:"

// IsKindCode reports whether kind has the form of a registered kind's code. No result of receipt.NormalizeKind
// has it, so a registration does not change the unit of the metal that was issued under any such name.
func IsKindCode(kind string) bool {
	return len(kind) >= 3 && len(kind) <= 12 && kind[0] >= 'A' && kind[0] <= 'Z' &&
		!strings.ContainsFunc(kind, func(r rune) bool { return (r < 'A' || r > 'Z') && (r < '0' || r > '9') })
}

// KindInfo registers a kind that is not metal, such as a currency.
type KindInfo struct {
	// Code is the State.Kind of its receipts and the name of its unit, such as "USD".
	Code string `json:"kind"`
	// Decimals is 2 if a quantity counts hundredths of the unit.
	Decimals uint8 `json:"decimals"`
	// Issuers are the only ledgers that may issue it.
	Issuers label.Set `json:"issuers"`
}

// GetKind returns the registration whose code is exactly kind, or nil. m may be nil.
func (m *Manifest) GetKind(kind string) *KindInfo {
	for index := 0; m != nil && index < len(m.Kinds); index++ {
		if m.Kinds[index].Code == kind {
			return &m.Kinds[index]
		}
	}
	return nil
}

// FindKind is GetKind for a name in any letter case.
func (m *Manifest) FindKind(name string) *KindInfo {
	if m == nil || len(m.Kinds) == 0 {
		return nil
	}
	return m.GetKind(strings.ToUpper(identifier.Clean(name)))
}

// NormalizeKind returns the code of the registered kind called name, or else receipt.NormalizeKind(name).
func (m *Manifest) NormalizeKind(name string) string {
	if info := m.FindKind(name); info != nil {
		return info.Code
	}
	return receipt.NormalizeKind(name)
}

// RegisterKind adds kind, or adds its issuers to the registration of its code. The caller then signs m.
func (m *Manifest) RegisterKind(kind KindInfo) error {
	switch registered := m.GetKind(kind.Code); {
	case registered == nil:
		m.Kinds = append(m.Kinds, kind)
	case registered.Decimals != kind.Decimals:
		return fmt.Errorf("%w: decimals is %d, but %s is registered with %d, and a kind cannot change its unit", ErrInvalidManifest, kind.Decimals, kind.Code, registered.Decimals)
	default:
		registered.Issuers = registered.Issuers.Union(kind.Issuers)
	}
	return m.validateKinds()
}

// CheckKind returns why backing is not valid for kind: a registered kind has exactly one issuer, which is permitted.
func (m *Manifest) CheckKind(kind string, backing receipt.Backing) message.Reason {
	switch info := m.GetKind(kind); {
	case info == nil:
	case !backing.Issuers().IsSubsetOf(info.Issuers):
		return message.ReasonIssuerNotPermitted
	case len(backing) > 1:
		return message.ReasonMixedIssuers
	}
	return message.ReasonNone
}

// CheckOutputKinds returns the first of the outputs of order that fails CheckKind. A local split of a receipt with
// several issuers into parts with one passes, so that an owner can separate valid cash from the rest.
func (m *Manifest) CheckOutputKinds(order *receipt.Order, inputs, outputs []receipt.State) (message.Reason, *receipt.State) {
	if len(m.Kinds) == 0 {
		return message.ReasonNone, nil
	}
	for index := range outputs {
		output := &outputs[index]
		reason := m.CheckKind(output.Kind, output.Backing)
		if reason != message.ReasonNone && (!order.IsLocalSplit() || len(inputs[0].Backing) == 1 || len(output.Backing) > 1) {
			return reason, output
		}
	}
	return message.ReasonNone, nil
}

// MayIssue reports whether ledger may issue kind. A code that m lacks may be in a later manifest, so no ledger may.
func (m *Manifest) MayIssue(ledger label.LedgerID, kind string) bool {
	if info := m.FindKind(kind); info != nil {
		return info.Code == kind && info.Issuers.Contains(ledger)
	}
	return !IsKindCode(kind)
}

// GetDisplayKind returns the kind under which to show state. It has InvalidKindPrefix if state fails CheckKind.
func (m *Manifest) GetDisplayKind(state *receipt.State) string {
	if m.CheckKind(state.Kind, state.Backing) != message.ReasonNone {
		return InvalidKindPrefix + state.Kind
	}
	return state.Kind
}

// GetBalanceKind is GetDisplayKind for a current view. Any ledger can invent a state that names a permitted issuer,
// so live cash has UnverifiedKindPrefix while it is unconfirmed, disputed or tainted.
func (m *Manifest) GetBalanceKind(view *message.ReceiptView) string {
	kind := m.GetDisplayKind(&view.State)
	if isVerified := view.Confirmed && view.TaintedBy.IsEmpty() && view.Label.DisputedBy.IsEmpty(); !isVerified && view.Status.IsLive() && m.GetKind(kind) != nil {
		return UnverifiedKindPrefix + kind
	}
	return kind
}

func (m *Manifest) appendKinds(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(m.Kinds))
	for _, kind := range m.Kinds {
		buffer = kind.Issuers.AppendTo(append(codec.AppendString(buffer, kind.Code), kind.Decimals))
	}
	return buffer
}

func (m *Manifest) validateKinds() error {
	if len(m.Kinds) > MaxKinds {
		return fmt.Errorf("%w: kinds has %d entries, limit is %d", ErrInvalidManifest, len(m.Kinds), MaxKinds)
	}
	for index, kind := range m.Kinds {
		switch {
		case !IsKindCode(kind.Code):
			return fmt.Errorf("%w: kind is %.64q, expected a code such as USD: 3 to 12 capital letters and digits, starting with a letter", ErrInvalidManifest, kind.Code)
		case m.GetKind(kind.Code) != &m.Kinds[index]:
			return fmt.Errorf("%w: kind %s is registered twice", ErrInvalidManifest, kind.Code)
		case kind.Decimals > MaxDecimals:
			return fmt.Errorf("%w: decimals of %s is %d, limit is %d", ErrInvalidManifest, kind.Code, kind.Decimals, MaxDecimals)
		case kind.Issuers.IsEmpty() || !kind.Issuers.IsSubsetOf(label.NewRangeSet(len(m.Ledgers))):
			return fmt.Errorf("%w: issuers of %s is %v, expected at least one of the %d ledgers", ErrInvalidManifest, kind.Code, kind.Issuers, len(m.Ledgers))
		}
	}
	return nil
}

// keepsKinds reports whether next has each kind of m, with its decimals and at least its issuers.
func (m *Manifest) keepsKinds(next *Manifest) bool {
	return !slices.ContainsFunc(m.Kinds, func(before KindInfo) bool {
		after := next.GetKind(before.Code)
		return after == nil || after.Decimals != before.Decimals || !before.Issuers.IsSubsetOf(after.Issuers)
	})
}
