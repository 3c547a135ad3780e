package server

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"path/filepath"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/objectstore"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/bucket"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/proof"
)

// defaultLocalArchiveSize is the retention size of a replica with an archive URL.
const defaultLocalArchiveSize ByteSize = 10 << 30

func (c Config) getRetentionSize() ByteSize {
	if c.ArchiveURL != "" && c.RetentionSize == 0 {
		return defaultLocalArchiveSize
	}
	return c.RetentionSize
}

// FormatArchivePrefix returns the replica's directory below its archive URL. The ledger's first keys
// separate two networks that one authority key has created.
func (c Config) FormatArchivePrefix(genesis *proof.Manifest) string {
	keys := sha256.New()
	for _, replica := range genesis.Ledgers[c.Ledger].Replicas {
		keys.Write(replica.Key[:])
	}
	return fmt.Sprintf("%x/ledger-%d-%x/replica-%d", genesis.Network[:8], c.Ledger, keys.Sum(nil)[:8], c.Replica)
}

// buildBucketConfig returns a configuration without a Signer. It sends no request.
func (c Config) buildBucketConfig(genesis *proof.Manifest, keyring *proof.Keyring) (bucket.Config, error) {
	location, err := objectstore.ParseLocation(c.ArchiveURL)
	config := bucket.Config{
		Owner: c.FormatArchivePrefix(genesis), Verifier: keyring.Verifier(), ListIndexKeys: archive.ListIndexKeys,
		IsOwnKey: func(key [32]byte) bool { return keyring.HasHadKey(c.ID(), key) },
		VerifyCertificate: func(certified *proof.CertifiedHeader) error {
			if certified.Header.Ledger != c.ID().Ledger {
				return fmt.Errorf("%w: ledger is %d, expected %d", proof.ErrInvalidCertificate, certified.Header.Ledger, c.Ledger)
			}
			return keyring.VerifyCertificate(certified)
		},
	}
	if err == nil {
		config.Objects, err = location.Open(config.Owner, c.ArchiveCredentialsFile)
	}
	if err != nil {
		return config, fmt.Errorf("%w: archive_url: %w", ErrInvalidConfig, err)
	}
	return config, nil
}

// buildSigningConfig is buildBucketConfig with the Signer of self.
func (c Config) buildSigningConfig(genesis *proof.Manifest, self *identity.Replica, logger *slog.Logger) (bucket.Config, error) {
	config, err := c.buildBucketConfig(genesis, self.Keyring)
	config.Signer, config.Logger = signature.NewSigner(self.Key), logger
	// A key that is about to replace the replica's own is not in its keyring yet.
	hasHadKey := config.IsOwnKey
	config.IsOwnKey = func(key [32]byte) bool { return key == config.Signer.PublicKey() || hasHadKey(key) }
	return config, err
}

// openCheckpoints returns the checkpoints for statements. They are in remote or, if that is nil, in the data directory.
func (c Config) openCheckpoints(remote *bucket.Archive, genesis *proof.Manifest, self *identity.Replica, logger *slog.Logger, checkSpace func() error) (*bucket.Checkpoints, error) {
	if remote != nil {
		return remote.GetCheckpoints(), nil
	}
	directory, err := filepath.Abs(filepath.Join(c.DataDirectory, "statements"))
	if err != nil {
		return nil, err
	}
	c.ArchiveURL, c.ArchiveCredentialsFile = (&url.URL{Scheme: "file", Path: directory}).String(), ""
	config, err := c.buildSigningConfig(genesis, self, logger)
	return bucket.NewLocalCheckpoints(config, directory, checkSpace), err
}

// openStore also returns the replica's bucket, or nil if it has none. The caller starts and closes that.
func (c Config) openStore(volumes storage.FS, options storage.Options, self *identity.Replica, genesis *proof.Manifest) (*storage.Store, *bucket.Archive, error) {
	var remote *bucket.Archive
	if c.ArchiveURL != "" {
		config, err := c.buildSigningConfig(genesis, self, options.Logger)
		if err != nil {
			return nil, nil, err
		}
		remote = bucket.New(config)
		options.Remote = remote
	}
	store, err := storage.Open(volumes, options)
	if err != nil {
		return nil, nil, err
	}
	if remote != nil {
		err = remote.AttachStore(store)
	} else {
		err = c.checkNoBucket(store)
	}
	if err != nil {
		return nil, nil, errors.Join(err, store.Close())
	}
	return store, remote, nil
}

// checkNoBucket keeps a replica whose archive URL was removed from reporting its history as pruned, and from pruning more.
func (c Config) checkNoBucket(store *storage.Store) error {
	record, err := store.ReadRemoteRecord()
	if err != nil || len(record.Blocks) == 0 {
		return err
	}
	return fmt.Errorf("%w: archive_url is not set, but the history up to block %d is in object storage; set it again, or delete %s to run without that history",
		ErrInvalidConfig, record.Blocks.GetEndHeight()-1, filepath.Join(c.DataDirectory, storage.RemoteRecordFileName))
}

// maybeCreateArchiveDirectory creates the directory of a file:// URL for its first use. Later, a missing one is an outage.
func (c Config) maybeCreateArchiveDirectory(ctx context.Context, logger *slog.Logger) {
	const maxStartDelay = 200 * time.Millisecond // The volume may stall.
	location, err := objectstore.ParseLocation(c.ArchiveURL)
	if err != nil || location.Directory == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxStartDelay)
	defer cancel()
	_, err = timing.AwaitCall(ctx, func() (struct{}, error) { return struct{}{}, durable.CreateDirectory(location.Directory) })
	if err != nil && ctx.Err() == nil {
		logger.Error("the directory of archive_url cannot be created", "error", err)
	}
}

// ReadBucketHeights returns the blocks that a stopped replica's object storage has, or nil if it has none. It needs no private key.
func (c Config) ReadBucketHeights(ctx context.Context) (storage.HeightSet, error) {
	if c.ArchiveURL == "" {
		return nil, nil
	}
	genesis, err := c.LoadGenesis()
	if err != nil {
		return nil, err
	}
	// Without one of these files, a root that a later key has signed is ignored.
	keyring := proof.NewKeyring(genesis, nil)
	_ = loadKeyProof(keyring, c.KeyFile+identity.KeyProofSuffix)
	_ = loadKeyProof(keyring, c.FindMarkPath()+identity.KeyProofSuffix)
	config, err := c.buildBucketConfig(genesis, keyring)
	if err != nil {
		return nil, err
	}
	heights, err := bucket.ReadStoredHeights(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("archive_url: %w", err)
	}
	return heights, nil
}
