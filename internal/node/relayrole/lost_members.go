package relayrole

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxUnverifiedNameCount bounds the names with which forged certificates can delay a resume. It exceeds the devices of
// a site, all of which may have lost their issuer, since a resume would overlook any further one.
const maxUnverifiedNameCount = 4096

// lostMembers has the refused devices whose enrollment a recovery may have lost. A running one dials again, so a report
// that fails is not repeated.
type lostMembers struct {
	unreported  []string
	isReporting bool
	// unverified has the names that HandleUnverifiedPeer has accepted during history.
	unverified []string
	history    history.Number
}

func (l *lostMembers) addName(name string) {
	if len(l.unreported) < protocol.MaxLostMemberCount && !slices.Contains(l.unreported, name) {
		l.unreported = append(l.unreported, name)
	}
}

// HandleUnverifiedPeer reports a lost device whose certificate has expired, or whose issuer is lost too. That only stops a resume.
func (r *relayRole) HandleUnverifiedPeer(certificate *identity.Certificate) {
	if !r.directory.IsLostDevice(certificate) || message.ValidateName("name", certificate.Name) != nil {
		return
	}
	lost := &r.lostMembers
	if number := r.directory.Get(certificate.Site).History().Number; number != lost.history {
		lost.unverified, lost.history = nil, number
	}
	if !slices.Contains(lost.unverified, certificate.Name) {
		if len(lost.unverified) == maxUnverifiedNameCount {
			return
		}
		lost.unverified = append(lost.unverified, certificate.Name)
	}
	lost.addName(certificate.Name)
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
