package protocol

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// IdentifyTargets completes an answer on the roster home, for a ledger that has KnownCount of its members.
func (t *SiteTargets) IdentifyTargets(home *roster.Roster, knownCount int) {
	if knownCount <= 0 {
		return
	}
	if !t.Targets.Equal(t.Required) {
		t.TargetKeySum = SumFingerprints(home, t.Targets)
	}
	end := len(home.Members)
	for end > knownCount && !t.Targets.Contains(memberset.Index(end-1)) {
		end--
	}
	for index := knownCount; index < end; index++ {
		t.FirstNewIndex, t.NewFingerprints = knownCount, append(t.NewFingerprints, home.Members[index].GetFingerprint())
	}
}

// FormatUnknownName returns the form of the HTTP API for a member that no roster has.
func FormatUnknownName(site string, index memberset.Index) string {
	return fmt.Sprintf("%s#%d", site, index)
}

// TransferCheck is the part of one site in that wait. It is immutable.
type TransferCheck struct {
	// Named has the members that the site's answer must still have. MayBeRequired is the subset that could be required elsewhere.
	Named, MayBeRequired memberset.Set
	// The site must answer, or can have a further required target, only if such a member was transferred.
	IsAwaitedForTransfer, IsRequiredForTransfer bool
}

// IsZero reports whether the site has no part in the wait.
func (c TransferCheck) IsZero() bool {
	return c.Named.IsEmpty() && !c.IsAwaitedForTransfer && !c.IsRequiredForTransfer
}

// AppendTo appends the form of c in snapshots and pages.
func (c TransferCheck) AppendTo(buffer []byte) []byte {
	buffer = c.MayBeRequired.Append(c.Named.Append(buffer))
	return codec.AppendBool(codec.AppendBool(buffer, c.IsAwaitedForTransfer), c.IsRequiredForTransfer)
}

// EmptySelector matches no member.
const EmptySelector = "!site"

// GetAudience returns the targets as a feed has them.
func (t SiteTargets) GetAudience() feed.Audience {
	return feed.Audience{Targets: t.Targets, Required: t.Required}
}

// WithoutRemoved omits the members whose removal is already imported, which would stay pending until expiry.
func (t SiteTargets) WithoutRemoved(removed memberset.Set) SiteTargets {
	t.Targets = t.Targets.Difference(removed)
	t.Required = t.Required.Intersection(t.Targets)
	return t
}

// AwaitsAnswer reports whether the site must still resolve or verify t.
func (t SiteTargets) AwaitsAnswer() bool { return t.IsUnresolved || t.CanRequire || t.MayLackTargets }
