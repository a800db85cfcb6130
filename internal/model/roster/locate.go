package roster

import "github.com/kernwick/kernwick/internal/model/memberset"

// LocatedMember is a member with its site and index.
type LocatedMember struct {
	*Member
	Site  string
	Index memberset.Index
}

// LocateMembers is FindMember for many names, in one pass over rosters. The result omits the names without a member.
func LocateMembers(names []string, rosters []*Roster) map[string]LocatedMember {
	isSought := make(map[string]bool, len(names))
	for _, name := range names {
		isSought[name] = true
	}
	located := map[string]LocatedMember{}
	for _, site := range rosters {
		for i := range site.Members {
			if member := &site.Members[i]; !member.Removed && isSought[member.Name] {
				located[member.Name] = LocatedMember{Member: member, Site: site.Site, Index: memberset.Index(i)}
				delete(isSought, member.Name)
			}
		}
	}
	return located
}
