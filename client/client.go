// Package client is the Go SDK of Tessera. It submits orders and reads receipts,
// and trusts no single replica: an outcome needs a verified certificate, and a
// read needs equal answers from a quorum.
//
// A Client is safe for concurrent use. It batches all calls onto one stream per
// replica, so a process should share one.
package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/following"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Defaults of Config.
const (
	DefaultLinger        = 10 * time.Millisecond
	DefaultMaxInFlight   = 1 << 19
	DefaultMaxQueueDelay = 1200 * time.Millisecond
)

// Config identifies a network and a client.
type Config struct {
	// Manifest is the client's root of trust.
	Manifest *proof.Manifest
	// Certificate is the client's DER certificate from the network authority,
	// and Key is its private key.
	Certificate []byte
	Key         ed25519.PrivateKey
	// Linger is the least mean time between two batches to one ledger. It grows up to
	// tenfold with the ledger's latency. A call after a quiet period is sent at
	// once. Zero selects DefaultLinger.
	Linger time.Duration
	// MaxInFlight bounds the unfinished calls. Further calls fail with
	// ErrOverloaded before they have any effect. Zero selects DefaultMaxInFlight.
	MaxInFlight int
	// MaxQueueDelay bounds how long the client lets its orders queue at the ledgers. Further
	// orders on those routes fail with ErrOverloaded, unsent. A batch job that prefers
	// waiting sets it higher. Zero selects DefaultMaxQueueDelay.
	MaxQueueDelay time.Duration
	// ProfileDirectory, unless empty, is where the client saves each newer manifest and each
	// retirement that it learns, and looks for a renewed certificate or an installed manifest.
	ProfileDirectory string
	// HandleWarning, unless nil, receives the failures to read or write that profile.
	// They fail no call. It must not block or call the client.
	HandleWarning func(error)
	// IgnoreRetirements is for the network authority, which must reach a ledger while it retires
	// it. Any other client must leave it unset, because a retired ledger's outcomes are void.
	// With it, an order is Saved before its issuers have it, so a retirement can undo it.
	IgnoreRetirements bool
}

// LoadConfig reads the manifest and the client certificate of a profile directory.
func LoadConfig(profileDirectory string) (Config, error) {
	profile := identity.Profile{Directory: profileDirectory}
	manifest, err := profile.LoadManifest()
	if err != nil {
		return Config{}, err
	}
	credentials, err := profile.LoadCredentials()
	return Config{Manifest: manifest, Certificate: credentials.Certificate, Key: credentials.Key, ProfileDirectory: profileDirectory}, err
}

// Client talks to all ledgers of one network. It connects to a ledger on first use,
// and to ten others, from which it learns of evidence and manifests. AddTaint and FindReceipts connect to all.
type Client struct {
	keyring        *proof.Keyring
	identity       atomic.Pointer[clientIdentity]
	linger         time.Duration
	maxInFlight    int64
	inFlight       atomic.Int64
	outcomeLatency atomic.Int64 // tracking.Pacer.ClientLatency
	limiter        *tracking.Limiter
	faults         *faultMonitor
	reservations   reservationTable
	feedWatcher    *following.Watcher
	// hasConnected is set once any replica has responded.
	hasConnected atomic.Bool
	// panelOrder is a permutation of all ledger numbers.
	panelOrder []int
	// monitorCount counts the calls of monitorLedgers.
	monitorCount int

	ignoresRetirements bool
	// Searches and the first fault reports wait for the constants of these names, except in tests whose result must not depend on the machine's load.
	activeGracePeriod, recordGracePeriod time.Duration

	profile       identity.Profile
	handleWarning func(error)
	manifestMutex sync.Mutex // serializes adoptManifest
	// manifestRefreshedAt is when the latest RefreshManifest started, or nil.
	manifestRefreshedAt atomic.Pointer[time.Time]
	// unknownKindAt is when a refresh of GetManifestFor last left a kind unknown, or nil.
	unknownKindAt atomic.Pointer[time.Time]

	ctx        context.Context
	cancel     context.CancelFunc
	mutex      sync.Mutex // serializes the creation of sessions with Close
	sessions   [label.MaxLedgers]atomic.Pointer[session]
	goroutines sync.WaitGroup
}

// Open returns a Client with the default settings for a profile directory.
func Open(profileDirectory string) (*Client, error) {
	config, err := LoadConfig(profileDirectory)
	if err != nil {
		return nil, err
	}
	return New(config)
}

// New verifies the manifest of config and returns a Client, which the caller must Close.
func New(config Config) (*Client, error) {
	if config.Manifest == nil || len(config.Key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("%w: Config needs a Manifest and a Key of %d bytes", ErrInvalidRequest, ed25519.PrivateKeySize)
	}
	keyring, err := proof.ParseKeyring(config.Manifest.Encode())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	c := &Client{
		keyring: keyring, profile: identity.Profile{Directory: config.ProfileDirectory}, handleWarning: config.HandleWarning, ignoresRetirements: config.IgnoreRetirements,
		linger: cmp.Or(config.Linger, DefaultLinger), maxInFlight: int64(cmp.Or(config.MaxInFlight, DefaultMaxInFlight)),
		limiter: tracking.NewLimiter(cmp.Or(config.MaxQueueDelay, DefaultMaxQueueDelay)), faults: newFaultMonitor(), ctx: ctx, cancel: cancel,
		activeGracePeriod: activeGracePeriod, recordGracePeriod: recordGracePeriod, panelOrder: rand.Perm(label.MaxLedgers),
	}
	c.feedWatcher = following.NewWatcher(ctx, activitySource{c})
	subject, _ := identity.ParseCertificate(config.Certificate) // The replicas report an invalid certificate.
	c.identity.Store(&clientIdentity{identity.Credentials{Certificate: config.Certificate, Key: config.Key}, subject})
	c.runPeriodically(monitorInterval, c.monitorLedgers)
	if config.ProfileDirectory != "" {
		c.loadRetirements()
		c.watchProfile()
	}
	return c, nil
}

// runPeriodically starts a goroutine that runs task after each interval, until Close.
func (c *Client) runPeriodically(interval time.Duration, task func()) {
	c.goroutines.Go(func() {
		for timing.Sleep(c.ctx, interval) {
			task()
		}
	})
}

// Close disconnects. Unfinished calls end with ErrClosed shortly afterwards.
// It must not be called from a callback.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.goroutines.Wait()
}

// Keyring returns the verified keys of the network, which follow its updates.
func (c *Client) Keyring() *proof.Keyring { return c.keyring }

// Manifest returns the latest verified manifest, which the caller must not modify.
func (c *Client) Manifest() *proof.Manifest { return c.keyring.Manifest() }

// Network returns the ID of the network.
func (c *Client) Network() receipt.NetworkID { return c.keyring.Network() }

func (c *Client) checkLedger(ledger label.LedgerID) error {
	if count := c.keyring.LedgerCount(); int(ledger) >= count {
		return fmt.Errorf("%w: ledger is %d, expected less than %d", ErrInvalidRequest, ledger, count)
	}
	return nil
}

func (c *Client) acquireSlot() error {
	if c.ctx.Err() != nil {
		return ErrClosed
	}
	if c.inFlight.Add(1) > c.maxInFlight {
		c.inFlight.Add(-1)
		return fmt.Errorf("%w: MaxInFlight is %d", ErrOverloaded, c.maxInFlight)
	}
	return nil
}

// beginCall admits a read or query of ledger, which must end with session.endCall. Those of one ledger
// get no more slots than remain free, so that a ledger that does not answer cannot take them all.
func (c *Client) beginCall(ctx context.Context, ledger label.LedgerID) (*session, error) {
	if err := c.checkLedger(ledger); err != nil {
		return nil, err
	}
	if err := c.acquireSlot(); err != nil {
		return nil, err
	}
	s := c.getSession(ledger)
	openCount := s.callCount.Add(1) - 1
	if openCount > c.maxInFlight-c.inFlight.Load() {
		s.callCount.Add(-1)
		c.inFlight.Add(-1)
		return nil, fmt.Errorf("%w: %d reads and queries wait for ledger %d, and MaxInFlight is %d", ErrOverloaded, openCount, ledger, c.maxInFlight)
	}
	return s, nil
}

func (c *Client) getSession(ledger label.LedgerID) *session {
	slot := &c.sessions[ledger]
	if existing := slot.Load(); existing != nil {
		return existing
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if created := newSession(c, ledger); slot.CompareAndSwap(nil, created) && c.ctx.Err() == nil {
		for _, replica := range created.streams {
			c.goroutines.Go(func() { created.maintainStream(replica) })
		}
	}
	return slot.Load()
}

// listSessions returns the sessions of the ledgers that the client has used.
func (c *Client) listSessions() (sessions []*session) {
	for ledger := range c.keyring.LedgerCount() {
		if s := c.sessions[ledger].Load(); s != nil {
			sessions = append(sessions, s)
		}
	}
	return sessions
}
