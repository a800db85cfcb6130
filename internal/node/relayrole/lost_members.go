package relayrole

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// lostMembers has the refused devices whose enrollment a recovery may have lost. A running one dials again, so a report
// that fails is not repeated.
type lostMembers struct {
	unreported  []string
	isReporting bool
}

func (l *lostMembers) addName(name string) {
	if len(l.unreported) < protocol.MaxLostMemberCount && !slices.Contains(l.unreported, name) {
		l.unreported = append(l.unreported, name)
	}
}

func (r *relayRole) reportLostMembers(now monotonic.Time) {
	lost := &r.lostMembers
	if lost.isReporting || len(lost.unreported) == 0 {
		return
	}
	request := &protocol.Request{Operation: &protocol.ReportLostMembers{Names: lost.unreported}}
	lost.unreported, lost.isReporting = nil, true
	r.router.Call(now, r.host.Config().Credentials.Certificate.Site, request, func(*protocol.Response) { lost.isReporting = false })
}
