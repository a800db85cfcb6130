package receipt

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// MaxResultCodeLength bounds Result.Code, in bytes.
	MaxResultCodeLength = 64
	// MaxResultDetailLength bounds Result.Detail, in bytes.
	MaxResultDetailLength = 1 << 10
	// MaxUnacknowledgedResultCount bounds the results of one device that no ledger has committed yet.
	MaxUnacknowledgedResultCount = 256
)

// Result is an application's report that it has failed to act on a message. It changes no state and no outcome.
type Result struct {
	ID     message.ID `cbor:"1,keyasint"`
	Code   string     `cbor:"2,keyasint"`
	Detail string     `cbor:"3,keyasint,omitempty"`
}

// Validate checks Code and Detail.
func (r *Result) Validate() error {
	isForbidden := func(character rune) bool { return character <= ' ' || character > '~' }
	switch {
	case r.Code == "" || len(r.Code) > MaxResultCodeLength:
		return fmt.Errorf("code has %d bytes, expected 1 to %d", len(r.Code), MaxResultCodeLength)
	case strings.ContainsFunc(r.Code, isForbidden):
		return fmt.Errorf("code %q must be printable ASCII without spaces", r.Code)
	case len(r.Detail) > MaxResultDetailLength:
		return fmt.Errorf("detail has %d bytes, expected at most %d", len(r.Detail), MaxResultDetailLength)
	case !utf8.ValidString(r.Detail):
		return fmt.Errorf("detail of code %s is not UTF-8", r.Code)
	}
	return nil
}

// Append appends the result.
func (r *Result) Append(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(r.ID.Append(buffer), r.Code), r.Detail)
}

// ReadResult parses what Result.Append wrote.
func ReadResult(reader *codec.Reader) Result {
	result := Result{ID: message.ReadID(reader), Code: reader.Text(MaxResultCodeLength), Detail: reader.Text(MaxResultDetailLength)}
	if err := result.Validate(); err != nil {
		reader.Fail(err.Error())
	}
	return result
}

// MergedResult is a result that each of Members has reported.
type MergedResult struct {
	Result
	Members memberset.Set `cbor:"4,keyasint"`
}

// ResultBatch has results of members of Site about the messages of one sender.
type ResultBatch struct {
	Site    string         `cbor:"1,keyasint"`
	Results []MergedResult `cbor:"2,keyasint"`
	// Fingerprints identifies each of those members, since a lost history can reassign an index.
	Fingerprints map[memberset.Index]uint32 `cbor:"3,keyasint"`
}
