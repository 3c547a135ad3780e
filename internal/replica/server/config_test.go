package server

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/tevora-clearing/tessera/proof"
)

const minimalConfig = "ledger = 3\nreplica = 1\n"

func TestConfigVariantsGiveTheSameResult(t *testing.T) {
	expected := NewConfig(proof.ReplicaID{Ledger: 3, Index: 1})
	expected.RetentionSize, expected.LogLevel = 1536<<20, slog.LevelWarn
	for _, text := range []string{
		minimalConfig + "retention_size = \"1536MiB\"\nlog_level = \"warn\"\n",
		"\ufeff# Title\r\n\r\nledger=3\r\n\treplica = 1 # Note\r\nretention_size = '1.5 gib'\r\nlog_level = 'WARN'",
		"LEDGER = 3\nReplica = 1\nRetention_Size = 1_610_612_736\nLog_Level = \"Warn\"\n",
	} {
		if actual, err := parseConfig([]byte(text)); err != nil || actual != expected {
			t.Errorf("%q: configuration is %+v with error %v, expected %+v", text, actual, err, expected)
		}
	}
}

func TestConfigErrorsNameTheKey(t *testing.T) {
	for text, key := range map[string]string{
		"replica = 1":                                "ledger",
		"ledger = 1":                                 "replica",
		"ledger = 256\nreplica = 1":                  "ledger",
		"ledger = 1\nreplica = 4":                    "replica",
		"ledger = 'Antwerp'":                         "ledger",
		"ledger: 1":                                  "ledger",
		minimalConfig + "ledger = 4":                 "ledger",
		minimalConfig + "data_dir = 'x'":             "data_dir",
		minimalConfig + "data-directory = 'x'":       "data-directory",
		minimalConfig + "data_directory = ''":        "data_directory",
		minimalConfig + "data_directory = /var/x":    "data_directory",
		minimalConfig + "listen_address = '7000'":    "listen_address",
		minimalConfig + "monitor_address = ':99999'": "monitor_address",
		minimalConfig + "retention_size = '1,5 GB'":  "retention_size",
		minimalConfig + "retention_size = '-1GB'":    "retention_size",
		minimalConfig + "retention_size = 500":       "retention_size",
		minimalConfig + "log_level = 'loud'":         "log_level",
		minimalConfig + "Ledger = 4":                 "ledger",
	} {
		if _, err := parseConfig([]byte(text)); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("%q: error is %v, expected it to name %q", text, err, key)
		}
	}
}

func TestConfigPathsStartAtTheFile(t *testing.T) {
	directory, written := t.TempDir(), NewConfig(proof.ReplicaID{})
	written.DataDirectory = "/var/lib/tessera"
	path := filepath.Join(directory, "replica.toml")
	if err := written.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadConfig(path)
	if err != nil || loaded.KeyFile != filepath.Join(directory, "replica.key") || loaded.DataDirectory != written.DataDirectory || loaded.ManifestFile != "" {
		t.Errorf("configuration is %+v with error %v, expected only relative paths to be resolved", loaded, err)
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add(minimalConfig + "retention_size = '1.5GB'\nlog_level = 'debug'\nlisten_address = '[::]:7000'\n")
	f.Fuzz(func(t *testing.T, text string) {
		config, err := parseConfig([]byte(text))
		if err != nil {
			return
		}
		encoded, _ := toml.Marshal(config)
		if reparsed, err := parseConfig(encoded); err != nil || reparsed != config {
			t.Fatalf("round trip gives %+v with error %v, expected %+v", reparsed, err, config)
		}
	})
}
