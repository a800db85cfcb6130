package roster

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// GetMemberName returns the name of a member of site, or SITE#INDEX if siteRoster is nil or lacks it.
func GetMemberName(site string, siteRoster *Roster, index memberset.Index) string {
	if siteRoster != nil {
		if member := siteRoster.GetMember(index); member != nil && member.Name != "" {
			return member.Name
		}
	}
	return fmt.Sprintf("%s#%d", site, index)
}
