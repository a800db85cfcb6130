package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"reflect"

	"github.com/fxamacker/cbor/v2"
)

// IsMutation reports whether r passes through the consensus log.
func (r *Request) IsMutation() bool {
	_, isMutation := r.Operation.(mutation)
	return isMutation
}

// NeedsAppliedFacts includes every watch of a status, which has both levels.
func (r *Request) NeedsAppliedFacts() bool {
	switch query := r.Operation.(type) {
	case *EventsQuery:
		return !query.SkipApplied
	case *StatusQuery:
		return query.Watch && (query.Sender == nil || query.Sender.Level == LevelApplied)
	case *ClearanceQuery:
		return query.Level == LevelApplied
	}
	return false
}

// Operation is what a Request asks for: a pointer to one of the types in the table operations.
type Operation interface{ isOperation() }

// mutation is an Operation that passes through the consensus log.
type mutation interface {
	Operation
	// validate checks what does not depend on the state. The state machine relies on it.
	validate(siteName string, limits *Limits) *Error
}

// operations lists every Operation under its key in an encoded Request. Logs store the keys, so they never change.
var operations = map[uint64]Operation{
	3:  (*Publish)(nil),
	4:  (*Expire)(nil),
	5:  (*Register)(nil),
	6:  (*SetPositions)(nil),
	7:  (*Immobilize)(nil),
	8:  (*SetLabels)(nil),
	9:  (*Enroll)(nil),
	10: (*Remove)(nil),
	11: (*DeclareZones)(nil),
	12: (*SetVoters)(nil),
	13: (*AddSite)(nil),
	14: (*RevokeToken)(nil),
	16: (*Resolve)(nil),
	88: (*RosterCheck)(nil),
	17: (*StatusQuery)(nil),
	18: (*ListQuery)(nil),
	19: (*PeersQuery)(nil),
	20: (*EventsQuery)(nil),
	21: (*ClearanceQuery)(nil),
	22: (*MembersQuery)(nil),
	23: (*HealthQuery)(nil),
	24: (*FeedWitness)(nil),
	25: (*AuditQuery)(nil),
	26: (*Ping)(nil),
	27: (*Resume)(nil),
	37: (*PositionWitness)(nil),
	30: (*ExcludeVoter)(nil),
	31: (*BeginHistory)(nil),
	32: (*AcceptCharter)(nil),
	33: (*SupersededLog)(nil),
	34: (*RestoreRemovals)(nil),
	35: (*ReportLostMembers)(nil),
	87: (*ReportSiteWitnesses)(nil),
	40: (*CloseZone)(nil),
	41: (*ReleaseZone)(nil),
	42: (*ZonesQuery)(nil),
	43: (*Park)(nil),
	44: (*Unpark)(nil),
	45: (*TicketQuery)(nil),
	50: (*SetSettings)(nil),
	60: (*ReportResults)(nil),
	61: (*ReportOwnPositions)(nil),
	70: (*EnrollBatch)(nil),
	72: (*RecordConnections)(nil),
	75: (*ConfirmOriginal)(nil),
	76: (*BindMachine)(nil),
	77: (*BindSite)(nil),
	78: (*StartReport)(nil),
	86: (*WatchClockChallenges)(nil),
	85: (*Transfer)(nil),
	90: (*CancelCall)(nil),

	110: (*StoreVersion)(nil),
	111: (*DeleteVersion)(nil),
	112: (*Assign)(nil),
	113: (*Unassign)(nil),
	114: (*ResendArtifact)(nil),
	115: (*InstallPlan)(nil),
	116: (*PlansQuery)(nil),
	117: (*ArtifactsQuery)(nil),
	118: (*ArtifactPeersQuery)(nil),
	119: (*VersionQuery)(nil),
	120: (*StartRollout)(nil),
	121: (*ChangeRollout)(nil),

	150: (*SetIssuer)(nil),
	151: (*RecordToken)(nil),
	152: (*Join)(nil),
	153: (*InstallCertificates)(nil),
	154: (*ReportCertificates)(nil),
	155: (*CertificatesQuery)(nil),

	160: (*PendingQuery)(nil),
	161: (*LinkQuery)(nil),
}

// AllOperations yields each key of the table, with a nil pointer to the type of its operation.
func AllOperations() iter.Seq2[uint64, Operation] { return maps.All(operations) }

// encodedKeys is the inverse of operations.
var encodedKeys = func() map[reflect.Type][]byte {
	keys := map[reflect.Type][]byte{}
	for key, operation := range operations {
		keys[reflect.TypeOf(operation)] = EncodeCBOR(&key)
	}
	return keys
}()

// requestFields is a Request without its methods, so that it has the default encoding.
type requestFields Request

// MarshalCBOR encodes r as a map of its fields and of its operation under that operation's key.
func (r *Request) MarshalCBOR() ([]byte, error) {
	data := EncodeCBOR((*requestFields)(r))
	if r.Operation == nil {
		return data, nil
	}
	key, isListed := encodedKeys[reflect.TypeOf(r.Operation)]
	if !isListed {
		return nil, fmt.Errorf("operation %T is not in the table of operations", r.Operation)
	}
	// The first byte of a map with fewer than 24 pairs has their count.
	data[0]++
	return append(append(data, key...), EncodeCBOR(&r.Operation)...), nil
}

// UnmarshalCBOR leaves Operation nil if the request is of a later release.
func (r *Request) UnmarshalCBOR(data []byte) error {
	var pairs map[uint64]cbor.RawMessage
	if err := cmp.Or(decodingMode.Unmarshal(data, (*requestFields)(r)), decodingMode.Unmarshal(data, &pairs)); err != nil {
		return err
	}
	for key, value := range pairs {
		operation, isListed := operations[key]
		if !isListed {
			continue
		}
		if r.Operation != nil {
			return errors.New("request has more than one operation")
		}
		r.Operation = reflect.New(reflect.TypeOf(operation).Elem()).Interface().(Operation)
		if err := decodingMode.Unmarshal(value, r.Operation); err != nil {
			return err
		}
	}
	return nil
}

// AsPublish returns nil unless r is a publish.
func (r *Request) AsPublish() *Publish {
	publish, _ := r.Operation.(*Publish)
	return publish
}

// IsListing reports whether the answer to r can be long, so that it should yield to what closures wait for.
func (r *Request) IsListing() bool {
	switch r.Operation.(type) {
	case *MembersQuery, *ListQuery, *PeersQuery, *AuditQuery, *Transfer, *EnrollBatch, *CertificatesQuery, *ArtifactPeersQuery, *VersionQuery, *PendingQuery, *LinkQuery:
		return true
	default:
		return false
	}
}

// IsSurvey reports whether r is a HealthQuery that each voter answers for itself.
func (r *Request) IsSurvey() bool {
	query, isHealth := r.Operation.(*HealthQuery)
	return isHealth && query.IsSurvey
}

// IsMessageWatch reports whether r streams a message's status or peers, or a sender's messages.
func (r *Request) IsMessageWatch() bool { return r.GetWatchQuery() != nil }

// IsSenderWatch reports whether r streams a sender's messages.
func (r *Request) IsSenderWatch() bool { return r.IsMessageWatch() && r.GetWatchQuery().Sender != nil }

// GetWatchQuery returns nil unless IsMessageWatch.
func (r *Request) GetWatchQuery() *StatusQuery {
	switch query := r.Operation.(type) {
	case *EventsQuery:
		return &StatusQuery{ID: query.ID}
	case *StatusQuery:
		if query.Watch {
			return query
		}
	}
	return nil
}

func (*Publish) isOperation()           {}
func (*Expire) isOperation()            {}
func (*Register) isOperation()          {}
func (*SetPositions) isOperation()      {}
func (*Immobilize) isOperation()        {}
func (*Park) isOperation()              {}
func (*Unpark) isOperation()            {}
func (*SetLabels) isOperation()         {}
func (*Enroll) isOperation()            {}
func (*Remove) isOperation()            {}
func (*DeclareZones) isOperation()      {}
func (*SetVoters) isOperation()         {}
func (*AddSite) isOperation()           {}
func (*RevokeToken) isOperation()       {}
func (*Resolve) isOperation()           {}
func (*StatusQuery) isOperation()       {}
func (*ListQuery) isOperation()         {}
func (*PeersQuery) isOperation()        {}
func (*EventsQuery) isOperation()       {}
func (*ClearanceQuery) isOperation()    {}
func (*MembersQuery) isOperation()      {}
func (*HealthQuery) isOperation()       {}
func (*FeedWitness) isOperation()       {}
func (*AuditQuery) isOperation()        {}
func (*Ping) isOperation()              {}
func (*Resume) isOperation()            {}
func (*PositionWitness) isOperation()   {}
func (*ExcludeVoter) isOperation()      {}
func (*BeginHistory) isOperation()      {}
func (*AcceptCharter) isOperation()     {}
func (*SupersededLog) isOperation()     {}
func (*RestoreRemovals) isOperation()   {}
func (*ReportLostMembers) isOperation() {}
func (*CloseZone) isOperation()         {}
func (*ReleaseZone) isOperation()       {}
func (*ZonesQuery) isOperation()        {}
func (*TicketQuery) isOperation()       {}
func (*SetSettings) isOperation()       {}
func (*EnrollBatch) isOperation()       {}
func (*RecordConnections) isOperation() {}
func (*ConfirmOriginal) isOperation()   {}
func (*BindMachine) isOperation()       {}
func (*BindSite) isOperation()          {}
func (*StartReport) isOperation()       {}
func (*Transfer) isOperation()          {}
func (*CancelCall) isOperation()        {}

func (*Expire) validate(string, *Limits) *Error { return nil }
