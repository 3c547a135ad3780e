package sim

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

// digestVariable makes TestDeterminism a child process that prints its digest.
const digestVariable = "TESSERA_SIM_PRINT_DIGEST"

// hashRun hashes every frame, header and snapshot of a run with many merges of
// one deadline. Its restarts replay the blocks, and halt on a different header.
func hashRun(t *testing.T, options Options) []byte {
	hasher := sha256.New()
	runScenario(t, options, func(s scenario) {
		s.AddRule(func(p *Packet) { hasher.Write(p.Frame) })
		// Enough requests for the replicas to prepare them on several threads.
		const mergeCount = 600
		first, second := s.Issue(issuer, mergeCount), s.Issue(source, mergeCount)
		for index := range mergeCount {
			inputs := []receipt.State{first[index], second[index]}
			s.SubmitOrder(s.drawLedger(), 2*time.Second, inputs, receipt.NewMerge(inputs, Owner(index)))
		}
		s.Schedule(3*time.Second, s.Partition(s.Replicas(destination)...))
		s.RunFor(10 * time.Second)
		stopNodes(s.Nodes, (*Node).Kill)()
		// fmt prints a map in key order.
		hasher.Write(fmt.Append(nil, s.snapshots, s.chains[issuer].headers, s.chains[source].headers, s.chains[destination].headers))
	})
	return hasher.Sum(nil)
}

func TestDeterminism(t *testing.T) {
	t.Parallel()
	t.Run("map_order_determinism", func(t *testing.T) {
		digest := fmt.Appendf(nil, "%x %x", hashRun(t, DefaultOptions(1)), hashRun(t, DefaultOptions(1).WithFrequentSnapshots()))
		if os.Getenv(digestVariable) != "" {
			t.Logf("%s", digest)
			return
		}
		for _, processorCount := range []string{"1", "5"} {
			command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestDeterminism$", "-test.v", fmt.Sprint("-swap-policy=", *swapsPolicy))
			command.Env = append(os.Environ(), digestVariable+"=1", "GOMAXPROCS="+processorCount)
			if output, err := command.CombinedOutput(); err != nil || !bytes.Contains(output, digest) {
				t.Errorf("with GOMAXPROCS=%s, expected digest %s, got error %v and:\n%s", processorCount, digest, err, output)
			}
		}
	})
}
