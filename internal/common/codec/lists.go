package codec

import "slices"

// Resize sets the length of values. Elements within the old capacity keep their
// contents, so that a decoder can reuse their slices.
func Resize[Slice ~[]Element, Element any](values Slice, length int) Slice {
	if length <= cap(values) {
		return values[:length]
	}
	return slices.Grow(values[:cap(values)], length-cap(values))[:length]
}

// Reserve is slices.Grow for a large buffer. It at least doubles the capacity, and leaves the new part untouched. The steps of
// append are a quarter each, and clear their spare capacity, so a buffer of some megabytes faults in five times its size.
func Reserve[Slice ~[]Element, Element any](values Slice, count int) Slice {
	if count <= cap(values)-len(values) {
		return values
	}
	return append(make(Slice, 0, max(2*cap(values), len(values)+count)), values...)
}

// AppendHashes appends a counted list of hashes.
func AppendHashes(buffer []byte, hashes [][32]byte) []byte {
	buffer = AppendCount(buffer, len(hashes))
	for index := range hashes {
		buffer = append(buffer, hashes[index][:]...)
	}
	return buffer
}

// ReadHashes reads a list of at most limit hashes, reusing the memory of hashes.
func (r *Reader) ReadHashes(hashes [][32]byte, name string, limit int) [][32]byte {
	const hashSize = 32
	encoded := r.ReadFixed(r.ReadCount(name, limit) * hashSize)
	hashes = Resize(hashes, len(encoded)/hashSize)
	for index := range hashes {
		hashes[index] = [hashSize]byte(encoded[index*hashSize:])
	}
	return hashes
}
