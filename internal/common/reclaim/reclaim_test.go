package reclaim_test

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"reflect"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

func TestRecordNeedsAProofOfItsOwnMessage(t *testing.T) {
	manifest, revoked := prooftest.NewManifest(3), symbolic.NewSigner("revoked")
	manifest.KeyChanges = []proof.KeyChange{proof.NewKeyChange(manifest.Network, proof.AuthorityHolder, revoked, manifest.AuthorityKey)}
	manifest.RevokedAuthorityKeys = []proof.RevokedAuthorityKey{{Key: revoked.PublicKey()}}
	keyring, chain := proof.NewKeyring(manifest, prooftest.NewKeyring(3).Verifier()), &prooftest.Chain{Ledger: 1}
	record := reclaim.Record{Author: 1, Message: []byte("settle")}
	certified := new(chain.ProveMessage(0, record.Message)).AppendTo(nil)
	encodeRelay := func(signer signing.Signer) []byte {
		request := message.Request{Kind: message.RequestAuthorityRelay, Payload: reclaim.EncodeStatements([]reclaim.Statement{{Author: 1, Message: record.Message}})}
		request.OperatorSignature = signer.Sign(request.ComputeID(keyring.Network()))
		return request.AppendTo(nil)
	}
	for name, test := range map[string]struct {
		supplied reclaim.Proof
		expected error
	}{
		"certified":            {reclaim.Proof{StatementProof: certified}, nil},
		"relayed":              {reclaim.Proof{Request: encodeRelay(prooftest.Authority)}, nil},
		"revoked key":          {reclaim.Proof{Request: encodeRelay(revoked)}, reclaim.ErrRevokedRelay},
		"empty":                {reclaim.Proof{}, proof.ErrInvalidProof},
		"other message":        {reclaim.Proof{StatementProof: new(chain.ProveMessage(0, []byte("return"))).AppendTo(nil)}, proof.ErrInvalidProof},
		"other author":         {reclaim.Proof{StatementProof: new((&prooftest.Chain{Ledger: 2}).ProveMessage(0, record.Message)).AppendTo(nil)}, proof.ErrInvalidProof},
		"replaced message":     {reclaim.Proof{StatementProof: bytes.Replace(new(chain.ProveMessage(0, []byte("return"))).AppendTo(nil), []byte("return"), record.Message, 1)}, proof.ErrInvalidProof},
		"relayed by other key": {reclaim.Proof{Request: encodeRelay(signature.NewSigner(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))))}, proof.ErrInvalidProof},
	} {
		answer, err := json.Marshal(test.supplied)
		err = cmp.Or(err, record.VerifyProof(keyring, answer))
		if !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
}

func TestTruncatedPreimagesAreRefused(t *testing.T) {
	order := &receipt.OrderSummary{Header: receipt.OrderHeader{Destination: 2}, ItemCount: 3}
	expected := reclaim.Preimage{Form: reclaim.FormReturned, State: prooftest.NewState(1, 1), Order: order, Position: receipt.Position{Item: 2, Index: 1}}
	payload := reclaim.EncodePreimages([]*reclaim.Preimage{&expected})
	actual, err := reclaim.ParsePreimages(payload)
	if err != nil || !reflect.DeepEqual(actual, []reclaim.Preimage{expected}) {
		t.Errorf("preimages are %+v with error %v, expected %+v", actual, err, expected)
	}
	for size := range payload {
		_, err = reclaim.ParsePreimages(payload[:size])
		if err == nil {
			t.Errorf("%d of %d bytes parse", size, len(payload))
		}
	}
}
