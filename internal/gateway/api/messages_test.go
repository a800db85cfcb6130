package api_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

func TestPublishIsConfirmedAndReplayedThroughAnyGateway(t *testing.T) {
	fleet, gateway := startFleet(t)
	const body = "sender=looks/like&a=form"
	first := decodeResponse[client.Status](gateway.sendRequest("POST /v1/messages?wait=30s&"+closureQuery, body, "Idempotency-Key", "k1").requireStatus(http.StatusOK))
	checkEqual(t, "outcome", first.Outcome, client.OutcomeComplete)
	checkEqual(t, "required", first.Required, client.Counts{Total: 2, Delivered: 2})
	checkEqual(t, "target count", first.Sites["s00"].Targets.Total, 3)
	checkEqual(t, "sha256", first.SHA256, fmt.Sprintf("%x", sha256.Sum256([]byte(body))))
	checkEqual(t, "content type", first.ContentType, "application/octet-stream")

	remote := endpoint{t, fleet.URLs[4], fleet.AdminToken}
	replay := decodeResponse[client.Status](remote.sendRequest("POST /v1/messages?wait=30s&"+closureQuery, body, "Idempotency-Key", "k1").requireStatus(http.StatusOK))
	if replay.ID != first.ID || !replay.Replayed || first.Replayed {
		t.Errorf("replay is %+v, expected a replay of %+v", replay, first)
	}
	remote.sendRequest("POST /v1/messages?"+closureQuery, "other", "Idempotency-Key", "k1").checkProblem(http.StatusUnprocessableEntity, "Idempotency-Key")
	remote.sendRequest("POST /v1/messages?if_latest=none&"+closureQuery, body).checkProblem(http.StatusPreconditionFailed, "if_latest")
	checkEqual(t, "sequence", remote.publishMessage(closureQuery+"&if_latest="+first.ID, http.StatusAccepted).Sequence, first.Sequence+1)
}

func TestPayloadLimitIsExactWithAndWithoutContentLength(t *testing.T) {
	_, gateway := startFleet(t)
	const requestLine = "POST /v1/messages?sender=s00/maps&to=class=scanner&priority=bulk&wait=30s"
	largest := strings.Repeat("x", apitest.MaxPayloadBytes)
	hideLength := func(text string) io.Reader { return io.MultiReader(strings.NewReader(text)) }

	gateway.sendRequest(requestLine, largest+"x", "Expect", "100-continue").checkProblem(http.StatusRequestEntityTooLarge, "Content-Length")
	gateway.sendReader(requestLine, hideLength(largest+"x")).checkProblem(http.StatusRequestEntityTooLarge, "body")
	for i, body := range []io.Reader{strings.NewReader(largest), hideLength(largest)} {
		status := decodeResponse[client.Status](gateway.sendReader(requestLine, body).requireStatus(http.StatusOK))
		checkEqual(t, "size", status.Size, len(largest))
		checkEqual(t, "sequence", status.Sequence, uint64(i+1))
	}
	checkEqual(t, "size", decodeResponse[client.Status](gateway.sendRequest(requestLine, "").requireStatus(http.StatusOK)).Size, 0)
}

func TestBadRequestsNameTheParameter(t *testing.T) {
	_, gateway := startFleet(t)
	const publish = "POST /v1/messages?sender=s00/a&to=site"
	message := "GET /v1/messages/" + gateway.publishMessage(closureQuery, http.StatusAccepted).ID
	// An empty selection names its site, since a publish is accepted if another site that could match is slow to answer.
	for _, c := range []struct {
		requestLine, body string
		statusCode        int
		parameter         string
	}{
		{"POST /v1/messages?to=site", "", 400, "sender"},
		{"POST /v1/messages?sender=a&to=site", "", 400, "sender"},
		{"POST /v1/messages?sender=s99/a&to=site", "", 422, "sender"},
		{"POST /v1/messages?sender=s00/a&to=", "", 400, "to"},
		{"POST /v1/messages?sender=s00/a&to=site=s00,class=drone", "", 422, "to"},
		{"POST /v1/messages?sender=s00/a&to=((", "", 422, "to"},
		{publish + "&to=class", "", 400, "to"},
		{publish + "&treshold=5", "", 400, "treshold"},
		{publish + "&threshold=101%25", "", 400, "threshold"},
		{publish + "&threshold=95%", "", 400, "query"},
		{publish + "&priority=high", "", 400, "priority"},
		{publish + "&retention=0s", "", 400, "retention"},
		{publish + "&wait=5", "", 400, "wait"},
		{publish + "&wait=-1s", "", 400, "wait"},
		{publish + "&level=read", "", 400, "level"},
		{publish + "&min_format=3", "", 400, "min_format"},
		{publish + "&subject=z01&if_latest=", "", 400, "if_latest"},
		{publish + "&allow_empty_require=maybe", "", 400, "allow_empty_require"},
		{publish + "&require=site=s00,class=drone", "", 422, "require"},
		{publish + "&attribute=a", "", 400, "attribute"},
		{publish + "&attribute=a=1&attribute=a=2", "", 400, "attribute"},
		{"GET /v1/messages/nonsense", "", 404, "id"},
		{message + "9", "", 404, "id"},
		{message + "9/events", "", 404, "id"},
		{message + "/events?format=bits", "", 400, "format"},
		{message + "/peers?state=lost", "", 400, "state"},
		{message + "/peers?limit=0", "", 400, "limit"},
		{message + "/peers?after=nonsense", "", 422, "after"},
		{message + "/clearance", "", 400, "zone"},
		{message + "/clearance?zone=z99", "", 422, "zone"},
		{message + "/clearance/events?zone=z99", "", 422, "zone"},
		{"GET /v1/messages?after=nonsense", "", 400, "after"},
		{"GET /v1/members?selector=((", "", 400, "selector"},
		{"DELETE /v1/members/nobody", "", 404, "name"},
		{"PATCH /v1/members/" + robot0, `{"label": {}}`, 400, "body"},
		{"PATCH /v1/members/" + robot0, `{"labels": {"zone": "z02"}}`, 422, "labels"},
		{"PUT /v1/sites/s99/positions", `{}`, 404, "site"},
		{"PUT /v1/sites/s00/positions", ``, 400, "body"},
		{"PUT /v1/sites/s00/positions", `{"positions": {"s00-robot-0000": ["z01"], "s00-robot-0000": ["z02"]}}`, 400, "body"},
		{"PUT /v1/sites/s00/positions", `{} {}`, 400, "body"},
		{"PUT /v1/sites/s00/positions", `{"positions": {"s00-robot-0000": "z01"}}`, 400, "positions"},
		{"PUT /v1/sites/s00/positions", `{"positions": {"s00-robot-0000": ["z99"]}}`, 422, "positions"},
		{"POST /v1/sites/s00/members", `{"name": "a", "class": "robot", "public_key": "AAAA"}`, 422, "public_key"},
		{"POST /v1/sites/s00/recover", "", 400, "confirm"},
		{"POST /v1/sites/s00/recover?confirm=s00", "", 409, "site"},
		{"PUT /v1/messages", "", 405, "method"},
		{"GET /v2", "", 404, "path"},
	} {
		gateway.sendWithTicket(c.requestLine, c.body).checkProblem(c.statusCode, c.parameter)
	}
	checkEqual(t, "sequence after rejected publishes", gateway.publishMessage("sender=s00/a&to=site", http.StatusAccepted).Sequence, 1)
}

func TestWaitIsNotSuccessfulWhileADeviceIsMissing(t *testing.T) {
	fleet, gateway := startFleet(t)
	fleet.StopNode(robot1)
	status := gateway.publishMessage(closureQuery+"&wait=50ms", http.StatusConflict)
	checkEqual(t, "outcome", status.Outcome, client.OutcomePending)
	gateway.sendRequest("GET /v1/messages/"+status.ID, "").requireStatus(http.StatusOK)
	gateway.sendRequest("GET /v1/messages/"+status.ID+"?wait=0s", "").requireStatus(http.StatusConflict)
	apitest.WaitUntil(t, "only the stopped robot is pending, as unreachable", func() bool {
		peers := decodeResponse[client.PeerPage](gateway.sendRequest("GET /v1/messages/"+status.ID+"/peers?state=pending", "")).Peers
		return len(peers) == 1 && peers[0].Name == robot1 && peers[0].Required && peers[0].Cause == client.CauseUnreachable
	})

	fleet.StartNode(robot1)
	gateway.sendRequest("GET /v1/messages/"+status.ID+"?wait=30s", "").requireStatus(http.StatusOK)
	applied := gateway.sendRequest("GET /v1/messages/"+status.ID+"?wait=50ms&level=applied", "").requireStatus(http.StatusConflict)
	checkEqual(t, "outcome without an application", decodeResponse[client.Status](applied).Outcome, client.OutcomePending)
}

func TestWaitOnAFailedMessageReturnsAtOnce(t *testing.T) {
	fleet, gateway := startFleet(t)
	status := gateway.publishMessage("sender=s00/a&to=site=s00,class!=gateway&attribute=b=x=y&attribute=a=&wait=24h", http.StatusConflict)
	checkEqual(t, "outcome", status.Outcome, client.OutcomeFailed)
	checkEqual(t, "attributes", status.Attributes, map[string]string{"a": "", "b": "x=y"})

	reasons := map[string]string{}
	for event, err := range fleet.Client.WatchPeers(t.Context(), status.ID, client.WatchOptions{}) {
		requireNoError(t, err)
		if event.Peers != nil {
			for _, name := range event.Peers.Names {
				reasons[name] = event.Peers.Reason
			}
		}
	}
	checkEqual(t, "reasons", reasons, map[string]string{robot0: "version", robot1: "version", robot2: "version", "s00-scanner-0000": ""})
}

func TestPeerEventsReportTheStatesAndThenEachChange(t *testing.T) {
	fleet, gateway := startFleet(t)
	fleet.StopNode(robot1)
	id := gateway.publishMessage("sender=s00/a&to=class=robot&require=site=s00", http.StatusAccepted).ID
	states := map[string]client.PeerState{}
	var last client.Progress
	for event, err := range fleet.Client.WatchPeers(t.Context(), id, client.WatchOptions{Format: client.PeerRanges}) {
		requireNoError(t, err)
		if event.Peers != nil {
			for _, indexes := range event.Peers.Ranges {
				for index := indexes[0]; index <= indexes[1]; index++ {
					states[fmt.Sprint(event.Peers.Site, "#", index)] = event.Peers.PeerState
				}
			}
		} else if last = *event.Progress; last.Pending == 1 {
			checkEqual(t, "state of the stopped robot", states["s00#4"].State, client.StatePending)
			gateway.sendRequest("POST /v1/messages/"+id+"/expire", "").requireStatus(http.StatusOK)
		}
	}
	checkEqual(t, "progress", last, client.Progress{Outcome: client.OutcomeFailed})
	checkEqual(t, "states", states, map[string]client.PeerState{
		"s00#3": {State: client.StateDelivered, Required: true},
		"s00#4": {State: client.StateRefused, Required: true, Reason: "expired"},
		"s00#5": {State: client.StateDelivered, Required: true},
		"s01#3": {State: client.StateDelivered},
	})
}

func TestPagesCoverEveryMessageAndPeerOnce(t *testing.T) {
	fleet, gateway := startFleet(t)
	var expected, actual []string
	for i := range 7 {
		expected = append([]string{gateway.publishMessage(fmt.Sprintf("sender=s0%d/a&to=site", i%2), http.StatusAccepted).ID}, expected...)
	}
	for filter := (client.MessageFilter{Limit: 2}); ; {
		page, err := fleet.Client.ListMessages(t.Context(), filter)
		requireNoError(t, err)
		for _, status := range page.Messages {
			actual = append(actual, status.ID)
		}
		filter.After = page.Next
		if page.Next == "" {
			break
		}
	}
	checkEqual(t, "messages", actual, expected)

	id := expected[0]
	expected, actual = nil, nil
	for _, member := range fleet.Members {
		expected = append(expected, member.Name)
	}
	for peer, err := range fleet.Client.AllPeers(t.Context(), id, client.PeerFilter{Limit: 3}) {
		requireNoError(t, err)
		actual = append(actual, peer.Name)
	}
	checkEqual(t, "peers", actual, expected)
}

func TestASiteWithoutQuorumDelaysNoAnswerAboutOthers(t *testing.T) {
	fleet, gateway := startFleet(t)
	for _, name := range []string{"s01-robot-0000", "s01-gateway-0000", "s01-gateway-0001", "s01-gateway-0002"} {
		fleet.StopNode(name)
	}
	id := gateway.publishMessage("sender=s00/a&to=class=robot&require=site=s00&wait=30s", http.StatusOK).ID
	peers := decodeResponse[client.PeerPage](gateway.sendRequest("GET /v1/messages/"+id+"/peers?state=pending", "")).Peers
	checkEqual(t, "pending peers", peers, []client.Peer{{
		Name: "s01-robot-0000", Site: "s01", Index: 3, PeerState: client.PeerState{State: client.StatePending}, Cause: client.CauseSiteUnreachable,
	}})

	members := decodeResponse[client.MemberList](gateway.sendRequest("GET /v1/members?selector=class=robot", "").requireStatus(http.StatusOK))
	checkEqual(t, "unreachable sites", members.UnreachableSites, []string{"s01"})
	checkEqual(t, "connection", members.Members[3].Connection, client.ConnectionUnknown)
	sites := decodeResponse[client.SiteList](gateway.sendRequest("GET /v1/sites", "")).Sites
	checkEqual(t, "quorums", []bool{sites[0].Quorum, sites[1].Quorum}, []bool{true, false})

	problem := gateway.sendRequest("POST /v1/messages?sender=s01/a&to=site", "").checkProblem(http.StatusServiceUnavailable, "site")
	if !strings.Contains(problem.Detail, "outcome unknown") {
		t.Errorf("detail %q does not say that the outcome is unknown", problem.Detail)
	}
}
