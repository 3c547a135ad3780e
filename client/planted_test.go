package client

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
)

func TestPlantedBugs(t *testing.T) {
	const trackingDirectory = "../internal/clients/tracking/"
	var bugs []planted.Bug
	for _, bug := range []struct{ name, file, old, new, test, expectedOutput string }{
		{"unverified certificate", "verify.go", "VerifyCertificate(&certified); err != nil", "VerifyCertificate(&certified); false", "TestLyingWatcher/forged", "outcome is REFUSED"},
		{"unverified event", "verify.go", "case !v.paths.VerifyPath(", "case false && !v.paths.VerifyPath(", "TestLyingWatcher/edited", "outcome is REFUSED"},
		{"header of any ledger", "verify.go", "certified.Header.Ledger != s.ledger", "false", "TestLyingWatcher/other_ledger", "outcome is REFUSED"},
		{"event of any order", trackingDirectory + "commit.go", "id != t.ID", "false", "TestLyingWatcher/other_order", "outcome is REFUSED"},
		{"saved without the issuer", trackingDirectory + "commit.go", "case missing.IsEmpty():", "case true:", "TestLyingReplicaOfTheIssuer/silence/PENDING", "outcome is SAVED"},
		{"expiry from one replica", trackingDirectory + "responses.go", "t.expired.Len() >= proof.QuorumSize", "true", "TestLyingWatcher/expiry", "outcome is REFUSED"},
		{"any rejection is final", trackingDirectory + "machine.go", "sources.Len() == 1", "true", "TestRejectionByOne", "outcome is REFUSED"},
		{"controller's taint only", "taint.go", "c.faults.completeView(&call.views[index], unreported, err)", "_, _ = index, unreported", "TestFirstReadHasTaint", "tainted by {}"},
		{"unverified fault report", "faults.go", "ledger, accused); err == nil", "ledger, accused); err == nil || true", "TestFirstReadHasTaint", "isForged is true"},
		{"clean proof of a faulty ledger", "proof.go", "case views[0].TaintedBy", "case false && views[0].TaintedBy", "TestFaultyControllerCannotExport", "error is <nil>"},
		{"record without its home", "find_home.go", "= !c.isRegisteredAtHome(ctx, searches[index], &found.ReceiptView)", "= index < 0", "TestForgeryDoesNotPass", "expected an unverified record"},
		{"ID of another registry", "find_issuers.go", "|| hasOtherAsset", "|| hasOtherAsset && false", "TestLiarDoesNotPassForTheIssuer", "expected an unverified record"},
		{"one replica's ID list", "find_issuers.go", "deniers[offset].HasHonestReplica()", "deniers[offset] != 0", "TestLiarDoesNotPassForTheIssuer", "expected an unverified record"},
		{"new ID of an issuer that is down", "find_issuers.go", " && id.GetHome() != issuer", " && id == id", "TestLiarDoesNotPassForTheIssuer", "expected an unverified record"},
		{"any state at the controller", "find_home.go", "view.State.Equal(&entry.State)", "true", "TestControllerCannotChange", "expected an unverified record"},
		{"read from two replicas", "read.go", "agreeing.Len() >= proof.QuorumSize", "agreeing.Len() >= 2", "TestReadNeeds/two_against", "error is <nil>"},
	} {
		bugs = append(bugs, planted.Bug{
			Name: bug.name, File: bug.file, Old: bug.old, New: bug.new, TestArguments: []string{"-run", bug.test}, ExpectedOutput: bug.expectedOutput,
		})
	}
	planted.Run(t, bugs)
}
