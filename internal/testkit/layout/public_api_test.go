package layout_test

import (
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// listExportFiles returns the compiler's export data, by import path, for the SDK and its dependencies.
func listExportFiles(t *testing.T) map[string]string {
	output, err := exec.Command("go", "list", "-deps", "-export", "-f", "{{.ImportPath}} {{.Export}}", modulePrefix+"client").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	files := map[string]string{}
	for line := range strings.Lines(string(output)) {
		importPath, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		files[importPath] = file
	}
	return files
}

func newImporter(exportFiles map[string]string) types.Importer {
	return importer.ForCompiler(token.NewFileSet(), "gc", func(importPath string) (io.ReadCloser, error) {
		return os.Open(exportFiles[importPath])
	})
}

// findInternalTypes lists the internal types that a user of public can reach through exported names.
func findInternalTypes(public *types.Package) (violations []string) {
	for _, name := range public.Scope().Names() {
		if !token.IsExported(name) {
			continue
		}
		visited := map[types.Type]bool{}
		for pending := []types.Type{public.Scope().Lookup(name).Type()}; len(pending) > 0; pending = pending[1:] {
			current := pending[0]
			if visited[current] {
				continue
			}
			visited[current] = true
			named, isNamed := current.(*types.Named)
			switch {
			case !isNamed || named.Obj().Pkg() == public:
				pending = append(pending, listVisibleTypes(current)...)
			case strings.Contains(named.String(), modulePrefix+"internal/"): // String includes type arguments.
				violations = append(violations, fmt.Sprintf("%s exposes %v", name, named))
			}
		}
	}
	return violations
}

// listVisibleTypes returns the types of the elements, parameters, exported methods and
// exported or embedded fields of parent.
func listVisibleTypes(parent types.Type) (visible []types.Type) {
	for _, receiver := range []types.Type{parent, types.NewPointer(parent)} {
		for method := range types.NewMethodSet(receiver).Methods() {
			if method.Obj().Exported() {
				visible = append(visible, method.Obj().Type())
			}
		}
	}
	switch parent := parent.(type) {
	case *types.Alias:
		visible = append(visible, parent.Rhs())
	case *types.Named:
		visible = append(visible, parent.Underlying())
	case *types.Map:
		visible = append(visible, parent.Key(), parent.Elem())
	case interface{ Elem() types.Type }:
		visible = append(visible, parent.Elem())
	case *types.Signature:
		for _, tuple := range []*types.Tuple{parent.Params(), parent.Results()} {
			for variable := range tuple.Variables() {
				visible = append(visible, variable.Type())
			}
		}
	case *types.Struct:
		for field := range parent.Fields() {
			if field.Exported() || field.Embedded() {
				visible = append(visible, field.Type())
			}
		}
	}
	return visible
}

func TestPublicPackagesExposeNoInternalType(t *testing.T) {
	exportFiles := listExportFiles(t)
	loader, packageCount := newImporter(exportFiles), 0
	for importPath := range exportFiles {
		if !strings.HasPrefix(importPath, modulePrefix) || strings.Contains(importPath, "/internal/") {
			continue
		}
		packageCount++
		public, err := loader.Import(importPath)
		if err != nil {
			t.Fatal(err)
		}
		for _, violation := range findInternalTypes(public) {
			t.Errorf("%s.%s", public.Name(), violation)
		}
	}
	if packageCount == 0 {
		t.Fatal("found no public package")
	}
}

func TestPlantedInternalTypesAreFound(t *testing.T) {
	config := types.Config{Importer: newImporter(listExportFiles(t))}
	for _, declaration := range []string{
		"func Decode(*codec.Reader) {}",
		"type Value struct{ Readers map[int][]codec.Reader }",
		"type Value struct{ hidden }; type hidden struct{ codec.Reader }",
		"type Value interface{ Decode(func() codec.Reader) }",
		"func New() *hidden { return nil }; type hidden struct{}; func (*hidden) Decode(*codec.Reader) {}",
		"type Reader = codec.Reader",
		"var Reader = codec.NewReader(nil)",
	} {
		files := token.NewFileSet()
		file, err := parser.ParseFile(files, "planted.go", `package planted; import "`+modulePrefix+`internal/common/codec"; `+declaration, 0)
		if err != nil {
			t.Fatal(err)
		}
		planted, err := config.Check("planted", files, []*ast.File{file}, nil)
		if err != nil {
			t.Fatal(err)
		}
		if violations := findInternalTypes(planted); len(violations) != 1 {
			t.Errorf("%s: violations are %q, expected one", declaration, violations)
		}
	}
}
