package manual_test

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/cli"
)

// readFiles returns the concatenated files that match pattern.
func readFiles(t *testing.T, pattern string) string {
	files := os.DirFS(*rootDirectory)
	filePaths, err := fs.Glob(files, pattern)
	if err != nil || len(filePaths) == 0 {
		t.Fatalf("pattern %q matches %d files, error: %v", pattern, len(filePaths), err)
	}
	var contents strings.Builder
	for _, filePath := range filePaths {
		content, err := fs.ReadFile(files, filePath)
		if err != nil {
			t.Fatal(err)
		}
		contents.Write(content)
	}
	return contents.String()
}

// listCommands returns the commands below parent that have no subcommands, from the help texts.
func listCommands(t *testing.T, parent ...string) (commands []string) {
	var help bytes.Buffer
	cli.Run(t.Context(), slices.Concat(parent, []string{"--help"}), strings.NewReader(""), &help, io.Discard)
	_, section, hasSubcommands := strings.Cut(help.String(), "Available Commands:\n")
	if !hasSubcommands {
		return []string{strings.Join(parent, " ")}
	}
	section, _, _ = strings.Cut(section, "\n\n")
	for line := range strings.Lines(section) {
		name := strings.Fields(line)[0]
		if name != "help" && name != "completion" {
			commands = append(commands, listCommands(t, slices.Concat(parent, []string{name})...)...)
		}
	}
	return commands
}

func TestEveryCommandIsDocumented(t *testing.T) {
	manual, commands := readFiles(t, "docs/*.md"), listCommands(t)
	if !slices.Contains(commands, "replica start") {
		t.Fatalf("commands are %q, expected them to include \"replica start\"", commands)
	}
	for _, command := range commands {
		if !regexp.MustCompile("(`|tessera )" + command + "[`\\s]").MatchString(manual) {
			t.Errorf("no page shows the command %q", command)
		}
	}
}

func TestEveryKeyMetricAndAlertIsDocumented(t *testing.T) {
	for _, reference := range []struct{ sourceFiles, namePattern, pagePath string }{
		{"internal/replica/server/config.go", `toml:"(\w+)`, "docs/operations.md"},
		{"internal/replica/server/metrics.go", `output\.write\w*\("(\w+)"`, "docs/monitoring.md"},
		{"internal/clients/*/*.go", `Name: +"(\w+)", Help:`, "docs/monitoring.md"},
		{"internal/clients/auditor/*.go", `"([a-z_]+_total)", "`, "docs/monitoring.md"},
		{"deploy/alerts.yml", `alert: (\w+)`, "docs/monitoring.md"},
	} {
		content := readFiles(t, reference.pagePath)
		matches := regexp.MustCompile(reference.namePattern).FindAllStringSubmatch(readFiles(t, reference.sourceFiles), -1)
		if len(matches) == 0 {
			t.Errorf("namePattern %q matches nothing in %s", reference.namePattern, reference.sourceFiles)
		}
		for _, match := range matches {
			if !regexp.MustCompile("`" + match[1] + "[`{]").MatchString(content) {
				t.Errorf("%s lacks %q of %s", reference.pagePath, match[1], reference.sourceFiles)
			}
		}
	}
}

func TestReadmeListsEveryPage(t *testing.T) {
	_, table, _ := strings.Cut(readFiles(t, "README.md"), "## Documentation")
	links := parsePage([]byte(table)).links
	for pagePath := range loadPages(t, os.DirFS(*rootDirectory)) {
		if path.Dir(pagePath) == "docs" && !slices.Contains(links, pagePath) {
			t.Errorf("the README's Documentation table lacks %s", pagePath)
		}
	}
}
