package protocol

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// RecordConnections writes to the audit log which members the leader no longer hears, and which it hears again.
// Only the leader proposes it.
type RecordConnections struct {
	Unreachable, Connected memberset.Set
}

func (*RecordConnections) validate(string, *Limits) *Error { return nil }

// EnrollBatch adds all of Members in one roster version, or none. As in Enroll, a member with
// the same name, key, role and class may exist already. It is answered with Members, in the same order.
type EnrollBatch struct {
	Members []Enroll
	// RemovedFrom, if set, is a site that has committed the removal of these names, which gossip may not have brought yet.
	RemovedFrom string `cbor:",omitempty"`
}

func (b *EnrollBatch) validate(siteName string, limits *Limits) *Error {
	isListed := make(map[string]bool, len(b.Members))
	for i := range b.Members {
		member := &b.Members[i]
		if err := member.validate(siteName, limits); err != nil {
			return err
		} else if isListed[member.Name] {
			return Errorf(Invalid, "name", "name %q occurs twice", member.Name)
		}
		isListed[member.Name] = true
	}
	if size := len(EncodeCBOR(b)); size > maxRosterBytes {
		return Errorf(TooLarge, "members", "%d members take %d bytes, and the limit of one batch is %d", len(b.Members), size, maxRosterBytes)
	}
	return nil
}

// DescribeOrder returns the zero CallOrder for an operation that tickets do not order.
func (b *EnrollBatch) describeOrder() CallOrder {
	order := CallOrder{RequiresTicket: true, NeedsTicketTime: true, MemberRule: EnrollsMember}
	for i := range b.Members {
		order.Members = append(order.Members, b.Members[i].Name)
	}
	return order
}

// ToMember returns the roster's record of the enrollment.
func (e *Enroll) ToMember() roster.Member {
	return roster.Member{
		Name: e.Name, Class: e.Class, Role: e.Role, PublicKey: e.PublicKey, Labels: e.Labels,
		Address: e.Address, BytesPerSecond: e.BytesPerSecond, MachineID: e.MachineID, AwaitsApproval: e.AwaitsApproval,
	}
}

// IsRepetitionOf reports whether e would have created existingMember, which has the same name.
func (e *Enroll) IsRepetitionOf(existingMember *roster.Member) bool {
	return existingMember.PublicKey == e.PublicKey && existingMember.Role == e.Role && existingMember.Class == e.Class &&
		(e.MachineID == 0 || existingMember.MachineID == e.MachineID)
}

// CheckRosterCapacity returns an error if the roster of site would exceed a limit with newMembers.
func CheckRosterCapacity(site *roster.Roster, newMembers []roster.Member) error {
	next := site.CloneNextVersion()
	for _, member := range newMembers {
		member.InitialZones = nil
		next.Members = append(next.Members, member)
	}
	if err := CheckRosterSize(next); err != nil {
		return err
	}
	return nil
}

// HasZoneState reports whether the member has resolved a state of the zones of site.
func (r *Register) HasZoneState(site string) bool {
	return slices.ContainsFunc(r.Resolved, func(id message.ID) bool { return id.Sender == zonestate.GetStateSender(site) && id.Serial.Epoch != 0 })
}

// ConfirmOriginal is an operator's statement that only one machine still uses the key of a duplicate. It is answered with Member.
type ConfirmOriginal struct {
	Name string `cbor:"1,keyasint"`
	// Incarnation is the start of that machine. If it is 0, the key goes to the one that relays still hear.
	Incarnation receipt.Incarnation `cbor:"2,keyasint,omitempty"`
}

func (*ConfirmOriginal) validate(string, *Limits) *Error { return nil }

// DescribeOrder returns the zero CallOrder for an operation that tickets do not order.
func (o *ConfirmOriginal) describeOrder() CallOrder {
	return CallOrder{RequiresTicket: true, Members: []string{o.Name}}
}

// MaxLostMemberCount bounds a ReportLostMembers. Relays report further ones again.
const MaxLostMemberCount = 256

// ReportLostMembers names devices that have dialed a relay with a certificate of the site that the roster lacks.
// It changes only a held ledger.
type ReportLostMembers struct {
	Names []string `cbor:"1,keyasint"`
}

func (o *ReportLostMembers) validate(string, *Limits) *Error {
	if len(o.Names) > MaxLostMemberCount {
		return Errorf(Invalid, "names", "names has %d elements, more than the limit of %d", len(o.Names), MaxLostMemberCount)
	}
	for _, name := range o.Names {
		if err := message.ValidateName("names", name); err != nil {
			return NewError(Invalid, "names", err)
		}
	}
	return nil
}

// ReportSiteWitnesses names devices that know of another site. It changes only a ledger that has once lost its log, and knows none.
type ReportSiteWitnesses struct {
	Members memberset.Set `cbor:"1,keyasint"`
}

func (*ReportSiteWitnesses) isOperation()                    {}
func (*ReportSiteWitnesses) validate(string, *Limits) *Error { return nil }

// MachineParameter is the Error.Parameter of a refused machine, and of a serial number that cannot be bound.
const MachineParameter = "machine"

const (
	// MaxRefusedMachineCount bounds Member.RefusedMachineIDs.
	MaxRefusedMachineCount = 4
	maxSerialNumberLength  = 256
)

// BindMachine binds a member's key to one machine, in place of any earlier one. It is answered with Member.
type BindMachine struct {
	Name string `cbor:"1,keyasint"`
	// Machine is a serial number, or the text of an ID that the member has reported. If it is empty, the holder's ID is bound.
	Machine string `cbor:"2,keyasint,omitempty"`
	// IsRemoval lets any machine use the key again.
	IsRemoval bool `cbor:"3,keyasint,omitempty"`
}

func (o *BindMachine) validate(string, *Limits) *Error {
	return CheckText(MachineParameter, o.Machine, maxSerialNumberLength)
}

// DescribeOrder returns the zero CallOrder for an operation that tickets do not order.
func (o *BindMachine) describeOrder() CallOrder {
	return CallOrder{RequiresTicket: true, Members: []string{o.Name}}
}

// BindSite binds each unbound member to the ID that its holder reports, if it can.
type BindSite struct{}

func (*BindSite) validate(string, *Limits) *Error { return nil }

// DescribeOrder returns the zero CallOrder for an operation that tickets do not order.
func (*BindSite) describeOrder() CallOrder { return CallOrder{RequiresTicket: true} }

func (*Register) validate(string, *Limits) *Error { return nil }

func (e *Enroll) validate(string, *Limits) *Error {
	return NewError(Invalid, "member", new(e.ToMember()).Validate())
}

// DescribeOrder returns the zero CallOrder for an operation that tickets do not order.
func (e *Enroll) describeOrder() CallOrder {
	return (&EnrollBatch{Members: []Enroll{*e}}).describeOrder()
}

func (*SetLabels) validate(string, *Limits) *Error { return nil }

// DescribeOrder returns the zero CallOrder for an operation that tickets do not order.
func (l *SetLabels) describeOrder() CallOrder {
	keys := slices.Concat(roster.FoldLabelKeys(maps.Keys(l.Set)), roster.FoldLabelKeys(slices.Values(l.Delete)))
	return CallOrder{Members: []string{l.Name}, MemberRule: ChangesLabels, Labels: keys}
}

func (*Remove) validate(string, *Limits) *Error { return nil }

// DescribeOrder returns the zero CallOrder for an operation that tickets do not order.
func (r *Remove) describeOrder() CallOrder {
	switch {
	case r.IsWithdrawal: // It is part of its enrollment's call.
		return CallOrder{}
	case r.IsNameUnknown:
		return CallOrder{Resource: ComputeNameResource(r.Name), DeletesResource: true}
	case r.IsOffSite:
		return CallOrder{RequiresTicket: true, Members: []string{r.Name}, MemberRule: RemovesMemberOffSite}
	}
	return CallOrder{Members: []string{r.Name}, MemberRule: RemovesMember}
}
