// Package layout_test enforces the package layout of docs/architecture.md.
package layout_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "github.com/tevora-clearing/tessera/"

// A package imports only from later layers, or within its own directory tree.
var (
	testToolLayers = []string{
		"cmd/tessera-chaos tools examples experiments bench internal/testkit/e2e internal/testkit/archivetest",
		"internal/testkit/ledgersim",
		"internal/testkit/chaos internal/testkit/prooftest internal/testkit/looptest internal/testkit/messagetest internal/testkit/inprocess internal/testkit/tradecheck",
		"internal/testkit/sim",
		"internal/testkit/byzantine internal/testkit/soundness internal/testkit/planted internal/testkit/knownbug internal/testkit/s3test internal/testkit/threads internal/testkit/lintrules",
	}
	ioLayers = []string{
		"cmd/tessera",
		"internal/cli",
		"internal/benchmark/phases",
		"internal/devnet internal/benchmark/aging internal/benchmark/loadgen internal/clients/gateway internal/clients/auditor internal/benchmark/checker",
		"internal/clients/tradefile",
		"internal/clients/importer internal/benchmark/driver",
		"internal/clients/display internal/clients/wallet",
		"client/endorsement internal/clients/spreadsheet",
		"internal/clients/health internal/clients/incident internal/clients/retirement internal/benchmark/calllog internal/benchmark/workload",
		"client internal/replica/server",
		"internal/replica/rebuild internal/replica/bucket",
		"internal/replica/storage internal/replica/transport internal/replica/workers internal/replica/sharedmachine internal/clients/listing internal/clients/termsform internal/clients/following internal/clients/orderstore",
		"internal/common/identity internal/common/objectstore api/service",
		"internal/common/buildinfo internal/common/commandsigner internal/common/connlimit internal/common/durable internal/common/freeport internal/common/heapsize internal/common/hostdial internal/common/logqueue internal/common/rawsocket internal/common/strictjson internal/common/timing",
	}
	pureLayers = []string{
		"internal/replica",
		"internal/replica/pacing",
		"internal/replica/diskguard internal/replica/memoryguard internal/replica/idmirror internal/replica/mempool internal/replica/watch internal/replica/query internal/replica/detection internal/replica/upgrade internal/replica/statesync",
		"internal/replica/execution internal/replica/statement internal/replica/heads internal/replica/session",
		"internal/replica/archive",
		"internal/replica/compaction",
		"internal/replica/blockdata internal/replica/tracing",
		"internal/replica/consensus internal/replica/channel internal/replica/gossip internal/replica/resolver internal/common/auditquery",
		"internal/replica/legacy",
		"internal/replica/ledger internal/replica/eventloop",
		"internal/replica/ledger/source internal/replica/ledger/destination internal/replica/ledger/issuer",
		"internal/replica/ledger/faults",
		"internal/replica/ledger/block",
		"internal/replica/ledger/state",
		"internal/common/challenge internal/common/idlist internal/common/reclaim internal/clients/tracking",
		"proof",
		"internal/common/indexkey",
		"internal/common/transition internal/common/batchhash",
		"internal/common/wire internal/replica/idmap",
		"message api internal/replica/storage/postings internal/replica/clock",
		"receipt",
		"label internal/common/preimage internal/common/merkle internal/common/signature internal/replica/table",
		"internal/replica/storagetypes",
		"signing internal/common/boundedjson internal/common/codec internal/common/cpucache internal/common/hashing internal/common/identifier internal/common/quote",
	}
	// baseLayers may make system calls, but only to allocate memory.
	baseLayers = []string{"internal/replica/offheap"}
	layers     = slices.Concat(testToolLayers, ioLayers, pureLayers, baseLayers)

	ioImports      = strings.Fields("os net syscall crypto/rand io/ioutil golang.org/x/sys/unix google.golang.org/grpc")
	clockFunctions = strings.Fields("Now Since Until Sleep After AfterFunc NewTimer NewTicker Tick")
)

func isWithin(name, root string) bool { return name == root || strings.HasPrefix(name, root+"/") }

// findLayer returns the layer of the longest listed prefix of directory, or -1.
func findLayer(directory string) (layerIndex int, root string) {
	layerIndex = -1
	for index, layer := range layers {
		for candidate := range strings.FieldsSeq(layer) {
			if isWithin(directory, candidate) && len(candidate) > len(root) {
				layerIndex, root = index, candidate
			}
		}
	}
	return layerIndex, root
}

func findViolations(t *testing.T, filePath string, source []byte) (violations []string) {
	file, err := parser.ParseFile(token.NewFileSet(), filePath, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	layerIndex, root := findLayer(path.Dir(filePath))
	if layerIndex < 0 {
		return []string{"is in no layer"}
	}
	// A main package below a pure one is its code generator.
	isPure := slices.Contains(pureLayers, layers[layerIndex]) && file.Name.Name != "main"
	for _, spec := range file.Imports {
		imported := strings.Trim(spec.Path.Value, `"`)
		if directory, isLocal := strings.CutPrefix(imported, modulePrefix); isLocal {
			if importedIndex, importedRoot := findLayer(directory); importedIndex <= layerIndex && importedRoot != root {
				violations = append(violations, fmt.Sprintf("imports %s, which is not in a later layer", directory))
			}
		} else if isPure && slices.ContainsFunc(ioImports, func(root string) bool { return isWithin(imported, root) }) {
			violations = append(violations, "is pure and imports "+imported)
		}
	}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GoStmt:
			violations = append(violations, "is pure and starts a goroutine")
		case *ast.SelectorExpr:
			if name, _ := node.X.(*ast.Ident); name != nil && name.Name == "time" && slices.Contains(clockFunctions, node.Sel.Name) {
				violations = append(violations, "is pure and calls time."+node.Sel.Name)
			}
		}
		return isPure
	})
	return violations
}

func TestImportDirectionAndPurity(t *testing.T) {
	tree, fileCount := os.DirFS("../../.."), 0
	err := fs.WalkDir(tree, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "node_modules" {
			return fs.SkipDir
		}
		if err != nil || path.Ext(filePath) != ".go" || strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		fileCount++
		source, err := fs.ReadFile(tree, filePath)
		for _, violation := range findViolations(t, filePath, source) {
			t.Errorf("%s %s", filePath, violation)
		}
		return err
	})
	if err != nil || fileCount == 0 {
		t.Fatalf("checked %d files, error: %v", fileCount, err)
	}
}

func TestPlantedViolationsAreFound(t *testing.T) {
	for _, declaration := range []string{
		`import "` + modulePrefix + `internal/replica"`,
		`import "net/http"`,
		`var now = time.Now()`,
		`func run() { go run() }`,
	} {
		if violations := findViolations(t, "internal/replica/ledger/planted.go", []byte("package ledger\n"+declaration)); len(violations) != 1 {
			t.Errorf("%s: violations are %q, expected one", declaration, violations)
		}
	}
}

func TestProductionBinaryHasNoFaultInjection(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", modulePrefix+"cmd/tessera").Output()
	dependencies := strings.Fields(string(output))
	if err != nil || !slices.Contains(dependencies, modulePrefix+"internal/replica") {
		t.Fatalf("go list returned %d packages, error: %v", len(dependencies), err)
	}
	for _, name := range append(strings.Fields(strings.Join(testToolLayers, " ")), "internal/replica/storage/memfs") {
		if slices.Contains(dependencies, modulePrefix+name) {
			t.Errorf("cmd/tessera depends on %s", name)
		}
	}
}
