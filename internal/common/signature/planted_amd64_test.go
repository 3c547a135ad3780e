package signature

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
)

func TestPlantedBugs(t *testing.T) {
	requireBackends(t)
	bugs := []planted.Bug{
		{Name: "cofactor_4", File: "verifier_amd64.go", Old: "doublePoint(expected, 2)", New: "doublePoint(expected, 1)"},
		{Name: "non_canonical_s", File: "verifier_amd64.go", Old: "ScMinimalVartime(items[index].Signature[32:])", New: "ScMinimalVartime(make([]byte, 32))"},
		{Name: "off_curve_points", File: "point_amd64.go", Old: "isRotated || w.isZeroLane(&w.first, lane)", New: "true"},
		{Name: "off_curve_keys", File: "table_amd64.go", Old: "if !isOnCurve[lane]", New: "if false && !isOnCurve[lane]"},
		{Name: "zero_in_spare_lanes", File: "point_amd64.go", Old: "w.addend = w.identity", New: "w.addend = pointVector{}"},
		{Name: "equal_weights", File: "library.go", Old: "_, _ = generator.Read(encoded[:weightSize])", New: "_, encoded[0] = generator, 1"},
		{Name: "ignored_decoding", File: "verifier_amd64.go", Old: "isOnCurve[lane] &&", New: "(isOnCurve[lane] || true) &&"},
	}
	for index := range bugs {
		bugs[index].TestArguments, bugs[index].ExpectedOutput = []string{"-run", "TestZIP215EdgeCases|FuzzDecodePoint|TestComparison|TestZero|TestCancelling", "."}, "valid is"
	}
	planted.Run(t, bugs)
}
