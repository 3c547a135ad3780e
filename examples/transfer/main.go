// Command transfer shows the Go SDK on a devnet with at least two ledgers: it
// issues receipts, settles one transfer with a blocking call and then pipelines
// a thousand.
//
//	tessera devnet up --ledgers 2 --detach
//	go run ./examples/transfer .tessera
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	issuer, destination = 0, 1
	pipelinedCount      = 1000
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: transfer PROFILE_DIRECTORY")
	}
	if err := runExample(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func runExample(profileDirectory string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	sdk, err := client.Open(profileDirectory)
	if err != nil {
		return err
	}
	defer sdk.Close()
	operator, err := client.LoadSigner(profileDirectory, sdk.Manifest().Ledgers[issuer].OperatorKey)
	if err != nil {
		return err
	}
	_, ownerKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	owner := client.NewSigner(ownerKey)

	warrants := make([]message.Warrant, 1+pipelinedCount)
	for index := range warrants {
		warrants[index] = message.Warrant{Number: rand.Text(), Kind: "copper/A", Quantity: 25 * receipt.Tonne, Owner: owner.PublicKey()}
	}
	issue := sdk.BuildIssue(issuer, warrants, client.Options{})
	issue.SignAsOperator(operator)
	issued, err := saveRequest(ctx, sdk, issue)
	if err != nil {
		return err
	}

	transfers := make([]*client.Request, len(issued))
	for index, view := range issued {
		transfers[index], err = sdk.BuildTransfer([]receipt.State{view.State}, destination, owner.PublicKey(), client.Options{})
		if err != nil {
			return err
		}
		transfers[index].Sign(owner)
	}
	moved, err := saveRequest(ctx, sdk, transfers[0])
	if err != nil {
		return err
	}
	fmt.Printf("receipt %v is at ledger %d with the label %v\n", moved[0].State.ID, moved[0].State.Controller, moved[0].Label)
	fmt.Printf("SAVED: %d of %d pipelined transfers\n", submitPipelined(ctx, sdk, transfers[1:]), pipelinedCount)
	return nil
}

func saveRequest(ctx context.Context, sdk *client.Client, request *client.Request) ([]message.ReceiptView, error) {
	switch outcome, err := sdk.Submit(ctx, request); {
	case err != nil:
		return nil, err
	case outcome.Status == client.Refused:
		return nil, fmt.Errorf("order %v was refused: %s", request.ID, outcome.Reason.Describe())
	case outcome.Status == client.Pending:
		return nil, fmt.Errorf("order %v is pending; submitting the same request again is safe", request.ID)
	case outcome.IsTrade():
		// The proof documents the trade after the ledgers have pruned it.
		_, err = sdk.SaveTradeProof(ctx, request, &outcome)
		return outcome.Receipts, errors.Join(err, sdk.VerifyTaint(ctx, &outcome))
	default:
		return outcome.Receipts, nil
	}
}

func submitPipelined(ctx context.Context, sdk *client.Client, requests []*client.Request) (savedCount int) {
	// The channel has room for every result, because a callback must not block.
	statuses := make(chan client.Status, len(requests))
	for _, request := range requests {
		sdk.SubmitAsync(ctx, request, func(outcome client.Outcome, _ error) { statuses <- outcome.Status })
	}
	for range requests {
		if <-statuses == client.Saved {
			savedCount++
		}
	}
	return savedCount
}
