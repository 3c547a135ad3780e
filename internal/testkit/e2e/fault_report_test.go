package e2e

import (
	"bytes"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/identity"
)

func TestIdleStreamLearnsOfFaultyLedger(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "2")
	credentials, err := identity.Profile{Directory: user.directory}.LoadCredentials()
	requireNoError(t, err)
	stream, err := openStream(t, network.Manifest, credentials)
	requireNoError(t, err)
	requireNoError(t, stream.Send(&api.RequestBatch{Queries: []*api.Query{{Tag: 1, Kind: api.QueryStatus}}}))
	_, err = stream.Recv()
	requireNoError(t, err)

	user.runCommand("evidence", "declare", "1", "--reason", "test", "--yes")
	response, err := stream.Recv()
	requireNoError(t, err)
	if !bytes.Equal(response.FaultyLedgers, []byte{1}) {
		t.Fatalf("faulty_ledgers is %v, expected [1]", response.FaultyLedgers)
	}
}
