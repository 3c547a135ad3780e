package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Payment gives a quantity of cash or metal from one owner to another. The wallet selects the receipts.
type Payment struct {
	FromOwner string `json:"from_owner"`
	ToOwner   string `json:"to_owner"`
	Kind      string `json:"kind"`
	Quantity  string `json:"quantity"`
	// Holder, unless empty, selects among the receipts that FromOwner has locked to it, and signs instead.
	Holder string `json:"holder"`
	// FromLedger, unless empty, is the only ledger to select at.
	FromLedger LedgerName `json:"from_ledger"`
}

// QuantityTerms are the fields by which a Transfer selects receipts. omitzero keeps the idempotency fingerprints of operations without them.
type QuantityTerms struct {
	// Kind and Quantity replace the IDs. Holder is that of a Payment.
	Kind     string `json:"kind,omitzero"`
	Quantity string `json:"quantity,omitzero"`
	Holder   string `json:"holder,omitzero"`
	// PayKind and PayAmount are what the new owner pays the seller in the same order.
	PayKind   string `json:"pay_kind,omitzero"`
	PayAmount string `json:"pay_amount,omitzero"`
	// IsExcluded is client.Options.IsExcluded.
	IsExcluded func(receipt.ID) bool `json:"-"`
}

// ListPayments returns the parts of t for which receipts are selected. It takes a t that passes CheckSyntax.
func (t *Transfer) ListPayments() (payments []Payment) {
	if len(t.FromOwner) == 0 {
		return nil
	}
	seller := t.FromOwner[0]
	if t.Kind != "" {
		payments = append(payments, Payment{seller, cmp.Or(string(t.ToOwner), seller), t.Kind, t.Quantity, t.Holder, t.FromLedger})
	}
	if t.PayKind != "" {
		payments = append(payments, Payment{FromOwner: string(t.ToOwner), ToOwner: seller, Kind: t.PayKind, Quantity: t.PayAmount})
	}
	return payments
}

// GetQuantityTerms returns nil unless the wallet selects inputs for operation.
func GetQuantityTerms(operation Operation) *QuantityTerms {
	var terms *QuantityTerms
	switch typed := operation.(type) {
	case *Transfer:
		terms = &typed.QuantityTerms
	case *Merge:
		terms = &typed.QuantityTerms
	}
	if terms == nil || terms.Kind == "" && terms.PayKind == "" {
		return nil
	}
	return terms
}

// checkQuantityTerms rejects each combination of fields that t would ignore in part.
func (t *Transfer) checkQuantityTerms(isMerge bool) error {
	hasPayment := t.PayKind != "" || t.PayAmount != ""
	return findConflict([]fieldConflict{
		{isMerge && (t.Quantity != "" || t.Holder != "" || hasPayment), "a merge excludes quantity, holder, pay_kind and pay_amount"},
		{isMerge && t.Kind != "" && t.ToOwner != "", "a merge by kind keeps the owner, so it excludes to_owner"},
		{!isMerge && (t.Kind == "") != (t.Quantity == ""), "expected both kind and quantity, or neither"},
		{t.Kind != "" && (len(t.Receipts) > 0 || t.ExpectedVersion != nil), "kind selects the receipts, so it excludes their IDs and expected_version"},
		{t.Kind == "" && t.Holder != "", "holder needs kind and quantity"},
		{(t.PayKind == "") != (t.PayAmount == ""), "expected both pay_kind and pay_amount, or neither"},
		{(t.Kind != "" || hasPayment) && len(t.FromOwner) != 1, "kind and pay_kind need exactly one from_owner"},
		{hasPayment && t.ToOwner == "", "pay_kind needs to_owner, who pays"},
	})
}

type fieldConflict struct {
	isPresent bool
	text      string
}

func findConflict(conflicts []fieldConflict) error {
	for _, conflict := range conflicts {
		if conflict.isPresent {
			return newValueError(errors.New(conflict.text))
		}
	}
	return nil
}

func (p *Payment) parseQuantity(manifest *proof.Manifest) (uint64, error) {
	if err := cmp.Or(requireField("from_owner", p.FromOwner), requireField("to_owner", p.ToOwner), requireField("kind", p.Kind)); err != nil {
		return 0, err
	}
	return parseQuantity(manifest, manifest.NormalizeKind(p.Kind), p.Quantity)
}

func (w *Wallet) resolvePayments(ctx context.Context, payments []Payment) ([]client.Payment, error) {
	resolved := make([]client.Payment, len(payments))
	for index := range payments {
		payment, target := &payments[index], &resolved[index]
		var err error
		target.Quantity, err = payment.parseQuantity(w.getManifestForQuantity(ctx, payment.Kind, payment.Quantity))
		if err == nil {
			target.To, err = w.ParseOwner(payment.ToOwner)
		}
		if err == nil {
			target.Source, err = w.resolveSource(payment)
		}
		if err != nil {
			return nil, err
		}
	}
	return resolved, nil
}

// resolveSource fails unless w may list the source, because an order or an error would reveal its receipts.
func (w *Wallet) resolveSource(payment *Payment) (source client.Source, err error) {
	source.Kind = payment.Kind
	if payment.FromLedger != "" {
		ledger, err := w.ParseLedger(payment.FromLedger)
		if err != nil {
			return source, err
		}
		source.Ledgers = label.NewSet(ledger)
	}
	scope := &source.Owner
	scope.PublicKey, err = w.parseCurrentOwner(payment.FromOwner)
	if err == nil && payment.Holder != "" {
		scope = &source.Holder
		scope.PublicKey, err = w.ParseOwner(payment.Holder)
	}
	if err != nil {
		return source, err
	}
	if !w.MayFollow(scope.PublicKey) {
		return source, fmt.Errorf("%w: the token may not list the receipts of %v", ErrSignerNotAllowed, scope.PublicKey.Address())
	}
	scope.Signer, err = w.findPartialSigner(scope.PublicKey, nil)
	if errors.Is(err, identity.ErrKeyNotFound) {
		scope.Signer, err = nil, nil // An auditor or an operator needs none.
	}
	return source, err
}

func (m *Merge) buildConsolidation(ctx context.Context, w *Wallet, resolved *resolvedTransfer) (*client.Request, error) {
	source, err := w.resolveSource(&Payment{FromOwner: m.FromOwner[0], Kind: w.Client.RefreshManifest(ctx).NormalizeKind(m.Kind), FromLedger: m.FromLedger})
	if err != nil {
		return nil, err
	}
	request, err := w.Client.BuildConsolidation(ctx, source, resolved.destination, resolved.options)
	if err != nil {
		return nil, err
	}
	return w.signOrder(ctx, request)
}
