package protocol

import (
	"fmt"
	"strings"
	"time"
)

// IsPriorityRefusal reports whether e, which may be nil, refuses a publish because its site is overloaded.
func (e *Error) IsPriorityRefusal() bool {
	return e != nil && e.Code == Overloaded && e.Parameter == "priority"
}

// CallIDParameter is the Error.Parameter of a cancelled call.
const CallIDParameter = "Kernwick-Call-Id"

// ConcernsCall reports whether e, which may be nil, is about a call's cancellation or ticket and not about its content.
// It does not hold for a publish that has been accepted, which has no entry in the table of nonces.
func (e *Error) ConcernsCall() bool {
	return e != nil && (e.Parameter == CallIDParameter || e.Parameter == TicketParameter)
}

// MaxErrorLength bounds Error.Detail, which quotes input and may be kept for a repeated request.
const MaxErrorLength = 1024

// Code classifies an Error.
type Code uint8

const (
	// NotLeader means that the request must be issued again to the current leader. A mutation may still commit.
	NotLeader Code = iota + 1
	// Unavailable means that the request may succeed later.
	Unavailable
	// Invalid means bad input.
	Invalid
	// NotFound means that the message or the member never existed.
	NotFound
	// Gone means that the message is purged.
	Gone
	// Conflict means that the current state forbids the change.
	Conflict
	// PreconditionFailed means that if_latest or after does not hold.
	PreconditionFailed
	// TooLarge means that the payload exceeds its limit.
	TooLarge
	// NoCapacity means that storage for retention, or a bounded table, is exhausted.
	NoCapacity
	// Overloaded means that too many requests or watches are in progress.
	Overloaded
	// TicketRequired means that the request lacks a Ticket. Its Response has one.
	TicketRequired
	// Halted means that the ledger accepts no such change until it is recovered. An earlier copy may have taken effect.
	Halted
)

var codeNames = []string{
	"", "not_leader", "unavailable", "invalid", "not_found", "gone", "conflict",
	"precondition_failed", "too_large", "no_capacity", "overloaded", "ticket_required", "halted",
}

func (c Code) String() string { return formatEnum(c, codeNames) }

// Error is the failure of a Request. Unless Code is NotLeader or Unavailable, the request changed nothing.
type Error struct {
	Code Code `cbor:"Code"`
	// Parameter is the HTTP API's name of the parameter at fault, or empty.
	Parameter string `cbor:"Parameter"`
	// Detail is a complete message that names the parameter and its value.
	Detail string `cbor:"Detail"`
	// RememberedFor, in the Gone of a publish, is a time within which no accepted message has been purged.
	RememberedFor time.Duration `cbor:"RememberedFor,omitempty"`
}

func (e *Error) Error() string { return e.Detail }

// NewError classifies cause. It returns nil if cause is nil.
func NewError(code Code, parameter string, cause error) *Error {
	if cause == nil {
		return nil
	}
	detail := cause.Error()
	if len(detail) > MaxErrorLength {
		detail = strings.ToValidUTF8(detail[:MaxErrorLength/2]+"..."+detail[len(detail)-MaxErrorLength/2:], "")
	}
	return &Error{Code: code, Parameter: parameter, Detail: detail}
}

// Errorf returns an Error whose Detail is formatted as by fmt.Errorf.
func Errorf(code Code, parameter, format string, arguments ...any) *Error {
	return NewError(code, parameter, fmt.Errorf(format, arguments...))
}

// TokenParameter is the Error.Parameter of a request whose token is revoked.
const TokenParameter = "Authorization"
