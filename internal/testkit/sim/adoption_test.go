package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/rebuild"
)

func TestAdoptionWithStoppedForeignReplicas(t *testing.T) {
	t.Parallel()
	runUnderLoad(t, "one_in_each_ledger", func(s scenario) {
		state, nodes := s.issueToSource(), s.Replicas(source)
		s.Replicas(issuer)[0].Kill()
		s.Replicas(destination)[1].Kill()
		ApplyToNodes(nodes, moveVolumes)
		s.adoptAndStart(nodes, rebuild.AdoptionOptions{})
		s.RunFor(10 * time.Second)
		ApplyToNodes(nodes, func(node *Node) {
			s.expect(!node.Status().Recovering, "replica %s has not confirmed its adoption", node)
		})
		s.moveReceipt(state, issuer)
	})
	runUnderLoad(t, "two_in_one_ledger", func(s scenario) {
		s.issueToSource()
		nodes := s.Replicas(source)
		ApplyToNodes(s.Replicas(destination)[:2], (*Node).Kill)
		ApplyToNodes(nodes, moveVolumes)
		s.adoptAndStart(nodes, rebuild.AdoptionOptions{})
		s.RunFor(10 * time.Second)
		ApplyToNodes(nodes[:2], func(node *Node) { s.expectNotReady(node, "have not sent their latest certificate") })
	})
}
