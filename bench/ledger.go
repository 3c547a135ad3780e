package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/tevora-clearing/tessera/internal/common/signature"
)

const (
	nodesPerLedger   = 4
	mempoolSize      = 1_000_000
	mempoolCacheSize = 100_000
	feedInterval     = 5 * time.Millisecond

	mempoolGossip = "gossip"
	mempoolDirect = "direct"
	mempoolNone   = "none"
)

// peerOptions are the settings that journal/peer-benchmark.md compares.
type peerOptions struct {
	mempool                                  string
	commitTimeout, gossipSleep, flushTimeout time.Duration
	// useTesseraVerifier separates the gain of Tessera's verifier from that of its
	// consensus. It is off because the verifier is not part of CometBFT.
	useTesseraVerifier bool
}

var defaultPeerOptions = peerOptions{
	mempool: mempoolNone, commitTimeout: 5 * time.Millisecond, gossipSleep: 10 * time.Millisecond, flushTimeout: 2 * time.Millisecond,
}

// With many ledgers the cost per block dominates, so the default timers are slower.
const (
	maxSmallNetworkLedgers    = 10
	largeNetworkCommitTimeout = 150 * time.Millisecond
	largeNetworkGossipSleep   = 30 * time.Millisecond
)

// peerLedger is four CometBFT validators that talk over encrypted loopback TCP.
type peerLedger struct {
	options peerOptions
	nodes   []*node.Node
	// onBlock receives each block once, from the first node that executes it.
	onBlock func(outcomes []outcome)

	mutex     sync.Mutex
	submitted [][]byte
	height    int64
	newest    *application
}

func (l *peerLedger) submitTransaction(encoded []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.submitted = append(l.submitted, encoded)
}

func (l *peerLedger) listSubmitted(start int) [][]byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.submitted[start:])
}

// getNewestApplication returns the application with the highest block, or nil.
func (l *peerLedger) getNewestApplication() *application {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.newest
}

func (l *peerLedger) publishBlock(source *application, height int64, outcomes []outcome) {
	l.mutex.Lock()
	isNew := height > l.height
	if isNew {
		l.height, l.newest = height, source
	}
	l.mutex.Unlock()
	if isNew {
		l.onBlock(outcomes)
	}
}

// startNodes starts one node per address, each with a copy of records.
func (l *peerLedger) startNodes(ctx context.Context, directory string, addresses []string, records map[int64]record) error {
	genesis := &types.GenesisDoc{ChainID: filepath.Base(directory), GenesisTime: time.Now()}
	var keys []ed25519.PrivKey
	var peers []string
	for _, address := range addresses {
		key := ed25519.GenPrivKey()
		keys, peers = append(keys, key), append(peers, p2p.IDAddressString(p2p.PubKeyToID(key.PubKey()), address))
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: key.PubKey(), Power: 1})
	}
	for index, key := range keys {
		// A node dials only those started before it.
		settings := l.options.buildConfig(filepath.Join(directory, strconv.Itoa(index)), addresses[index], peers[:index])
		if err := os.MkdirAll(settings.DBDir(), 0o700); err != nil {
			return err
		}
		app := &application{ledger: l, verifier: peerVerifier{}, records: maps.Clone(records)}
		if l.options.useTesseraVerifier {
			app.verifier = signature.NewVerifier()
		}
		started, err := node.NewNode(settings,
			privval.NewFilePV(key, settings.PrivValidatorKeyFile(), settings.PrivValidatorStateFile()), &p2p.NodeKey{PrivKey: key},
			proxy.NewConnSyncLocalClientCreator(app), func() (*types.GenesisDoc, error) { return genesis, nil },
			openDatabase, node.DefaultMetricsProvider(settings.Instrumentation), log.NewNopLogger())
		if err == nil {
			err = started.Start()
		}
		if err != nil {
			return fmt.Errorf("start node %d of %s: %w", index, genesis.ChainID, err)
		}
		l.nodes = append(l.nodes, started)
		if l.options.mempool != mempoolNone {
			go l.feedMempool(ctx, index, started.Mempool())
		}
	}
	return nil
}

func (l *peerLedger) stopNodes() {
	for _, running := range l.nodes {
		_ = running.Stop() // fails only if the node is already stopped
	}
}

func (l *peerLedger) feedMempool(ctx context.Context, nodeIndex int, pool mempool.Mempool) {
	for position := 0; ctx.Err() == nil; time.Sleep(feedInterval) {
		for _, encoded := range l.listSubmitted(position) {
			position++
			if l.options.mempool == mempoolDirect || position%nodesPerLedger == nodeIndex {
				// It may be committed already. If it is lost, its operation counts as failed.
				_ = pool.CheckTx(encoded, nil, mempool.TxInfo{})
			}
		}
	}
}

func (o peerOptions) buildConfig(directory, address string, peers []string) *config.Config {
	settings := config.DefaultConfig().SetRoot(directory)
	settings.RPC.ListenAddress = ""
	settings.TxIndex.Indexer = "null"
	settings.Storage.DiscardABCIResponses = true

	settings.P2P.ListenAddress = "tcp://" + address
	settings.P2P.PersistentPeers = strings.Join(peers, ",")
	settings.P2P.PexReactor, settings.P2P.AddrBookStrict, settings.P2P.AllowDuplicateIP = false, false, true
	settings.P2P.SendRate, settings.P2P.RecvRate = 1<<30, 1<<30
	settings.P2P.MaxPacketMsgPayloadSize = 64 << 10
	settings.P2P.FlushThrottleTimeout = o.flushTimeout

	settings.Consensus.TimeoutCommit = o.commitTimeout
	settings.Consensus.PeerGossipSleepDuration = o.gossipSleep

	settings.Mempool.Size, settings.Mempool.CacheSize = mempoolSize, mempoolCacheSize
	settings.Mempool.Recheck = false
	settings.Mempool.Broadcast = o.mempool == mempoolGossip
	if o.mempool == mempoolNone {
		settings.Mempool.Type = config.MempoolTypeNop
	}
	return settings
}
