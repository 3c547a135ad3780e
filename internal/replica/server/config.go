package server

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/objectstore"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// ErrInvalidConfig matches every error in a configuration file.
var ErrInvalidConfig = errors.New("invalid configuration")

// Config is a replica's configuration file. In the file, relative paths start
// at the file's directory.
type Config struct {
	Ledger                 int        `toml:"ledger" comment:"This replica's ledger number in the manifest."`
	Replica                int        `toml:"replica" comment:"This replica's index in its ledger, 0 to 3."`
	KeyFile                string     `toml:"key_file"`
	GenesisFile            string     `toml:"genesis_file" comment:"The manifest that the ledger was created with. It never changes."`
	ManifestFile           string     `toml:"manifest_file,omitempty" comment:"The latest manifest, read at each start."`
	DataDirectory          string     `toml:"data_directory"`
	ArchiveDirectory       string     `toml:"archive_directory,omitempty" comment:"Holds the compact history, and may be on a slower volume. Default: data_directory/archive."`
	ArchiveURL             string     `toml:"archive_url,omitempty" comment:"Object storage for all history: s3://BUCKET/PREFIX?endpoint=URL or file:///DIRECTORY."`
	ArchiveCredentialsFile string     `toml:"archive_credentials_file,omitempty" comment:"An AWS credentials file for archive_url. Default: the environment."`
	MarkDirectory          string     `toml:"mark_directory,omitempty" comment:"Holds the high-water mark, outside data_directory. Default: the directory of key_file."`
	ListenAddress          string     `toml:"listen_address,omitempty" comment:"Overrides the manifest's address for listening."`
	MonitorAddress         string     `toml:"monitor_address,omitempty" comment:"Unauthenticated HTTP: /metrics, /ready and /status."`
	Profiling              bool       `toml:"profiling,omitempty" comment:"Adds /debug/pprof and /debug/phases to monitor_address."`
	RetentionSize          ByteSize   `toml:"retention_size,omitempty" comment:"The archive size above which old history is deleted, or with archive_url only its local copy."`
	LogLevel               slog.Level `toml:"log_level,omitempty"`
	// SharedMachine enables package sharedmachine, which saves CPU time with fewer threads,
	// garbage collections and blocks, and favors busy replicas (journal/block-cost.md). It is off
	// by default because it adds latency. Turn it on where replicas outnumber cores, as a devnet does.
	SharedMachine bool `toml:"shared_machine,omitempty" comment:"Uses only as many threads as the load needs."`
	// BufferedIO sends the log and snapshots through the page cache. It is off by
	// default because direct I/O costs less CPU and memory (journal/log-sync.md). Turn
	// it on if the file system mishandles direct I/O, or for a power-loss test on a
	// platform that keeps unsynced direct writes.
	BufferedIO bool `toml:"buffered_io,omitempty" comment:"Uses the page cache instead of direct I/O."`
}

// NewConfig returns the default configuration of replica id.
func NewConfig(id proof.ReplicaID) Config {
	return Config{Ledger: int(id.Ledger), Replica: int(id.Index), KeyFile: "replica.key", GenesisFile: "genesis.json", DataDirectory: "data"}
}

// ID returns the replica that c configures.
func (c Config) ID() proof.ReplicaID {
	return proof.ReplicaID{Ledger: label.LedgerID(c.Ledger), Index: uint8(c.Replica)}
}

// LoadConfig reads and validates a configuration file, and resolves its paths.
func LoadConfig(path string) (Config, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("read configuration: %w", err)
	}
	config, err := parseConfig(content)
	if err != nil {
		return Config{}, fmt.Errorf("%w: %s: %w", ErrInvalidConfig, path, err)
	}
	return config.ResolvePaths(filepath.Dir(path)), nil
}

// ResolvePaths returns c with its relative paths joined to directory.
func (c Config) ResolvePaths(directory string) Config {
	for _, field := range []*string{&c.KeyFile, &c.GenesisFile, &c.ManifestFile, &c.DataDirectory, &c.ArchiveDirectory, &c.ArchiveCredentialsFile, &c.MarkDirectory} {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(directory, *field)
		}
	}
	return c
}

// WriteFile saves c, replacing path.
func (c Config) WriteFile(path string) error {
	content, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(path, content, 0o644)
}

func parseConfig(content []byte) (Config, error) {
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	config := NewConfig(proof.ReplicaID{})
	config.Ledger, config.Replica = -1, -1
	err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(&config)
	if unknown, found := errors.AsType[*toml.StrictMissingError](err); found {
		line, _ := unknown.Errors[0].Position()
		return Config{}, fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, found := errors.AsType[*toml.DecodeError](err); found {
		// The excerpt shows the offending line, and so its key.
		return Config{}, fmt.Errorf("%w\n%s", err, malformed.String())
	}
	if err != nil {
		return Config{}, err
	}
	return config, errors.Join(checkDistinctKeys(content), config.Validate())
}

// checkDistinctKeys rejects keys that differ only in case. The decoder would
// silently keep the last of them.
func checkDistinctKeys(content []byte) error {
	var values map[string]any
	if err := toml.Unmarshal(content, &values); err != nil {
		return err
	}
	isSet := make(map[string]bool)
	for key := range values {
		key = strings.ToLower(key)
		if isSet[key] {
			return fmt.Errorf("key %q is set twice", key)
		}
		isSet[key] = true
	}
	return nil
}

// Validate returns an error that names the first invalid keys.
func (c Config) Validate() error {
	switch {
	case c.Ledger < 0 || c.Ledger >= label.MaxLedgers:
		return fmt.Errorf("key \"ledger\" must be set to a number from 0 to %d", label.MaxLedgers-1)
	case c.Replica < 0 || c.Replica >= proof.ReplicaCount:
		return fmt.Errorf("key \"replica\" must be set to a number from 0 to %d", proof.ReplicaCount-1)
	case c.ArchiveDirectory != "" && filepath.Clean(c.ArchiveDirectory) == filepath.Clean(c.DataDirectory):
		return fmt.Errorf("key \"archive_directory\" is %q, expected a directory other than data_directory", c.ArchiveDirectory)
	}
	if _, err := objectstore.ParseLocation(c.ArchiveURL); c.ArchiveURL != "" && err != nil {
		return fmt.Errorf("key \"archive_url\": %w", err)
	}
	// The decoder assigns a bare integer without calling Set.
	if err := c.RetentionSize.Set(c.RetentionSize.String()); err != nil {
		return fmt.Errorf("key \"retention_size\": %w", err)
	}
	return errors.Join(
		checkPath("key_file", c.KeyFile), checkPath("genesis_file", c.GenesisFile), checkPath("data_directory", c.DataDirectory),
		checkOptionalAddress("listen_address", c.ListenAddress), checkOptionalAddress("monitor_address", c.MonitorAddress))
}

func checkPath(key, path string) error {
	if path == "" {
		return fmt.Errorf("key %q is empty, expected a path", key)
	}
	return nil
}

func checkOptionalAddress(key, address string) error {
	if err := CheckAddress(address); address != "" && err != nil {
		return fmt.Errorf("key %q: %w", key, err)
	}
	return nil
}

// CheckAddress reports whether address has the form HOST:PORT.
func CheckAddress(address string) error {
	_, port, _ := net.SplitHostPort(address)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return fmt.Errorf("address is %q, expected HOST:PORT", address)
	}
	return nil
}
