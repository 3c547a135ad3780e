package workload

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/bits"
)

// Partition distributes the lines of input over outputs so that each output is
// a valid trace: receipts that ever share an operation go to the same output.
// It reads input twice.
func Partition(input io.ReadSeeker, outputs []io.Writer) error {
	return distributeLines(input, outputs, selectPart)
}

// Subdivide is Partition for a trace that may itself be a part. Its hash is independent of that of Partition.
func Subdivide(input io.ReadSeeker, outputs []io.Writer) error {
	return distributeLines(input, outputs, func(root int64, partCount int) int {
		index, _ := bits.Mul64(uint64(root)*0xd6e8feb86659fd93, uint64(partCount))
		return int(index)
	})
}

func distributeLines(input io.ReadSeeker, outputs []io.Writer, selectPart func(root int64, partCount int) int) error {
	components := disjointSets{}
	err := scanOperations(input, func(numbers []int64, _ []byte) error {
		for _, number := range numbers[1:] {
			components.uniteSets(numbers[0], number)
		}
		return nil
	})
	if err != nil {
		return err
	}
	writers := make([]*bufio.Writer, len(outputs))
	for index, output := range outputs {
		writers[index] = bufio.NewWriterSize(output, 1<<18)
	}
	err = scanOperations(input, func(numbers []int64, line []byte) error {
		_, err := fmt.Fprintf(writers[selectPart(components.findRoot(numbers[0]), len(writers))], "%s\n", line)
		return err
	})
	for _, writer := range writers {
		err = errors.Join(err, writer.Flush())
	}
	return err
}

// selectPart uses multiplicative hashing, because the roots of merge groups share a stride.
func selectPart(root int64, partCount int) int {
	return int(uint64(root) * 0x9e3779b97f4a7c15 >> 32 % uint64(partCount))
}

// scanOperations calls visit with the receipt numbers and the text of each line.
func scanOperations(input io.ReadSeeker, visit func(numbers []int64, line []byte) error) error {
	if _, err := input.Seek(0, io.SeekStart); err != nil {
		return fmt.Errorf("rewind trace: %w", err)
	}
	reader := NewReader(input)
	var operation Operation
	var numbers []int64
	for {
		if err := reader.ReadOperation(&operation); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		numbers = operation.AppendCreated(operation.AppendInputs(numbers[:0]))
		if err := visit(numbers, reader.scanner.Bytes()); err != nil {
			return err
		}
	}
}

// disjointSets maps each non-root element to its parent.
type disjointSets map[int64]int64

func (d disjointSets) findRoot(element int64) int64 {
	root := element
	for parent, found := d[root]; found; parent, found = d[root] {
		root = parent
	}
	for element != root {
		element, d[element] = d[element], root
	}
	return root
}

func (d disjointSets) uniteSets(first, second int64) {
	first, second = d.findRoot(first), d.findRoot(second)
	if first != second {
		d[second] = first
	}
}
