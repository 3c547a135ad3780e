package manual_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestJournalIndexListsEveryEntry(t *testing.T) {
	for _, directory := range []string{"../../../journal", "../../../journal/bugs"} {
		index, err := os.ReadFile(filepath.Join(directory, "README.md"))
		if err != nil {
			t.Fatal(err)
		}
		entries, err := os.ReadDir(directory)
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range entries {
			if name := entry.Name(); filepath.Ext(name) == ".md" && name != "README.md" && !strings.Contains(string(index), "]("+name+")") {
				t.Errorf("%s/README.md has no link to %s, expected one", directory, name)
			}
		}
	}
}
