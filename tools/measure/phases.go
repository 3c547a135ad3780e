package main

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/phases"
)

// startPhaseRecording implements -phases. finish ends the recording, and writes the report unless output is nil.
func (n *network) startPhaseRecording(ctx context.Context, scenario string) (finish func(output *generatorOutput) error) {
	if *phasesDirectory == "" {
		return func(*generatorOutput) error { return nil }
	}
	ctx, cancel := context.WithCancel(ctx)
	var recording bytes.Buffer
	result := make(chan error)
	go func() { result <- phases.RecordHost(ctx, n.Network, &recording) }()
	return func(output *generatorOutput) error {
		cancel()
		if err := <-result; err != nil || output == nil {
			return err
		}
		samples, err := phases.ReadSamples(&recording)
		if err != nil {
			return err
		}
		report, err := phases.BuildReport([]*loadgen.Measurements{&output.measurements}, samples)
		if err != nil {
			return err
		}
		if err := os.MkdirAll(*phasesDirectory, 0o755); err != nil {
			return err
		}
		name, _, _ := strings.Cut(scenario, ":")
		return report.WriteFiles(filepath.Join(*phasesDirectory, name))
	}
}
