package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

func TestRevertedMachineImagesDoNotSign(t *testing.T) {
	knownbug.ExpectFailure(t, "is ready on an old directory", func(t *testing.T) {
		runScenario(t, DefaultOptions(1), func(s scenario) {
			state, nodes := s.issueToSource(), s.Replicas(source)
			s.RunFor(5 * time.Second)
			images := map[*Node]volumes{}
			ApplyToNodes(nodes, func(node *Node) { images[node] = node.snapshotVolumes() })
			s.moveReceipt(state, destination)
			s.RunFor(time.Second)
			s.Partition(nodes...)
			ApplyToNodes(nodes, func(node *Node) { node.replaceVolumes(images[node]) })
			s.RunFor(time.Second)
			ApplyToNodes(nodes, (*Node).Start)
			s.expectNeverReady(nodes, 10*time.Second)
		})
	})
}
