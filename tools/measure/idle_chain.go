package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
)

// minChainLedgerCount gives each sale a source, a destination and an issuer of its own.
const minChainLedgerCount = 3

type idleChainFigures struct {
	SaleCount int             `json:"sales"`
	HopTime   float64         `json:"ms_per_hop"`
	Latency   loadgen.Latency `json:"latency_ms"`
}

// buildChainTrace returns a trace in which a receipt of the first ledger is sold saleCount times among the others.
// All sales are due at once, so each starts when the previous one is saved.
func buildChainTrace(saleCount int) *bytes.Buffer {
	trace := bytes.NewBufferString(`{"op":"issue","receipt":0,"ledger":0,"owner":0,"commodity":"copper","grade":"A","quantity_g":25000000}` + "\n" +
		`{"op":"transfer","receipts":[0],"to_ledger":1,"to_owner":1}` + "\n")
	for index := range saleCount {
		fmt.Fprintf(trace, `{"at_us":0,"op":"transfer","receipts":[0],"to_ledger":%d,"to_owner":%d}`+"\n", 1+(index+1)%(*ledgerCount-1), index%2)
	}
	return trace
}

// runIdleChain times dependent sales without other load. It uses the SDK of the binary under test.
func runIdleChain(ctx context.Context, n *network, p parameters, result *summary) error {
	flags := ""
	if *phasesDirectory != "" {
		flags = "--sample-all"
	}
	finishRecording := n.startPhaseRecording(ctx, result.Scenario)
	output, err := runGenerator(ctx, buildChainTrace(p.saleCount), flags, func() {})
	err = errors.Join(err, finishRecording(output))
	if output != nil {
		report := &output.report
		result.IdleChain = &idleChainFigures{
			SaleCount: int(report.TransferCount), HopTime: computeRatio(1000*report.ElapsedSeconds, float64(report.TransferCount)), Latency: report.TransferLatency,
		}
	}
	return err
}
