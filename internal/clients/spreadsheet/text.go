package spreadsheet

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileBytes limits a file's text, all of which is held in memory.
const MaxFileBytes = 1 << 30

// workbookSignatures maps the first bytes of a file to its format.
var workbookSignatures = map[string]string{
	"PK\x03\x04":       "a workbook (.xlsx, .ods or .numbers) or another ZIP archive",
	"\xd0\xcf\x11\xe0": "an Excel workbook (.xls, or an encrypted .xlsx)",
	"<?xml":            "a workbook or another document in XML",
	"<html":            "a workbook or another document in HTML",
}

// DecodeText returns the text of a file, with \n as its line ending. encodingName applies to a file
// without a byte-order mark. The error for a workbook or an oversized file matches errInvalid.
func DecodeText(input io.Reader, encodingName string, errInvalid error) (string, error) {
	encoding, err := htmlindex.Get(cmp.Or(encodingName, "utf-8"))
	if err != nil {
		return "", fmt.Errorf("encoding is %q, expected a name such as utf-8 or windows-1252: %w", encodingName, err)
	}
	buffered := bufio.NewReader(input)
	for signature, format := range workbookSignatures {
		start, _ := buffered.Peek(len(signature)) // Copy reports a read error.
		if bytes.Equal(start, []byte(signature)) {
			return "", fmt.Errorf(`%w: it is %s; save the sheet as "CSV UTF-8"`, errInvalid, format)
		}
	}
	decoded := transform.NewReader(buffered, unicode.BOMOverride(encoding.NewDecoder()))
	var text strings.Builder
	if sized, hasSize := input.(interface{ Size() int64 }); hasSize {
		text.Grow(int(min(sized.Size(), MaxFileBytes)))
	}
	_, err = io.Copy(&text, io.LimitReader(decoded, MaxFileBytes+1))
	if text.Len() > MaxFileBytes {
		return "", fmt.Errorf("%w: it exceeds the limit of %d bytes; split it", errInvalid, MaxFileBytes)
	}
	return strings.ReplaceAll(strings.ReplaceAll(text.String(), "\r\n", "\n"), "\r", "\n"), err
}
