package router

import "github.com/kernwick/kernwick/internal/base/monotonic"

// IsLoadingRosters is true from the start, which may be from an old or empty disk, until
// this node has the rosters of its site's leader, or for rosterLoadTimeout.
func (r *Router) IsLoadingRosters() bool { return r.rosterDeadline != 0 }

// tickRosterLoad relies on the order in a new link: the leader's roster versions precede its announcement of leadership.
func (r *Router) tickRosterLoad(now monotonic.Time) {
	if !r.IsLoadingRosters() {
		return
	}
	if now >= r.rosterDeadline || r.FindLeader(now, r.config.Self.Site) != (Leader{}) && !r.config.Directory.IsBehind() {
		r.rosterDeadline = 0
	}
}
