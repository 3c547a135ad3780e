package cli

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/inprocess"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

type observedWriter struct {
	text        bytes.Buffer
	beforeWrite func()
}

func (w *observedWriter) Write(data []byte) (int, error) {
	w.beforeWrite()
	return w.text.Write(data)
}

func TestTotalsOfLongHoldingsCountAMergeOnce(t *testing.T) {
	const receiptCount = 60
	sdk, profile := inprocess.StartLedgers(t, devnet.Options{LedgerCount: 1})
	owner, warrants := client.NewSigner(identity.GenerateKey()), make([]message.Warrant, receiptCount)
	for index := range warrants {
		warrants[index] = message.Warrant{Number: fmt.Sprint("W-", index), Kind: "zinc/A", Quantity: receipt.Tonne, Owner: owner.PublicKey()}
	}
	operator, err := profile.FindKey(sdk.Manifest().Ledgers[0].OperatorKey)
	if err != nil {
		t.Fatal(err)
	}
	issue := sdk.BuildIssue(0, warrants, client.Options{})
	issue.SignAsOperator(client.NewSigner(operator.Key))
	issued, err := sdk.Submit(t.Context(), issue)
	var states []receipt.State
	for _, view := range issued.Receipts {
		states = append(states, view.State)
	}
	merge, buildErr := sdk.BuildMerge(states, 0, owner.PublicKey(), client.Options{})
	if err := errors.Join(err, buildErr); err != nil {
		t.Fatal(err)
	}
	merge.Sign(owner)
	for _, mergedCount := range []int{0, receiptCount} {
		output := observedWriter{beforeWrite: sync.OnceFunc(func() {
			if mergedCount == 0 {
				return
			}
			if outcome, err := sdk.Submit(t.Context(), merge); outcome.Status != client.Saved {
				t.Errorf("the merge is %v with error %v, expected SAVED", outcome.Status, err)
			}
		})}
		parts := &holdingsReader{client: sdk, owner: client.Owner{PublicKey: owner.PublicKey(), Signer: owner}, ledgers: label.NewSet(0), timeout: time.Minute, maxPartSize: 8}
		err := (&describer{manifest: sdk.Manifest()}).writeHoldings(t.Context(), &output, parts)
		_, totals, _ := strings.Cut(output.text.String(), "Receipts: ")
		if expected := fmt.Sprintf("%d\nzinc/A: %d t\n", max(receiptCount-mergedCount, 1), receiptCount); err != nil || totals != expected || parts.isInexact != (mergedCount > 0) {
			t.Errorf("%d merged receipts: the totals are %q with isInexact %t and error %v, expected %q", mergedCount, totals, parts.isInexact, err, expected)
		}
	}
}
