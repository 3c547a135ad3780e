package cli

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"slices"

	json "github.com/goccy/go-json"
	"golang.org/x/sync/errgroup"
)

// listChunkSize is the number of items that one goroutine formats at a time.
const listChunkSize = 8192

// writeChunks formats a long list on all cores, and writes its chunks in order,
// with separator between them.
func writeChunks[T any](output io.Writer, items []T, separator string, format func(text *bytes.Buffer, chunk []T) error) error {
	prefix, texts := "", make([]bytes.Buffer, runtime.GOMAXPROCS(0))
	for chunks := range slices.Chunk(slices.Collect(slices.Chunk(items, listChunkSize)), len(texts)) {
		var group errgroup.Group
		for index, chunk := range chunks {
			group.Go(func() error { return format(&texts[index], chunk) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for index := range chunks {
			fmt.Fprint(output, prefix)
			if _, err := texts[index].WriteTo(output); err != nil {
				return err
			}
			prefix = separator
		}
	}
	return nil
}

// writeReceiptsJSON writes one object with fields, which must not be empty, and
// with the JSON forms of items as "receipts".
func writeReceiptsJSON[T, Form any](output io.Writer, fields map[string]any, items []T, convert func(chunk []T) []Form) error {
	object, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, `%s,"receipts":[`, object[:len(object)-1])
	err = writeChunks(output, items, ",\n", func(text *bytes.Buffer, chunk []T) error {
		array, err := json.Marshal(convert(chunk))
		text.Write(bytes.Trim(array, "[]"))
		return err
	})
	fmt.Fprintln(output, "]}")
	return err
}
