package wire

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/model/codec"
)

// GetType returns the type of a message, or 0 if data is empty.
func GetType(data []byte) Type {
	if len(data) == 0 {
		return 0
	}
	return Type(data[0])
}

// Handle parses a whole message with read and, if it is well formed, passes it to handle.
func Handle[T any](data []byte, read func(*codec.Reader) T, handle func(T) error) error {
	reader := codec.NewReader(data)
	messageType := reader.Byte()
	parsed := read(&reader)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("message type %d: %w", messageType, err)
	}
	return handle(parsed)
}

// RejectType returns the error for a message that the receiver does not accept from its sender.
func RejectType(data []byte) error {
	return fmt.Errorf("message type %d is not permitted on this link", GetType(data))
}
