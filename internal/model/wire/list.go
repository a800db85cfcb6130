package wire

import "github.com/kernwick/kernwick/internal/model/codec"

// appendList appends the number of elements, then each element.
func appendList[T any](buffer []byte, elements []T, appendElement func(*T, []byte) []byte) []byte {
	buffer = codec.AppendUint(buffer, len(elements))
	for i := range elements {
		buffer = appendElement(&elements[i], buffer)
	}
	return buffer
}

func readList[T any](reader *codec.Reader, readElement func(*codec.Reader) T) []T {
	return readBoundedList(reader, reader.Len(), readElement)
}

func readBoundedList[T any](reader *codec.Reader, maxLength int, readElement func(*codec.Reader) T) []T {
	var elements []T
	for count := reader.Bounded(uint64(maxLength)); count > 0 && reader.Err() == nil; count-- {
		elements = append(elements, readElement(reader))
	}
	return elements
}
