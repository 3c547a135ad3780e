package client

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/proof"
)

func TestRetirementIsKeptInTheProfile(t *testing.T) {
	network := startFakeNetwork(t)
	credentials := network.client.identity.Load().credentials
	config := Config{Manifest: network.client.Manifest(), Certificate: credentials.Certificate, Key: credentials.Key, ProfileDirectory: t.TempDir()}
	first, err := New(config)
	requireNoError(t, err)
	first.adoptRetirements([][]byte{proof.NewRetirement(network.authority, first.Network(), destinationLedger, "test").AppendTo(nil)})
	first.Close()

	second, err := New(config)
	requireNoError(t, err)
	defer second.Close()
	request, _ := network.newTransfer(t)
	_, err = second.Submit(newContext(t, pendingTimeout), request)
	if !errors.Is(err, ErrLedgerRetired) {
		t.Errorf("error is %v, expected %v, although no replica reports the retirement", err, ErrLedgerRetired)
	}
}
