package calllog

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"sync"
)

// MaxLineSize is the limit on one record, in bytes.
const MaxLineSize = 64 << 20

// ReadRecords calls visit with each record of input and its line number.
func ReadRecords(input io.Reader, visit func(lineNumber int, record *Record)) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 1<<16), MaxLineSize)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		record := new(Record)
		err := json.Unmarshal(scanner.Bytes(), record)
		if err == nil {
			err = record.validate()
		}
		if err != nil {
			return fmt.Errorf("%w: line %d: %w", ErrInvalidHistory, lineNumber, err)
		}
		visit(lineNumber, record)
	}
	return scanner.Err()
}

// Writer appends records to a history. It is safe for concurrent use.
type Writer struct {
	mutex  sync.Mutex
	output *bufio.Writer
	err    error
}

// NewWriter returns a Writer to output.
func NewWriter(output io.Writer) *Writer { return &Writer{output: bufio.NewWriterSize(output, 1<<18)} }

// WriteRecord buffers record. Flush reports any error.
func (w *Writer) WriteRecord(record *Record) {
	line, err := json.Marshal(record)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		_, err = w.output.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Flush writes the buffered records and returns the first error of any write.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = w.output.Flush()
	}
	return w.err
}
