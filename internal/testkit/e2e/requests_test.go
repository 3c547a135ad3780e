package e2e

import (
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/api/service"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// openStream connects to replica 0 of ledger 0 without the SDK's own checks.
func openStream(t *testing.T, manifest *proof.Manifest, clientCredentials identity.Credentials) (service.Replica_ExchangeClient, error) {
	config := identity.NewClientTLSConfig(proof.NewKeyring(manifest, nil), clientCredentials, proof.ReplicaID{})
	if clientCredentials.Certificate == nil {
		config.GetClientCertificate = nil
	}
	connection, err := grpc.NewClient(manifest.Ledgers[0].Replicas[0].Address, grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithDefaultCallOptions(
			grpc.ForceCodec(service.Codec{}), grpc.MaxCallRecvMsgSize(api.MaxResponseBatchBytes)))
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return service.NewReplicaClient(connection).Exchange(newContext(t))
}

func exchangeBatch(t *testing.T, manifest *proof.Manifest, clientCredentials identity.Credentials, batch *api.RequestBatch) (*api.ResponseBatch, error) {
	stream, err := openStream(t, manifest, clientCredentials)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(batch) // Recv reports the cause of a failure.
	return stream.Recv()
}

func newSubmitBatch(encoded []byte) *api.RequestBatch {
	return &api.RequestBatch{Submits: []*api.Submit{{Tag: 1, Request: encoded}}}
}

func issueCredentials(t *testing.T, authorityKey ed25519.PrivateKey, subject identity.Client) identity.Credentials {
	key := identity.GenerateKey()
	subject.PublicKey = identity.GetPublicKey(key)
	certificate, err := identity.IssueCertificate(authorityKey, subject)
	requireNoError(t, err)
	return identity.Credentials{Certificate: certificate, Key: key}
}

func TestBadRequestsChangeNothing(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "2")
	holder, manifest, files := user.newOwner(), network.Manifest, identity.Profile{Directory: user.directory}
	state := holder.issueReceipt(0)
	valid := holder.signTransfer(state, 1)
	encoded := valid.AppendTo(nil)
	validCredentials, credentialsErr := files.LoadCredentials()
	authorityKey, keyErr := files.LoadKey(identity.AuthorityKeyName)
	requireNoError(t, errors.Join(credentialsErr, keyErr))

	t.Run("invalid entries", func(t *testing.T) {
		missigned := holder.signTransfer(state, 1)
		missigned.Signatures[0].Signature[0] ^= 1
		selfIssued := holder.buildIssue(0, 1)
		selfIssued.SignAsOperator(holder.signer)
		for name, test := range map[string]struct {
			batch        *api.RequestBatch
			expectedText string
		}{
			"empty":             {newSubmitBatch(nil), "malformed"},
			"truncated":         {newSubmitBatch(encoded[:len(encoded)/2]), "malformed"},
			"trailing byte":     {newSubmitBatch(append(valid.AppendTo(nil), 0)), "trailing"},
			"oversized":         {newSubmitBatch(append(valid.AppendTo(nil), make([]byte, message.MaxRequestSize)...)), "limit is"},
			"unsigned order":    {newSubmitBatch(holder.buildTransfer(state, 1).AppendTo(nil)), "signature"},
			"altered signature": {newSubmitBatch(missigned.AppendTo(nil)), "signature"},
			"issue by an owner": {newSubmitBatch(selfIssued.AppendTo(nil)), "signature"},
			"short order ID":    {&api.RequestBatch{Watches: []*api.Watch{{Tag: 1, OrderId: []byte{1}}}}, "32"},
			"short receipt ID":  {&api.RequestBatch{Reads: []*api.Read{{Tag: 1, ReceiptIds: []byte{1}}}}, "16"},
			"unknown query":     {&api.RequestBatch{Queries: []*api.Query{{Tag: 1, Kind: "weather"}}}, "weather"},
		} {
			t.Run(name, func(t *testing.T) {
				// The oversized request uses up its certificate's budget of invalid bytes, so each case has its own.
				subject := identity.Client{Network: manifest.Network, Name: "seller", Role: identity.RoleParticipant, Expiry: time.Now().Add(time.Hour)}
				response, err := exchangeBatch(t, manifest, issueCredentials(t, authorityKey, subject), test.batch)
				if err != nil || len(response.Errors) != 1 || response.Errors[0].Code != api.ErrorCode_INVALID {
					t.Fatalf("response is %v with error %v, expected one INVALID entry", response, err)
				}
				requireContains(t, response.Errors[0].Text, test.expectedText)
			})
		}
	})

	t.Run("refused streams", func(t *testing.T) {
		subject := identity.Client{Network: manifest.Network, Name: "buyer", Role: identity.RoleAuditor, Expiry: time.Now().Add(time.Hour)}
		forged := issueCredentials(t, identity.GenerateKey(), subject)
		subject.Expiry = time.Now().Add(-time.Hour)
		for name, test := range map[string]struct {
			credentials  identity.Credentials
			request      []byte
			expectedCode codes.Code
			expectedText string
		}{
			"oversized batch":     {validCredentials, make([]byte, api.MaxRequestBatchBytes), codes.ResourceExhausted, "larger than max"},
			"other authority":     {forged, encoded, codes.Unauthenticated, "not issued by the authority"},
			"expired certificate": {issueCredentials(t, authorityKey, subject), encoded, codes.Unauthenticated, "expired"},
			"no certificate":      {identity.Credentials{}, encoded, codes.Unauthenticated, "no client certificate"},
			"other private key":   {identity.Credentials{Certificate: validCredentials.Certificate, Key: forged.Key}, encoded, codes.Unavailable, ""},
		} {
			t.Run(name, func(t *testing.T) {
				response, err := exchangeBatch(t, manifest, test.credentials, newSubmitBatch(test.request))
				if status.Code(err) != test.expectedCode {
					t.Fatalf("response is %v with error %v, expected code %v", response, err, test.expectedCode)
				}
				requireContains(t, err.Error(), test.expectedText)
			})
		}
	})

	t.Run("plain text", func(t *testing.T) {
		connection, err := net.Dial("tcp", manifest.Ledgers[0].Replicas[0].Address)
		requireNoError(t, err)
		defer connection.Close()
		_, err = connection.Write([]byte("GET / HTTP/1.1\r\n\r\n"))
		requireNoError(t, errors.Join(err, connection.SetDeadline(time.Now().Add(waitTimeout))))
		if _, err := io.ReadAll(connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the connection is open, expected the replica to close it")
		}
	})

	holder.requireActive(state)
	requireNoError(t, network.WaitUntilReady(newContext(t)))
	holder.requireSaved(valid)
}

// enrollClient gives user the manifest and a certificate from authority.
func enrollClient(authority, user profile, flags ...string) (certificatePath string) {
	authority.t.Helper()
	certificatePath = filepath.Join(authority.t.TempDir(), "client.pem")
	user.runCommand("manifest", "install", authority.joinPath("manifest.json"))
	authority.runCommand(append([]string{"certificate", "issue", user.runCommand("certificate", "request"), "--output", certificatePath}, flags...)...)
	user.runCommand("certificate", "install", certificatePath)
	return certificatePath
}

func TestRolesAndRevocation(t *testing.T) {
	t.Parallel()
	authority, network := startDevnet(t, "--ledgers", "2")
	buyer, operator := newProfile(t), newProfile(t)
	certificatePath := enrollClient(authority, buyer, "--name", "buyer")
	enrollClient(authority, operator, "--name", "operator", "--role", "operator", "--ledger", "Baltimore")
	id := authority.newOwner().issueReceipt(0).ID.String()
	requireContains(t, buyer.runCommand("show", id), "ACTIVE")
	for name, test := range map[string]struct {
		user     profile
		ledger   label.LedgerID
		expected error
	}{
		"participant":    {buyer, 0, client.ErrPermissionDenied},
		"other operator": {operator, 0, client.ErrPermissionDenied},
		"own operator":   {operator, 1, nil},
		"auditor":        {authority, 1, nil},
	} {
		_, err := test.user.openClient().QueryReplica(newContext(t), proof.ReplicaID{Ledger: test.ledger}, api.QueryBacklog, nil)
		if !errors.Is(err, test.expected) {
			t.Errorf("%s: backlog error is %v, expected %v", name, err, test.expected)
		}
	}

	buyerCredentials, err := identity.Profile{Directory: buyer.directory}.LoadCredentials()
	requireNoError(t, err)
	stream, err := openStream(t, network.Manifest, buyerCredentials)
	requireNoError(t, err)
	authority.runCommand("certificate", "revoke", certificatePath)
	authority.runCommand("manifest", "publish")
	if _, err := stream.Recv(); status.Code(err) != codes.Unauthenticated {
		t.Errorf("the open stream's error is %v, expected Unauthenticated", err)
	}
	requireContains(t, buyer.requireExitCode(1, "show", id).stderr, "revoked")
	authority.runCommand("manifest", "publish")

	// A restart keeps the revocation, even if manifest_file is out of date.
	authority.runCommand("devnet", "down")
	requireNoError(t, identity.WriteManifestFile(authority.joinPath("manifest.json"), network.Manifest))
	authority.runCommand("devnet", "up", "--detach")
	requireContains(t, buyer.requireExitCode(1, "show", id).stderr, "revoked")
	requireContains(t, operator.runCommand("show", id), "ACTIVE")
}
