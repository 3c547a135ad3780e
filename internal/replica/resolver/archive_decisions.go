package resolver

import (
	"cmp"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxForeignClasses bounds the variants of other first issuers that FindDecisions returns per author, who can
	// invent any number. Those issuers find a conflict themselves, and so do the auditors, among the receipt's moves.
	maxForeignClasses = 8
	// maxDecisionBytes bounds the messages that FindDecisions returns.
	maxDecisionBytes = 4 * message.MaxPayloadSize
)

// decisionSource is a message and the decision that it contains.
type decisionSource struct {
	archivedMessage
	decision challenge.Decision
}

func compareSizes(a, b decisionSource) int { return cmp.Compare(len(a.encoded), len(b.encoded)) }

// isForeignClass is false for one class per author and subject.
func isForeignClass(class challenge.ConflictClass) bool {
	return !class.Subject.IsOrder() && class.Variant.FirstIssuer() != class.Author
}

// selectDecisions returns the two smallest different decisions of each class that isSelected accepts,
// from the blocks at heights. If any evidence fits in a request, theirs does.
func (a Archive) selectDecisions(subject proof.Subject, heights []uint64, isSelected func(challenge.ConflictClass) bool) []decisionSource {
	substring := subject.Receipt[:]
	if subject.IsOrder() {
		// An order ID starts with the deadline, which a statement's order header also has.
		substring = subject.Order[:8]
	}
	var classes [][]decisionSource
	classIndexes := map[challenge.ConflictClass]int{}
	for archived, statement := range a.newSearch(substring).scanStatements(heights...) {
		decision, found := challenge.ExtractDecision(statement, subject)
		if !found {
			continue
		}
		if _, isKnown := classIndexes[decision.Class]; !isKnown {
			if !isSelected(decision.Class) {
				continue
			}
			classIndexes[decision.Class] = len(classes)
			classes = append(classes, nil)
		}
		class := &classes[classIndexes[decision.Class]]
		sources := slices.Concat(*class, []decisionSource{{archived, decision}})
		slices.SortStableFunc(sources, compareSizes)
		sources = slices.CompactFunc(sources, func(a, b decisionSource) bool { return a.decision == b.decision })
		*class = sources[:min(len(sources), 2)]
	}
	return slices.Concat(classes...)
}

// proveDecisions returns the proofs of as many sources as fit in a query's answer, smallest first. Foreign classes come last.
func proveDecisions(sources []decisionSource) (statements []proof.StatementProof) {
	slices.SortStableFunc(sources, compareSizes)
	size := 0
	for _, isForeign := range []bool{false, true} {
		for _, source := range sources {
			if isForeignClass(source.decision.Class) != isForeign || len(statements) == proof.MaxRelayStatements || size+len(source.encoded) > maxDecisionBytes {
				continue
			}
			if statement, err := source.buildProof(); err == nil {
				statements, size = append(statements, statement), size+len(source.encoded)
			}
		}
	}
	return statements
}

// FindDecisions returns statements that decide subject in the blocks at heights, which it reorders.
// No other statement displaces an order's outcomes, or an issuer's Exports of its own metal.
func (a Archive) FindDecisions(subject proof.Subject, heights []uint64) []proof.StatementProof {
	var foreignCounts [label.MaxLedgers]int
	return proveDecisions(a.selectDecisions(subject, sortLatestFirst(heights), func(class challenge.ConflictClass) bool {
		if !isForeignClass(class) {
			return true
		}
		foreignCounts[class.Author]++
		return foreignCounts[class.Author] <= maxForeignClasses
	}))
}

func (a Archive) findClassDecisions(class challenge.ConflictClass, blockLimit int) []proof.StatementProof {
	heights := a.listLatestHeights(class.Subject.IndexKey(), blockLimit)
	return proveDecisions(a.selectDecisions(class.Subject, heights, func(other challenge.ConflictClass) bool { return other == class }))
}

// findStepClass returns the class of a parked step's statement. Only that statement has the variant of an Export.
func (a Archive) findStepClass(step *issuer.ParkedStep, blockLimit int) (class challenge.ConflictClass, found bool) {
	subject := getSubject(step.Kind, step)
	if subject.IsOrder() {
		return challenge.ConflictClass{Author: step.Author, Subject: subject}, true
	}
	heights := a.listLatestHeights(indexkey.ForOrder(step.OrderID), blockLimit)
	for _, statement := range a.newSearch(subject.Receipt[:]).scanStatements(heights...) {
		if decision, found := challenge.ExtractDecision(statement, subject); found && consumesDigest(statement, step.Missing) {
			return decision.Class, true
		}
	}
	return class, false
}

func consumesDigest(statement *transition.Statement, digest receipt.Digest) bool {
	return slices.ContainsFunc(statement.Steps, func(step transition.Step) bool { return slices.Contains(step.Consumed, digest) })
}

// findStepConflict returns the evidence in the class of a parked step, or nil.
func (a Archive) findStepConflict(step *issuer.ParkedStep, blockLimit int) *proof.Evidence {
	class, found := a.findStepClass(step, blockLimit)
	if !found {
		return nil
	}
	decisions := a.findClassDecisions(class, blockLimit)
	if len(decisions) < 2 {
		return nil
	}
	return proof.FindEvidence(a.Keyring, decisions...)
}
