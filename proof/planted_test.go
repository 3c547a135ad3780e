package proof_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
)

func TestPlantedBugs(t *testing.T) {
	var bugs []planted.Bug
	for _, bug := range [][3]string{
		{"two_authors", "certified.Header.Ledger != e.Accused()", "false"},
		{"unchecked_certificate", "e.EpochChains[index]); err != nil", "e.EpochChains[index]); false"},
		{"unchecked_inclusion", "VerifyInclusion(); err != nil", "VerifyInclusion(); false"},
		{"unchecked_links", "f.Links.Verify(high); err != nil", "f.Links.Verify(high); false"},
		{"fork_across_heights", "hashes[low.Height-baseHeight]", "hashes[len(hashes)-1]"},
		{"two_copies_of_one_export", "first.OrderID == second.OrderID", "false"},
		{"exports_of_two_versions", " && other.Version == state.Version", ""},
		{"outcomes_of_two_orders", "first.OrderID != second.OrderID", "false"},
	} {
		bugs = append(bugs, planted.Bug{
			Name: bug[0], File: "evidence_verify.go", Old: bug[1], New: bug[2],
			TestArguments: []string{"-run", "TestHonestStatements|TestDamagedEvidence"}, ExpectedOutput: "error is <nil>|evidence verifies",
		})
	}
	planted.Run(t, bugs)
}
