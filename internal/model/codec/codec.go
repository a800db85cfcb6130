// Package codec reads and writes the primitive fields of the binary wire and
// storage formats: unsigned LEB128 integers and length-prefixed bytes.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends value as an unsigned LEB128 integer.
func AppendUint[T ~uint8 | ~uint32 | ~uint64 | ~int | ~int64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendBytes appends the length of value, then value.
func AppendBytes[T ~string | ~[]byte](buffer []byte, value T) []byte {
	return append(AppendUint(buffer, len(value)), value...)
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// Reader consumes fields from a byte slice. After the first error every method
// returns a zero value, so a parser checks Err or Finish once, at its end.
// Returned slices alias the input.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns the number of unread bytes. It is 0 after an error.
func (r *Reader) Len() int { return len(r.data) }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Finish returns the first error, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Fail(fmt.Sprintf("%d trailing bytes", len(r.data)))
	}
	return r.err
}

// Fail records an error unless one is already recorded.
func (r *Reader) Fail(reason string) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, reason)
	}
	r.data = nil
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if field := r.Fixed(1); field != nil {
		return field[0]
	}
	return 0
}

// Bool reads one byte that must be 0 or 1.
func (r *Reader) Bool() bool { return r.Bounded(1) == 1 }

// Uint reads an unsigned LEB128 integer.
func (r *Reader) Uint() uint64 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.Fail("truncated or overflowing integer")
		return 0
	}
	r.data = r.data[length:]
	return value
}

// Bounded reads an integer that must not exceed limit.
func (r *Reader) Bounded(limit uint64) uint64 {
	value := r.Uint()
	if value > limit {
		r.Fail(fmt.Sprintf("integer %d exceeds limit %d", value, limit))
		return 0
	}
	return value
}

// Uint32 reads an integer that must fit 32 bits.
func (r *Reader) Uint32() uint32 { return uint32(r.Bounded(math.MaxUint32)) }

// Count reads the length of a list whose elements take at least one byte each.
func (r *Reader) Count() int { return int(r.Bounded(uint64(len(r.data)))) }

// Fixed reads exactly length bytes. It returns nil on error.
func (r *Reader) Fixed(length int) []byte {
	if length > len(r.data) {
		r.Fail(fmt.Sprintf("field of %d bytes with %d bytes left", length, len(r.data)))
		return nil
	}
	field := r.data[:length:length]
	r.data = r.data[length:]
	return field
}

// Bytes reads a length-prefixed field.
func (r *Reader) Bytes() []byte { return r.Fixed(r.Count()) }

// Text reads a length-prefixed field of at most limit bytes and copies it.
func (r *Reader) Text(limit int) string { return r.TextReusing(limit, "") }

// TextReusing is Text, but returns previous instead of a copy if the field equals it.
func (r *Reader) TextReusing(limit int, previous string) string {
	if field := r.Fixed(int(r.Bounded(uint64(limit)))); string(field) != previous {
		return string(field)
	}
	return previous
}

// Rest reads all remaining bytes.
func (r *Reader) Rest() []byte { return r.Fixed(len(r.data)) }
