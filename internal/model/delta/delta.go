// Package delta encodes a payload as its difference from an earlier one, the base.
//
// A delta is one zstd frame with a window of at most windowBytes. Its content is a sequence of instructions:
//
//	uint literal length, the literal, uint copy length, and unless that is 0: zigzag shift
//
// Each appends its literal, and then a range of the base. That range starts shift bytes after the position that
// would continue the previous range if the literals had replaced as many bytes. Decoding reads the base at
// random, so its memory does not depend on either size. journal/decisions/deltas.md compares other encodings.
package delta

import (
	"strings"

	"github.com/kernwick/kernwick/internal/model/message"
)

// The sizes of the payloads that get a delta. An encoder has the base and the target in memory.
const (
	MinPayloadBytes = 64 << 10
	MaxPayloadBytes = 64 << 20
)

const windowBytes = 128 << 10

// GetSeries returns the NAME of a payload whose subject is NAME@VERSION, or "" if the payload gets no delta.
// The base of such a payload is the previous one with the same sender and NAME. A safety message has none: a failed attempt would delay it.
func GetSeries(priority message.Priority, subject string, size uint32) string {
	name, version, _ := strings.Cut(subject, "@")
	if priority == message.Safety || version == "" || size < MinPayloadBytes || size > MaxPayloadBytes {
		return ""
	}
	return name
}
