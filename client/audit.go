package client

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"time"
)

// auditSilenceTimeout exceeds the longest silence of a healthy export, in which every voter times out.
const auditSilenceTimeout = time.Minute

// Some values of AuditEvent.Kind. docs/reference/audit.md lists all.
const (
	AuditPublish     = "publish"
	AuditReceipt     = "receipt"
	AuditClearance   = "clearance"
	AuditHistoryLost = "history_lost"
	AuditRemove      = "remove"
	AuditPosition    = "position"
	// AuditEpoch is a start of the ledger. Its Duration, unless 0, has passed since the last command before it.
	AuditEpoch       = "epoch"
	AuditZoneClose   = "zone_close"
	AuditZoneRelease = "zone_release"
	// AuditZoneClear starts a clear period of a zone, or changes its exceptions, and AuditZoneClearEnd ends it.
	AuditZoneClear    = "zone_clear"
	AuditZoneClearEnd = "zone_clear_end"
	AuditResolve      = "resolve"
	// AuditPhase is a change of the site's phase, which is its State. The Members of a resume are the absent robots.
	AuditPhase = "phase"
	// AuditHistoryChange stands for an AuditHistoryLost that the filter omits. No clock can tell whether it matters.
	AuditHistoryChange = "history_change"
	// AuditGap stands for events that no voter could supply.
	AuditGap = "gap"
	// AuditEnd is the last line of an export that was not interrupted.
	AuditEnd = "end"
)

// AuditEvent is one line of an audit export. Its Kind determines which other fields are set.
type AuditEvent struct {
	// Time is from the wall clock of the site's leader. In a gap, it is that of the preceding event, if there is one.
	Time time.Time `json:"time,omitzero"`
	Kind string    `json:"kind"`
	// Site is the ledger that recorded the event.
	Site string `json:"site,omitempty"`
	// Position identifies the event within Site.
	Position string `json:"position,omitempty"`
	// Caller is the name of the token. It is empty if a device or the ledger caused the event.
	Caller  string `json:"caller,omitempty"`
	Message string `json:"message,omitempty"`
	// Members are, in a clearance, the robots that were positioned in the zone.
	Members []string `json:"members,omitempty"`
	// MemberSite and MemberIndexes identify the Members of a receipt. Unlike a name, an index is never used again.
	MemberSite    string   `json:"member_site,omitempty"`
	MemberIndexes []int    `json:"member_indexes,omitempty"`
	Zones         []string `json:"zones,omitempty"`
	// State is, in a receipt, "delivered", "applied", "refused", "late" or "reconfirmed". In a closure or a release it is the holder.
	State    string   `json:"state,omitempty"`
	Detail   string   `json:"detail,omitempty"`
	Duration Duration `json:"duration,omitempty"`
	// Until is, in a gap, the time of the following event, if there is one.
	Until       time.Time         `json:"until,omitzero"`
	Publication *AuditPublication `json:"publication,omitempty"`
	Decision    *AuditDecision    `json:"decision,omitempty"`
}

// AuditPublication holds the parameters of an accepted message.
type AuditPublication struct {
	Priority       string `json:"priority"`
	Subject        string `json:"subject,omitempty"`
	To             string `json:"to"`
	Require        string `json:"require,omitempty"`
	TargetCount    int    `json:"target_count"`
	RequiredCount  int    `json:"required_count"`
	ThresholdCount int    `json:"threshold_count"`
	Size           int    `json:"size"`
	SHA256         string `json:"sha256"`
}

// AuditDecision is a recorded result of a clearance.
type AuditDecision struct {
	Clearance
	Level Level `json:"level"`
	// Watch distinguishes a change in a stream or a wait from a single answer.
	Watch bool `json:"watch"`
	// MemberIndexes has, by name, the index of each robot that was in the zone, blocked it or was stopped.
	MemberIndexes map[string]int `json:"member_indexes,omitempty"`
}

// AuditFilter selects audit events. Zero fields select all.
type AuditFilter struct {
	Site string
	// Since and Until are inclusive.
	Since, Until time.Time
	Kinds        []string
	Message      string
	// Member is NAME, which covers every member that has or had that name, or SITE/NAME.
	Member string
}

// ExportAudit yields the audit events of each site in order, with an AuditGap wherever
// events are missing. An export that is interrupted ends with an error, and is not resumed.
func (c *Client) ExportAudit(ctx context.Context, filter AuditFilter) iter.Seq2[*AuditEvent, error] {
	parameters := query{}.setText("site", filter.Site).setText("message", filter.Message).setText("member", filter.Member).
		setText("kind", strings.Join(filter.Kinds, ","))
	for name, instant := range map[string]time.Time{"since": filter.Since, "until": filter.Until} {
		if !instant.IsZero() {
			parameters.setText(name, instant.UTC().Format(time.RFC3339Nano))
		}
	}
	request := newRequest(http.MethodGet, parameters, "audit")
	request.isStream, request.isUnresumable = true, true
	return func(yield func(*AuditEvent, error) bool) {
		reply, _, err := c.sendWithFailover(ctx, request)
		if err != nil {
			yield(nil, err)
			return
		}
		defer reply.closeStream()
		for decoder := json.NewDecoder(&silenceReader{reply: reply, timeout: auditSilenceTimeout}); ; {
			event := new(AuditEvent)
			if err := decoder.Decode(event); err != nil {
				yield(nil, fmt.Errorf("the audit export is interrupted before its end: %w", err))
				return
			}
			if event.Kind == AuditEnd || !yield(event, nil) {
				return
			}
		}
	}
}
