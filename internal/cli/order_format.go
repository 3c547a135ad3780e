package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/receipt"
)

func describeMode(order *display.Order) string {
	switch {
	case order.IsEarlierRelease:
		return order.Mode
	case order.Mode == receipt.ModeFast.String():
		return order.Mode + " (the destination may settle it before the issuer has checked the inputs)"
	}
	return order.Mode + " (it settles only once each issuer has reserved its inputs)"
}

func (d *describer) appendApprovals(rows [][]string, title string, approvals []display.Approval) [][]string {
	for _, approval := range approvals {
		status := "complete"
		if approval.MissingCount > 0 {
			status = fmt.Sprintf("%d more must sign", approval.MissingCount)
		}
		rows = append(rows, []string{title, fmt.Sprintf("%s (%d of %d): %s", d.describeOwner(approval.Address.PublicKey()), approval.Threshold, len(approval.Members), status)})
		for _, member := range approval.Members {
			status = "not signed"
			if member.HasSigned {
				status = "signed"
			}
			rows = append(rows, []string{"  " + status, d.describeOwner(member.Address.PublicKey())})
		}
	}
	return rows
}

func (d *describer) writeOrder(output io.Writer, order *display.Order) {
	rows := [][]string{{"Order", order.OrderID.String()}, {"Reference", order.Reference}, {"Deadline", order.Deadline.Format(time.RFC3339)}}
	ledger, inputRole := d.manifest.DescribeLedger(order.Destination), "gives"
	if order.Items[0].Type == display.ItemTypeRedeem {
		rows, inputRole = appendRows(rows, "Redeemed at", ledger), "redeems"
	} else {
		trusted := "all ledgers"
		if !order.Trusted.IsEmpty() {
			trusted = display.DescribeLedgers(d.manifest, order.Trusted)
		}
		rows = append(rows, [][]string{
			{"Destination", ledger}, {"Issuers", display.DescribeLedgers(d.manifest, order.Issuers)}, {"Mode", describeMode(order)},
			{"Trusted", trusted}, {"Allow tainted", strconv.FormatBool(order.AllowTainted)},
		}...)
	}
	var inputs []receipt.State
	for _, item := range order.Items {
		inputs = append(inputs, item.Inputs...)
	}
	for _, signer := range order.MissingSigners {
		name := d.describeOwner(signer)
		if role := termsform.DescribeRole(d.manifest, inputs, signer); role != termsform.RoleOwner {
			name = role + ", " + name
		}
		rows = appendRows(rows, "Not signed by", name)
	}
	rows = d.appendApprovals(d.appendApprovals(rows, "Approval of", order.Approvals), "Cancellation by", order.CancelApprovals)
	writeTable(output, nil, rows)
	rows = nil
	var terms []*receipt.Terms
	appendStates := func(item, role string, states []receipt.State) {
		for _, state := range states {
			rows = append(rows, []string{
				item, d.describeOwner(state.Owner), role, state.Kind, strings.Join(d.describeBacking(state.Kind, state.Backing), " + "), state.ID.String(),
			})
			terms = append(terms, state.Terms)
		}
	}
	for index, item := range order.Items {
		appendStates(fmt.Sprintf("%d %s", index+1, cmp.Or(item.Change, item.Type)), inputRole, item.Inputs)
		appendStates("", "receives", item.Outputs)
	}
	fmt.Fprintln(output)
	d.writeTableWithTerms(output, []string{"ITEM", "OWNER", "", "KIND", "BACKING", "RECEIPT"}, rows, terms)
	d.writeNetChanges(output, order.NetChanges)
	for _, kind := range order.UnknownKinds {
		fmt.Fprintf(output, "\n%s\n", display.DescribeUnknownCode(d.manifest, kind))
	}
}

func (d *describer) writeNetChanges(output io.Writer, changes []display.NetChange) {
	var rows [][]string
	for _, change := range changes {
		text, isNegative := strings.CutPrefix(change.Text, "-")
		direction := "in"
		if isNegative {
			direction = "out"
		}
		rows = append(rows, []string{d.describeOwner(change.Owner.PublicKey()), direction, change.Kind, text})
	}
	if len(rows) > 0 {
		fmt.Fprintln(output)
		writeTable(output, []string{"NET FOR", "", "KIND", "QUANTITY"}, rows)
	}
}
