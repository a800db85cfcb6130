package ledger

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

// The silent site s01 may have labeled a member before the publish.
func TestStatusNamesASilentSiteThatCanHaveOptionalTargets(t *testing.T) {
	f := newMultiSiteFixture(t, 2)
	f.mustSubmit(&Request{Operation: &SetLabels{Name: "s00-robot-0", Set: map[string]string{"team": "red"}}})
	id := f.mustPublish(newPublish("team=red", func(p *Publish) { p.Require = "site=s00" }))
	f.confirmInEverySite(id)
	var symptom error
	if status := f.mustGetStatus(id); status.Outcome == OutcomeComplete && len(status.Unresolved.Unverified) == 0 {
		symptom = fmt.Errorf("the message is complete with %d targets, and its status does not name the silent site", status.Targets.Total)
	}
	knownbug.ExpectFailure(t, "HISTORY-2", symptom)
}
