package chaos

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// Selector is a comma-separated list of terms LEDGER or LEDGER/REPLICA. LEDGER
// is a number or "*". REPLICA is an index, "leader" or "follower"; the last two
// are resolved when the fault starts.
type Selector string

func selectLedger(ledger label.LedgerID) Selector { return Selector(fmt.Sprint(ledger)) }

type selectorTerm struct {
	ledgers label.Set
	replica string
}

func (s Selector) parse(ledgerCount int) ([]selectorTerm, error) {
	var terms []selectorTerm
	for text := range strings.SplitSeq(string(s), ",") {
		ledgerText, replica, _ := strings.Cut(strings.TrimSpace(text), "/")
		term := selectorTerm{ledgers: label.NewRangeSet(ledgerCount), replica: replica}
		if ledgerText != "*" {
			ledger, err := strconv.Atoi(ledgerText)
			if err != nil || ledger < 0 || ledger >= ledgerCount {
				return nil, fmt.Errorf("selector %q: ledger is %q, expected * or 0 to %d", s, ledgerText, ledgerCount-1)
			}
			term.ledgers = label.NewSet(label.LedgerID(ledger))
		}
		if !slices.Contains([]string{"", "0", "1", "2", "3", "leader", "follower"}, replica) {
			return nil, fmt.Errorf("selector %q: replica is %q, expected 0 to 3, leader or follower", s, replica)
		}
		terms = append(terms, term)
	}
	return terms, nil
}

// resolveReplicas returns the distinct replicas that s selects now.
func (s Selector) resolveReplicas(ctx context.Context, network *devnet.Network) ([]proof.ReplicaID, error) {
	terms, err := s.parse(len(network.Manifest.Ledgers))
	if err != nil {
		return nil, err
	}
	var selected []proof.ReplicaID
	for _, term := range terms {
		for ledger := range term.ledgers.All() {
			for _, index := range term.resolveIndexes(ctx, network, ledger) {
				if id := (proof.ReplicaID{Ledger: ledger, Index: index}); !slices.Contains(selected, id) {
					selected = append(selected, id)
				}
			}
		}
	}
	return selected, nil
}

func (t selectorTerm) resolveIndexes(ctx context.Context, network *devnet.Network, ledger label.LedgerID) []uint8 {
	switch t.replica {
	case "":
		return []uint8{0, 1, 2, 3}
	case "leader", "follower":
		leader, _ := network.FindLeader(ctx, ledger) // In a ledger that is down, replica 0 counts as the leader.
		if t.replica == "follower" {
			leader.Index = (leader.Index + proof.ReplicaCount - 1) % proof.ReplicaCount
		}
		return []uint8{leader.Index}
	}
	return []uint8{t.replica[0] - '0'}
}
