package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/tevora-clearing/tessera/internal/common/logqueue"
)

// environment holds the global flags and the standard streams. The flags are
// set when a command's RunE starts.
type environment struct {
	directory  string
	jsonOutput bool
	quiet      bool // set by commands that submit a request
	stdin      io.Reader
	stdout     io.Writer
	stderr     io.Writer
	logQueue   *logqueue.Writer // set by startServiceLog
}

// printResult writes a command's result to standard output: value with --json,
// and otherwise whatever writeText writes.
func (env *environment) printResult(value any, writeText func(output io.Writer)) error {
	output := bufio.NewWriter(env.stdout)
	if env.jsonOutput {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		if err := encoder.Encode(value); err != nil {
			return fmt.Errorf("encode result: %w", err)
		}
	} else {
		writeText(terminalWriter{output})
	}
	return output.Flush()
}

// printProgress writes one line to standard error.
func (env *environment) printProgress(format string, arguments ...any) {
	fmt.Fprintf(terminalWriter{env.stderr}, format+"\n", arguments...)
}

// writeTable writes rows in aligned columns, below header unless it is nil.
func writeTable(output io.Writer, header []string, rows [][]string) {
	if terminal, isTerminal := output.(terminalWriter); isTerminal {
		output = terminal.output // The cells are escaped below.
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if header != nil {
		fmt.Fprintln(table, strings.Join(header, "\t"))
	}
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = escapeText(cell)
			if index < len(row)-1 && hasRightToLeftLetter(cell) {
				cells[index] += leftToRightMark
			}
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	_ = table.Flush() // A write error is sticky in printResult's buffer.
}

// escapeText quotes text if a terminal would interpret any of its characters.
func escapeText(text string) string {
	rest := text
	for len(rest) > 0 && rest[0] >= ' ' && rest[0] <= '~' { // Printable ASCII needs no table lookup.
		rest = rest[1:]
	}
	if utf8.ValidString(rest) && !strings.ContainsFunc(rest, func(character rune) bool { return !strconv.IsGraphic(character) }) {
		return text
	}
	return strconv.QuoteToGraphic(text)
}
