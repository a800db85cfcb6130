package eventapi

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"k8s.io/apimachinery/pkg/labels"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// ConvertEvent names members by the current rosters, which keep removed members, unless another site has lost them.
func ConvertEvent(site string, event *audit.Event, rosters []*roster.Roster, replacements []protocol.Replacement) *client.AuditEvent {
	result := &client.AuditEvent{
		Time: event.Time.ToUTC(), Kind: event.Kind.String(), Site: site, Caller: event.Caller, Message: event.Message.String(),
		Position: formatPosition(event.Position),
		Zones:    event.Zones, State: event.State, Detail: event.Detail, Duration: client.Duration(event.Duration),
	}
	memberSite := cmp.Or(event.Site, site)
	memberRoster := roster.FindSite(memberSite, rosters)
	for index := range event.Members.All() {
		result.Members = append(result.Members, cmp.Or(FindFormerName(replacements, event, index), roster.GetMemberName(memberSite, memberRoster, index)))
		if event.Kind == audit.KindReceipt {
			result.MemberSite, result.MemberIndexes = memberSite, append(result.MemberIndexes, int(index))
		}
	}
	if p := event.Publication; p != nil {
		result.Publication = &client.AuditPublication{
			Priority: p.Priority.String(), Subject: p.Subject, To: p.To, Require: p.Require, TargetCount: p.TargetCount,
			RequiredCount: p.RequiredCount, ThresholdCount: p.ThresholdCount, Size: int(p.Size), SHA256: hex.EncodeToString(p.Digest[:]),
		}
	}
	if d := event.Decision; d != nil {
		clearance := client.Clearance{Clear: d.IsClear, Cause: d.Cause, Total: len(result.Members), Blocking: []client.Blocker{}}
		indexes := map[string]int{}
		for i, index := range slices.Collect(event.Members.All()) {
			indexes[result.Members[i]] = int(index)
		}
		for _, robot := range d.Blockers {
			blocker := client.Blocker{Name: roster.GetMemberName(memberSite, memberRoster, robot.Member), Cause: robot.Cause}
			indexes[blocker.Name] = int(robot.Member)
			if robot.Cause == client.CauseStopped {
				clearance.Stopped = append(clearance.Stopped, blocker)
			} else {
				clearance.Blocking = append(clearance.Blocking, blocker)
			}
		}
		for _, o := range d.Overrides {
			if o.Until == 0 {
				clearance.Parked = append(clearance.Parked, client.Parking{Name: o.Name, Reason: o.Reason, Caller: o.Caller})
				continue
			}
			clearance.Immobilized = append(clearance.Immobilized, client.Override{Name: o.Name, Reason: o.Reason, Caller: o.Caller, Until: o.Until.ToUTC()})
		}
		result.Decision = &client.AuditDecision{Clearance: clearance, Level: client.Level(d.Level), Watch: d.IsWatch, MemberIndexes: indexes}
	}
	return result
}

// RedactEvent deletes from event of site what could name a member of a site that claims do not cover.
func RedactEvent(site string, event *audit.Event, claims *token.Claims, rosters []*roster.Roster) {
	if len(claims.Sites) == 0 {
		return
	}
	if !claims.AllowsSite(cmp.Or(event.Site, site)) {
		event.Members = nil
	}
	if event.Publication != nil {
		redacted := *event.Publication
		redacted.To, redacted.Require = RedactSelector(redacted.To, claims, rosters), RedactSelector(redacted.Require, claims, rosters)
		event.Publication = &redacted
	}
	if event.Kind == audit.KindArtifact || event.Kind == audit.KindRollout {
		// Their details quote each selector.
		event.Detail = quotedText.ReplaceAllStringFunc(event.Detail, func(quoted string) string {
			text, _ := strconv.Unquote(quoted)
			return strconv.Quote(RedactSelector(text, claims, rosters))
		})
	}
}

var quotedText = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// redactedSelector replaces a selector that a token may not read.
const redactedSelector = "(redacted)"

// RedactSelector returns text if each name in it is that of a member of a site that claims cover.
func RedactSelector(text string, claims *token.Claims, rosters []*roster.Roster) string {
	if len(claims.Sites) == 0 || !strings.Contains(text, roster.NameKey) {
		return text
	}
	requirements, err := labels.ParseToRequirements(text)
	if err != nil {
		return redactedSelector
	}
	uncovered := map[string]bool{}
	for _, requirement := range requirements {
		if requirement.Key() == roster.NameKey {
			for _, name := range requirement.ValuesUnsorted() {
				uncovered[name] = true
			}
		}
	}
	for _, site := range rosters {
		for i := 0; len(uncovered) > 0 && i < len(site.Members) && claims.AllowsSite(site.Site); i++ {
			delete(uncovered, site.Members[i].Name)
		}
	}
	if len(uncovered) > 0 {
		return redactedSelector
	}
	return text
}

// ConvertGap explains why events of site are missing.
func ConvertGap(site string, gap *audit.Gap) *client.AuditEvent {
	var detail, state string
	switch {
	case gap.IsLost:
		detail, state = "the ledger has lost history, so events may be missing", client.AuditHistoryLost
	case gap.IsEndUnknown:
		detail = "the ledger has no quorum or is unreachable, so its latest events, and any that it has lost, may be missing"
	case gap.IsTruncated:
		detail = "older events are missing: max_audit_size has deleted some before the end of audit_retention"
	case gap.Since == 0 && gap.Until != 0:
		detail = "older events are missing: they are past audit_retention, or were only on voters that were since replaced or wiped"
	default:
		detail = "events are missing: each voter that answered was absent, was wiped, or could not write or read them"
	}
	if len(gap.SilentVoters) > 0 {
		detail += "; no answer from " + strings.Join(gap.SilentVoters, ", ")
	}
	return &client.AuditEvent{Kind: client.AuditGap, Site: site, Time: gap.Since.ToUTC(), Until: gap.Until.ToUTC(), State: state, Detail: detail}
}

// ConvertLoss describes a loss outside the period of an export.
func ConvertLoss(site string, loss audit.Loss) *client.AuditEvent {
	return &client.AuditEvent{
		Kind: client.AuditHistoryChange, Site: site, Time: loss.Until.ToUTC(),
		Detail: "the ledger has lost history outside the requested period, according to the clocks of its leaders",
	}
}
