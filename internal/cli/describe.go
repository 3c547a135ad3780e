package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/internal/common/quote"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// describer writes receipts for people, with operator names and key names.
type describer struct {
	manifest *proof.Manifest
	keyNames map[receipt.PublicKey]string
}

func (env *environment) newDescriber(manifest *proof.Manifest) *describer {
	keyNames := map[receipt.PublicKey]string{}
	// Without names, owners appear as addresses.
	owners, _ := env.getProfile().ListNames()
	for _, owner := range owners {
		keyNames[owner.PublicKey] = owner.Name
	}
	return &describer{manifest: manifest, keyNames: keyNames}
}

func (s *session) newDescriber() *describer { return s.env.newDescriber(s.client.Manifest()) }

func (d *describer) describeOwner(owner receipt.PublicKey) string {
	if name, found := d.keyNames[owner]; found {
		return name
	}
	return owner.Address().String()
}

func (d *describer) describeStatus(view *message.ReceiptView) string {
	status := view.Status.String()
	switch {
	case view.Status == message.StatusOutgoing || view.Status == message.StatusMoved:
		status += " to " + d.manifest.DescribeLedger(view.MovedTo)
	case view.Status == message.StatusConsumed:
		status += " by a merge or split at " + d.manifest.DescribeLedger(view.MovedTo)
	case view.Confirmed:
		status += ", confirmed"
	case view.Status == message.StatusActive:
		status += ", not yet confirmed"
	}
	if !view.TaintedBy.IsEmpty() {
		status += ", TAINTED"
	}
	if !view.Label.DisputedBy.IsEmpty() {
		status += ", DISPUTED"
	}
	if view.State.Terms.HasLock() {
		status += ", LOCKED"
	}
	if view.State.Terms.HasFreeze() {
		status += ", FROZEN"
	}
	if view.Slot != receipt.NoSlot {
		status += "; its ID has several records there, and this one has the slot key " + view.ComputeKey().String()
	}
	return status
}

// describeTerms returns one phrase for each of the lock, the freeze and the warrant of an indivisible lot.
func (d *describer) describeTerms(terms *receipt.Terms) []string {
	phrases := termsform.NewTerms(terms).Describe(d.describeOwner)
	if terms.IsIndivisible() {
		phrases = append(phrases, "indivisible lot of warrant "+quote.FormatText(terms.Warrant))
	}
	return phrases
}

// writeTableWithTerms is writeTable with a last column for the terms of each row, unless all of terms are nil.
func (d *describer) writeTableWithTerms(output io.Writer, header []string, rows [][]string, terms []*receipt.Terms) {
	if slices.ContainsFunc(terms, func(rowTerms *receipt.Terms) bool { return rowTerms != nil }) {
		header = append(header, "TERMS")
		for index := range rows {
			rows[index] = append(rows[index], strings.Join(d.describeTerms(terms[index]), "; "))
		}
	}
	writeTable(output, header, rows)
}

func (d *describer) describeBacking(kind string, backing receipt.Backing) []string {
	shares := make([]string, len(backing))
	for index, share := range backing {
		shares[index] = d.manifest.FormatQuantity(kind, share.Quantity) + " at " + d.manifest.DescribeLedger(share.Issuer)
	}
	return shares
}

// appendRows appends one row per value, with name in the first.
func appendRows(rows [][]string, name string, values ...string) [][]string {
	for _, value := range values {
		rows, name = append(rows, []string{name, value}), ""
	}
	return rows
}

// writeReceipt writes all fields of view and of warrant, which may be nil.
func (d *describer) writeReceipt(output io.Writer, view *message.ReceiptView, warrant *message.WarrantDetails) {
	state := &view.State
	rows := [][]string{{"Receipt", state.ID.String()}, {"Status", d.describeStatus(view)}}
	if view.Status != message.StatusUnknown {
		rows = appendRows(rows, "Version", strconv.FormatUint(state.Version, 10))
	}
	if view.OrderID != (receipt.OrderID{}) {
		rows = appendRows(rows, "Open order", view.OrderID.String())
	}
	if view.HasState() {
		kind := d.manifest.GetBalanceKind(view)
		rows = appendRows(rows, "Kind", kind)
		rows = appendRows(rows, "Quantity", d.manifest.FormatQuantity(kind, state.Backing.Total()))
		rows = appendRows(rows, "Backing", d.describeBacking(kind, state.Backing)...)
		rows = appendRows(rows, "Owner", d.describeOwner(state.Owner))
		if _, hasName := d.keyNames[state.Owner]; hasName {
			rows = appendRows(rows, "", state.Owner.Address().String())
		}
		rows = appendRows(rows, "Terms", d.describeTerms(state.Terms)...)
	}
	if view.Status.IsLive() {
		rows = appendRows(rows, "Controller", d.manifest.DescribeLedger(state.Controller))
		rows = appendRows(rows, "Label", display.DescribeLedgers(d.manifest, view.Label.Ledgers()))
		for _, edge := range view.Label.Edges() {
			rows = appendRows(rows, "", d.manifest.DescribeLedger(edge.From)+" -> "+d.manifest.DescribeLedger(edge.To))
		}
	}
	if warrant != nil {
		rows = appendRows(rows, "Warrant", warrant.Number)
		for _, attribute := range warrant.Attributes {
			rows = appendRows(rows, "", attribute.Name+": "+attribute.Value)
		}
	}
	writeTable(output, nil, rows)
	if view.Status.IsLive() {
		fmt.Fprintf(output, "\n%s\n", strings.Join(display.ExplainTrust(d.manifest, view), "\n"))
	}
}

// writeReceiptTable writes one line per view.
func (d *describer) writeReceiptTable(output io.Writer, views []*message.ReceiptView) {
	rows, terms := make([][]string, len(views)), make([]*receipt.Terms, len(views))
	for index, view := range views {
		state, kind := &view.State, d.manifest.GetBalanceKind(view)
		terms[index] = state.Terms
		rows[index] = []string{
			state.ID.String(), kind, d.manifest.FormatQuantity(kind, state.Backing.Total()), d.describeOwner(state.Owner),
			d.manifest.DescribeLedger(state.Controller), view.Label.Ledgers().String(), d.describeStatus(view),
		}
	}
	d.writeTableWithTerms(output, []string{"RECEIPT", "KIND", "QUANTITY", "OWNER", "CONTROLLER", "LABEL", "STATUS"}, rows, terms)
}
