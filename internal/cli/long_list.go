package cli

import (
	"bytes"
	"fmt"
	"io"
	"iter"
	"runtime"
	"slices"
	"strings"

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

// newSinglePart returns a list whose one part is items.
func newSinglePart[T any](items []T) iter.Seq2[[]T, error] {
	return func(yield func([]T, error) bool) { yield(items, nil) }
}

// writeReceiptsJSON writes one object with the JSON forms of all parts as "receipts", and then with
// the result of getFields, which must not be empty. After an error the object is unfinished or absent.
func writeReceiptsJSON[T, Form any](output io.Writer, parts iter.Seq2[[]T, error], convert func(chunk []T) []Form, getFields func() map[string]any) error {
	const opening, separator = `{"receipts":[`, ",\n"
	prefix := opening
	for items, err := range parts {
		if err == nil && len(items) > 0 {
			fmt.Fprint(output, prefix)
			prefix = separator
			err = writeChunks(output, items, separator, func(text *bytes.Buffer, chunk []T) error {
				array, err := json.Marshal(convert(chunk))
				text.Write(bytes.Trim(array, "[]"))
				return err
			})
		}
		if err != nil {
			return err
		}
	}
	object, err := json.Marshal(getFields())
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "%s],%s\n", strings.TrimSuffix(prefix, separator), object[1:])
	return err
}
