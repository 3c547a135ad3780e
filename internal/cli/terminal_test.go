package cli

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestUsersTextCannotControlTheTerminal(t *testing.T) {
	const text, expected = "tin\u202e/A\u2067\x1b[2J\r", `tin\u202e/A\u2067\x1b[2J\r`
	var result, table, progress, failure bytes.Buffer
	for output, writeText := range map[*bytes.Buffer]func(io.Writer){
		&result: func(output io.Writer) { fmt.Fprintln(output, text) },
		&table:  func(output io.Writer) { writeTable(output, nil, [][]string{{text, "25 t"}}) },
	} {
		if err := (&environment{stdout: output}).printResult(nil, writeText); err != nil {
			t.Fatal(err)
		}
	}
	(&environment{stderr: &progress}).printProgress("%s", text)
	Run(t.Context(), []string{"--dir", t.TempDir(), "version", "--" + text}, nil, io.Discard, &failure)
	for name, output := range map[string]*bytes.Buffer{"result": &result, "table": &table, "progress": &progress, "error": &failure} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("%s is %q, expected it to contain %s", name, output, expected)
		}
	}
}

func TestRightToLeftCellDoesNotReorderTheNextOne(t *testing.T) {
	var output bytes.Buffer
	err := (&environment{stdout: &output}).printResult(nil, func(output io.Writer) { writeTable(output, nil, [][]string{{"זהב 1", "25 t", "زر"}}) })
	if expected := "זהב 1\u200e  25 t  زر\n"; err != nil || output.String() != expected {
		t.Errorf("row is %+q with error %v, expected %+q", output.String(), err, expected)
	}
}
