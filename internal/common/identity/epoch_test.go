package identity

import (
	"crypto/tls"
	"errors"
	"math"
	"net"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// replaceFirstKey returns a change to epoch whose encoding has the largest size that decodes.
func (n *testNetwork) replaceFirstKey(epoch uint32) *proof.EpochChange {
	const treeDepth = 30
	newKey, event := GenerateKey(), message.Event{Kind: message.EventKeysChanged, Epoch: epoch}
	for index, key := range n.replicaKeys {
		event.Keys[index] = GetPublicKey(key)
	}
	event.Keys[0] = GetPublicKey(newKey)
	path := proof.MerklePath{Index: 1<<treeDepth - 1, LeafCount: 1 << treeDepth, Hashes: make([]proof.Hash, treeDepth)}
	change := &proof.EpochChange{Event: event.AppendTo(nil), Path: path}
	header, certificate := &change.Certified.Header, &change.Certified.Certificate
	header.Epoch, header.Height, certificate.View = epoch-1, 1<<61+uint64(epoch), math.MaxUint64
	header.EventsRoot, _ = merkle.ComputeRootFromPath(proof.HashEvent(change.Event), path.Index, path.LeafCount, path.Hashes)
	for index, key := range n.replicaKeys {
		certificate.AddSignature(uint8(index), signature.NewSigner(key).Sign(proof.VoteDigest(certificate.View, header.Hash())))
	}
	n.replicaKeys[0] = newKey
	return change
}

func TestLongestEpochChainFitsHandshake(t *testing.T) {
	const lastEpoch = proof.MaxEpochs - 1
	network := newTestNetwork()
	keyring := proof.NewKeyring(network.manifest, nil)
	for epoch := uint32(1); epoch <= lastEpoch; epoch++ {
		requireNoError(t, keyring.AddEpochChange(network.replaceFirstKey(epoch)))
	}
	t.Logf("the chain has %d bytes", len(keyring.EncodeEpochChain(0)))
	listener := &Replica{Keyring: keyring, Key: network.replicaKeys[0]}
	// The dialer learns the chain from the listener, and then presents it too.
	dialer := &Replica{Keyring: proof.NewKeyring(network.manifest, nil), ID: proof.ReplicaID{Index: 1}, Key: network.replicaKeys[1]}
	listenerEnd, dialerEnd := net.Pipe()
	dialResult := make(chan error, 1)
	go func() {
		defer dialerEnd.Close()
		dialResult <- tls.Client(dialerEnd, dialer.NewDialConfig(listener.ID)).Handshake()
	}()
	// An unbuffered pipe deadlocks if one side sends an alert while the other writes.
	requireNoError(t, listenerEnd.SetDeadline(time.Now().Add(20*time.Second)))
	listenErr := tls.Server(listenerEnd, listener.NewListenConfig()).Handshake()
	requireNoError(t, errors.Join(listenErr, listenerEnd.Close(), <-dialResult))
	if epoch := dialer.Keyring.CurrentEpoch(0); epoch != lastEpoch {
		t.Errorf("the dialer's epoch is %d, expected %d", epoch, lastEpoch)
	}
	if err := keyring.AddEpochChange(network.replaceFirstKey(lastEpoch + 1)); !errors.Is(err, proof.ErrInvalidProof) {
		t.Errorf("change to epoch %d: error is %v, expected ErrInvalidProof", lastEpoch+1, err)
	}
}
