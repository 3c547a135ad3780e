package signature

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/planted"
)

func TestPlantedBugs(t *testing.T) {
	requireIFMA(t)
	bugs := []planted.Bug{
		{Name: "cofactor_4", File: "verifier_amd64.go", Old: "doublePoint(&b.sum, 2)", New: "doublePoint(&b.sum, 1)"},
		{Name: "non_canonical_s", File: "verifier_amd64.go", Old: "scalar.ScMinimalVartime(s[:])", New: "scalar.ScMinimalVartime(s[:]) || s[31] < 32"},
		{Name: "off_curve_points", File: "point_amd64.go", Old: "w.first.findZeroLanes() | rotatedLanes", New: "0xff"},
		{Name: "equal_weights", File: "library.go", Old: "_, _ = generator.Read(encoded[:weightSize])", New: "_, encoded[0] = generator, 1"},
		{Name: "ignored_decoding", File: "verifier_amd64.go", Old: "validLanes &= b.sum", New: "validLanes = b.sum"},
	}
	for index := range bugs {
		bugs[index].TestArguments, bugs[index].ExpectedOutput = []string{"-run", "TestZIP215EdgeCases|FuzzDecodePoint|TestEquation|TestCancelling", "."}, "valid is"
	}
	planted.Run(t, bugs)
}
