package importer

import (
	"fmt"
	"io"
	"strings"

	"github.com/tevora-clearing/tessera/internal/clients/spreadsheet"
	"github.com/tevora-clearing/tessera/message"
)

// ParseNumberList reads one warrant number per line. It keeps spaces and invisible
// characters, because a migration needs the exact spelling.
func ParseNumberList(input io.Reader) (numbers []string, _ error) {
	text, err := spreadsheet.DecodeText(input, "", ErrInvalidFile)
	for index, line := range strings.Split(text, "\n") {
		if len(line) > message.MaxWarrantNumberBytes {
			return nil, fmt.Errorf("%w: line %d has %d bytes, limit is %d", ErrInvalidFile, index+1, len(line), message.MaxWarrantNumberBytes)
		}
		if line != "" {
			numbers = append(numbers, line)
		}
	}
	return numbers, err
}
