package codec

import "encoding/binary"

// Dictionary numbers the distinct values of a list, so that each is encoded once. Keys with
// equal encodings get the same index. The zero value is empty.
type Dictionary[Key comparable] struct {
	byKey      map[Key]int
	byEncoding map[string]int
	encodings  []byte
}

// Add returns the index of key. It calls appendValue for the encoding of a new key.
func (d *Dictionary[Key]) Add(key Key, appendValue func(Key, []byte) []byte) int {
	if index, found := d.byKey[key]; found {
		return index
	}
	if d.byKey == nil {
		d.byKey, d.byEncoding = map[Key]int{}, map[string]int{}
	}
	extended := appendValue(key, d.encodings)
	encoding := extended[len(d.encodings):]
	index, found := d.byEncoding[string(encoding)]
	if !found {
		index, d.encodings = len(d.byEncoding), extended
		d.byEncoding[string(encoding)] = index
	}
	d.byKey[key] = index
	return index
}

// Append appends the number of values, and their encodings by index.
func (d *Dictionary[Key]) Append(buffer []byte) []byte {
	return append(AppendUint(buffer, len(d.byEncoding)), d.encodings...)
}

// ReadList reads a count and that many values, as Dictionary.Append writes them.
func ReadList[Value any](reader *Reader, readValue func(*Reader) Value) []Value {
	values := make([]Value, reader.Count())
	for i := range values {
		values[i] = readValue(reader)
	}
	return values
}

// ReadElement reads an index and returns that element of values. After an error it returns a new zero value.
func ReadElement[Value any](reader *Reader, values []Value) *Value {
	index := reader.Uint()
	if index >= uint64(len(values)) {
		reader.Fail("index exceeds its dictionary")
		return new(Value)
	}
	return &values[index]
}

// AppendDelta appends value - base, modulo 2^64, as a zigzag LEB128 integer.
func AppendDelta[T ~uint64 | ~int64](buffer []byte, value, base T) []byte {
	return binary.AppendVarint(buffer, int64(value-base))
}

// ReadDelta reads what AppendDelta wrote.
func ReadDelta[T ~uint64 | ~int64](reader *Reader, base T) T {
	encoded := reader.Uint()
	return base + T(encoded>>1^-(encoded&1))
}
