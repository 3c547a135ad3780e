package codec

// Parse decodes exactly one T from encoded.
func Parse[T any, Pointer interface {
	*T
	Decode(*Reader)
}](encoded []byte) (T, error) {
	return ParseWith(encoded, func(value *T, reader *Reader) { Pointer(value).Decode(reader) })
}

// ParseWith is Parse for a type whose decode method is not exported.
func ParseWith[T any](encoded []byte, decode func(*T, *Reader)) (value T, err error) {
	reader := NewReader(encoded)
	decode(&value, &reader)
	return value, reader.Finish()
}

// ReadBounded reads a varint from 0 to limit.
func (r *Reader) ReadBounded(name string, limit uint64) uint64 {
	value := r.ReadUvarint()
	if value > limit {
		r.Failf("%s is %d, limit is %d", name, value, limit)
		return 0
	}
	return value
}
