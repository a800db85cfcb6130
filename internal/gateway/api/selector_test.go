package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
)

func TestSelectorsRejectUndeclaredSitesAndZones(t *testing.T) {
	_, gateway := startFleet(t)
	const publish = "POST /v1/messages?sender=s00/closures&allow_empty_require=true&"
	for _, test := range []struct{ requestLine, parameter, name string }{
		{publish + "to=site=s00&require=zone+in+(z01,z1)", "require", `zone "z1"`},
		{publish + "to=site=s00&require=zone=z1", "require", `zone "z1"`},
		{publish + "to=site=s01&require=zone=z02", "require", `zone "z02"`},
		{publish + "to=site&require=site=s01,zone=z02", "require", `zone "z02"`},
		{publish + "to=site=s00&require=site+in+(s00,s01)", "require", `site "s01"`},
		{publish + "to=zone!=z1", "to", `zone "z1"`},
		{publish + "to=site+in+(s00,s1)", "to", `site "s1"`},
		{publish + "to=site!=s1", "to", `site "s1"`},
		{"GET /v1/members?selector=zone=z1", "selector", `zone "z1"`},
		{"GET /v1/members?selector=site=s1", "selector", `site "s1"`},
	} {
		answer := gateway.sendRequest(test.requestLine, "")
		// On a loaded machine s01 can miss the timeout for its answer. The ledger then asks for a repetition.
		for deadline := time.Now().Add(10 * time.Second); answer.statusCode == http.StatusConflict && time.Now().Before(deadline); {
			answer.checkDetail(http.StatusConflict, test.parameter, "that site does not answer")
			time.Sleep(50 * time.Millisecond)
			answer = gateway.sendRequest(test.requestLine, "")
		}
		answer.checkDetail(http.StatusUnprocessableEntity, test.parameter, test.name)
	}
	for _, query := range []string{"to=site=s00&require=zone=z03", "to=site&require=zone=z02", "to=site!=s01&require=site!=s01"} {
		gateway.sendRequest(publish+query, "payload").requireStatus(http.StatusAccepted)
	}
}

func TestSelectorMatchesEverySpellingOfALabel(t *testing.T) {
	running, _ := startFleet(t)
	for name, label := range map[string][2]string{
		"s00-robot-0000": {"vendor", "acme"}, "s00-robot-0001": {"Vendor", "acme"}, "s01-robot-0000": {"vendor", "ACME"},
	} {
		_, err := running.Client.PatchMember(t.Context(), name, client.MemberPatch{Labels: map[string]*string{label[0]: &label[1]}})
		requireNoError(t, err)
	}
	status, err := running.Client.Publish(t.Context(), client.Publication{Sender: "s00/maps", To: "vendor=acme"})
	requireNoError(t, err)
	if status.Required.Total != 3 && len(status.UnverifiedSites) == 0 {
		t.Errorf("the message requires %d targets and lists no unverified site, expected 3", status.Required.Total)
	}
}
