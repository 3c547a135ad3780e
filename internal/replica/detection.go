package replica

import (
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// DetectionOptions configures detection.
type DetectionOptions struct{}

func defaultDetectionOptions() DetectionOptions { return DetectionOptions{} }

type detection struct{}

func (r *Replica) startDetection()                                        {}
func (r *Replica) handleDetectionFrame(from proof.ReplicaID, body []byte) {}
func (r *Replica) observeCommit(deliveries []*proof.Delivery)             {}
func (r *Replica) advanceDetection() receipt.Timestamp                    { return never }
