package following

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
)

func TestPlantedBugs(t *testing.T) {
	var bugs []planted.Bug
	for _, bug := range []struct{ name, correct, defective string }{
		{"two_quiet_replicas_suffice", "\tquiet := claims.listQuietReplicas(seenHeight) & r.answered\n",
			"\tquiet := claims.listQuietReplicas(seenHeight)\n\tif quiet.HasHonestReplica() {\n\t\tquiet = r.answered\n\t}\n"},
		{"highest_height_trusted", "heights[len(heights)-1-proof.MaxFaultyReplicas]", "heights[len(heights)-1]"},
	} {
		bugs = append(bugs, planted.Bug{
			Name: bug.name, File: "rounds.go", Old: bug.correct, New: bug.defective, TestArguments: []string{"-run", "Liar"}, ExpectedOutput: "expected verdict",
		})
	}
	planted.Run(t, bugs)
}
