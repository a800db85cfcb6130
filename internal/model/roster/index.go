package roster

import (
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// LabelIndex holds a bitmap for each label value of one roster, so that the
// cost of a selector does not depend on the number of members. Callers must not
// modify the sets and maps that it returns. It is not safe for concurrent use.
type LabelIndex struct {
	roster                  *Roster
	live, removed, gateways memberset.Set
	// classes maps a class to its members, removed ones included.
	classes map[string]memberset.Set
	// values does the same for the key, and then the value, of a user label. Both are results of FoldLabel.
	values map[string]map[string]memberset.Set
	// names is built on first use, since most sites are never selected by name.
	names map[string]memberset.Index
}

// NewLabelIndex indexes r.
func NewLabelIndex(r *Roster) *LabelIndex {
	index := &LabelIndex{roster: r, classes: map[string]memberset.Set{}, values: map[string]map[string]memberset.Set{}}
	for i := range r.Members {
		member, memberIndex := &r.Members[i], memberset.Index(i)
		if member.Removed {
			index.removed.Add(memberIndex)
		} else {
			index.live.Add(memberIndex)
		}
		if member.Role == identity.Gateway {
			index.gateways.Add(memberIndex)
		}
		addMember(index.classes, member.Class, memberIndex)
		for key, value := range member.Labels {
			index.addLabel(FoldLabel(key), FoldLabel(value), memberIndex)
		}
	}
	return index
}

func (x *LabelIndex) addLabel(key, value string, member memberset.Index) {
	if x.values[key] == nil {
		x.values[key] = map[string]memberset.Set{}
	}
	addMember(x.values[key], value, member)
}

func addMember(membersByValue map[string]memberset.Set, value string, member memberset.Index) {
	members := membersByValue[value]
	members.Add(member)
	membersByValue[value] = members
}

// Roster returns the indexed roster.
func (x *LabelIndex) Roster() *Roster { return x.roster }

// Live returns the members that are not removed.
func (x *LabelIndex) Live() memberset.Set { return x.live }

// Removed returns the removed members.
func (x *LabelIndex) Removed() memberset.Set { return x.removed }

// Gateways returns the gateways, removed ones included.
func (x *LabelIndex) Gateways() memberset.Set { return x.gateways }

// GetClassMembers returns the members of class, removed ones included.
func (x *LabelIndex) GetClassMembers(class string) memberset.Set { return x.classes[class] }

// GetClasses maps each class to its members, removed ones included.
func (x *LabelIndex) GetClasses() map[string]memberset.Set { return x.classes }

// FindLatest is Roster.FindLatest in constant time.
func (x *LabelIndex) FindLatest(name string) (index memberset.Index, found bool) {
	index, found = x.GetNames()[name]
	return index, found
}

// GetValues maps each value of the user label key, as FoldLabel returns it, to its members, removed ones included.
func (x *LabelIndex) GetValues(key string) map[string]memberset.Set { return x.values[FoldLabel(key)] }

// GetNames maps each name to the latest member that has it.
func (x *LabelIndex) GetNames() map[string]memberset.Index {
	if x.names == nil {
		x.names = make(map[string]memberset.Index, len(x.roster.Members))
		for i := range x.roster.Members {
			if name := x.roster.Members[i].Name; name != "" {
				x.names[name] = memberset.Index(i)
			}
		}
	}
	return x.names
}
