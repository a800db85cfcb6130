package api_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

// callContext is what the steps of one case share. name is new in each case.
type callContext struct {
	context.Context
	*client.Client
	name string
	// id is that of the message, closure or rollout that a step has created.
	id *string
}

type callStep func(callContext) error

// changingCall describes one changing route, as the Go client calls it.
type changingCall struct {
	route   string
	prepare []callStep
	send    callStep
	// supersede follows an execution of send. A copy with an earlier ticket must not undo it.
	supersede []callStep
	// commutes means that a late first copy undoes nothing, and so may take effect.
	commutes bool
	// isMonotonic means that the call has no identity, because nothing can undo it and a repetition changes nothing.
	isMonotonic bool
}

// unorderedRoutes has the changing routes that listChangingCalls lacks, with the reason.
var unorderedRoutes = map[string]string{
	"POST /v1/sites/{site}/start":       "no ledger exists; the voters accept one charter for each history",
	"POST /v1/sites/{site}/recover":     "the same",
	"POST /v1/sites/{site}/transfer":    "no step changes the site",
	"POST /v1/sites/{site}/resume":      "it needs a held site; package fsm checks its ticket",
	"POST /v1/sites":                    "a site is never removed, and its second addition changes nothing",
	"PUT /v1/sites/{site}/issuer":       "it needs the root key; the ledger keeps the later of two issuers",
	"POST /v1/tokens":                   "it records the caller's own token, which a revocation outlasts",
	"POST /v1/sites/{site}/join-tokens": "it needs an issuer; the text of a token is only in the answer to its own copy",
	"POST /v1/sites/{site}/join":        "it needs an issuer; the key identifies a repetition",
	"POST /v1/members/{name}/approval":  "it needs a joined robot, and is ordered as an unparking",
	"PUT /v1/members/{name}/original":   "it needs a duplicate; package fsm checks its ticket",
	"POST /v1/sites/{site}/bindings":    "it binds only unbound members, to the machine that each reports",
}

func discardResult[T any](_ T, err error) error { return err }

func (c callContext) newPublication(payload string) client.Publication {
	return client.Publication{Sender: "s00/" + c.name, To: "site=s00,class=robot", Subject: "map", Payload: []byte(payload)}
}

func publishOriginal(c callContext) error {
	status, err := c.Publish(c, c.newPublication("old"))
	if err == nil {
		*c.id = status.ID
	}
	return err
}

func publishNewerVersion(c callContext) error {
	publication := c.newPublication("new")
	publication.To = "name=" + robot0
	return discardResult(c.Publish(c, publication))
}

func closeZone(c callContext) error {
	closure, err := c.CloseZone(c, client.Closure{Site: "s00", Zone: "z03", Holder: c.name})
	if err == nil {
		*c.id = closure.ClosureID
	}
	return err
}

func releaseZone(c callContext) error {
	return c.ReleaseZone(c, client.Release{Site: "s00", Zone: "z03", Holder: c.name, ClosureID: *c.id})
}

func (c callContext) newEnrollment() client.Enrollment {
	key := sha256.Sum256([]byte(c.name))
	return client.Enrollment{Name: c.name, Class: "robot", PublicKey: key[:], Zones: []string{"z01"}}
}

func enrollRobot(c callContext) error {
	return discardResult(c.EnrollMember(c, "s00", c.newEnrollment()))
}
func removeRobot(c callContext) error { return discardResult(c.RemoveMemberOffSite(c, "s00/"+c.name)) }
func parkRobot(c callContext) error   { return discardResult(c.ParkMember(c, c.name, "repair")) }
func unparkRobot(c callContext) error { return discardResult(c.UnparkMember(c, c.name)) }
func unbindRobot(c callContext) error { return discardResult(c.UnbindMember(c, c.name)) }

func bindRobot(c callContext) error {
	return discardResult(c.BindMember(c, c.name, client.Binding{Machine: "serial-" + c.name}))
}

func setLabel(value string) callStep {
	return func(c callContext) error {
		return discardResult(c.PatchMember(c, c.name, client.MemberPatch{Labels: map[string]*string{"team": &value}}))
	}
}

func immobilizeRobot(duration time.Duration) callStep {
	return func(c callContext) error {
		return discardResult(c.ImmobilizeMember(c, c.name, client.Immobilization{Reason: "repair", Duration: client.Duration(duration)}))
	}
}

func transferRobot(origin, destination string) callStep {
	return func(c callContext) error {
		return discardResult(c.TransferMember(c, origin+"/"+c.name, client.Transfer{Site: destination, Zones: []string{"z01"}}))
	}
}

func setHistory(history time.Duration) callStep {
	return func(c callContext) error {
		return discardResult(c.SetSettings(c, "s00", client.Settings{RobotClasses: []string{"robot"}, History: client.Duration(history)}))
	}
}

func setVoters(c callContext) error {
	return c.SetVoters(c, "s00", []string{"s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002"})
}

func putVersion(version string) callStep {
	return func(c callContext) error {
		return discardResult(c.PutVersion(c, "s00/"+c.name, version, "", []byte(version)))
	}
}

func deleteVersion(c callContext) error {
	return discardResult(c.DeleteVersion(c, "s00/"+c.name, "v1"))
}
func unassign(c callContext) error { return discardResult(c.Unassign(c, "s00/"+c.name, "all")) }

func assignVersion(c callContext) error {
	return discardResult(c.Assign(c, "s00/"+c.name, "all", client.AssignmentRequest{Version: "v1", To: "site=s00,class=robot"}))
}

func resendArtifact(c callContext) error {
	return discardResult(c.ResendArtifact(c, "s00/"+c.name, client.ArtifactResend{To: "site=s00"}))
}

// startRollout starts one that stays in its first wave.
func startRollout(c callContext) error {
	rollout, err := c.StartRollout(c, client.RolloutRequest{
		Artifact: "s00/" + c.name, Version: "v2", To: "site=s00,class=robot", Waves: []string{"name=" + robot0}, Soak: client.Duration(time.Hour),
	})
	if err == nil {
		*c.id = rollout.ID
	}
	return err
}

func pauseRollout(c callContext) error { return discardResult(c.PauseRollout(c, *c.id)) }
func resumeRollout(c callContext) error {
	return discardResult(c.ResumeRollout(c, *c.id, client.RolloutResumption{}))
}
func cancelRollout(c callContext) error   { return discardResult(c.CancelRollout(c, *c.id)) }
func retryRollout(c callContext) error    { return discardResult(c.RetryRollout(c, *c.id)) }
func rollBackRollout(c callContext) error { return discardResult(c.RollBackRollout(c, *c.id)) }

func listChangingCalls() []changingCall {
	type steps = []callStep
	const closure, member, artifact = "/v1/sites/{site}/zones/{zone}/closures/{holder}", "/v1/members/{name}", "/v1/sites/{site}/artifacts/{name}"
	assigned := steps{putVersion("v1"), putVersion("v2"), assignVersion}
	rolling := append(slices.Clip(assigned), startRollout)
	return []changingCall{
		{route: "POST /v1/messages", send: publishOriginal, supersede: steps{publishNewerVersion}, commutes: true},
		{route: "POST /v1/messages", prepare: steps{publishOriginal, publishNewerVersion}, supersede: steps{publishNewerVersion}, commutes: true, send: func(c callContext) error {
			resend := c.newPublication("old")
			resend.ResendOf, resend.ResendTo = *c.id, client.ResendUnapplied
			return discardResult(c.Publish(c, resend))
		}},
		{route: "POST /v1/messages/{id}/expire", prepare: steps{publishOriginal}, isMonotonic: true, send: func(c callContext) error { return discardResult(c.Expire(c, *c.id)) }},
		{route: "PUT " + closure, send: closeZone, supersede: steps{releaseZone}},
		{route: "DELETE " + closure, prepare: steps{closeZone}, send: releaseZone, supersede: steps{closeZone}},
		{route: "PUT /v1/sites/{site}/positions", prepare: steps{enrollRobot}, commutes: true,
			send:      func(c callContext) error { return apitest.MoveMember(c, c.Client, "s00", c.name, "z02") },
			supersede: steps{func(c callContext) error { return apitest.MoveMember(c, c.Client, "s00", c.name, "z01") }}},
		{route: "POST /v1/sites/{site}/members", send: enrollRobot, supersede: steps{removeRobot}},
		{route: "POST /v1/sites/{site}/members/batch", supersede: steps{removeRobot}, send: func(c callContext) error {
			return discardResult(c.EnrollMembers(c, "s00", []client.Enrollment{c.newEnrollment()}))
		}},
		{route: "DELETE " + member, prepare: steps{enrollRobot}, send: removeRobot, supersede: steps{enrollRobot}},
		{route: "PATCH " + member, prepare: steps{enrollRobot}, send: setLabel("red"), supersede: steps{setLabel("blue")}},
		{route: "POST " + member + "/transfer", prepare: steps{enrollRobot}, send: transferRobot("s00", "s01"), supersede: steps{transferRobot("s01", "s00")}},
		{route: "PUT " + member + "/immobilization", prepare: steps{enrollRobot}, send: immobilizeRobot(time.Hour), supersede: steps{immobilizeRobot(0)}},
		{route: "PUT " + member + "/immobilization", prepare: steps{enrollRobot}, send: immobilizeRobot(0), supersede: steps{immobilizeRobot(time.Hour)}},
		{route: "PUT " + member + "/parking", prepare: steps{enrollRobot}, send: parkRobot, supersede: steps{unparkRobot}},
		{route: "DELETE " + member + "/parking", prepare: steps{enrollRobot, parkRobot}, send: unparkRobot, supersede: steps{parkRobot}},
		{route: "PUT " + member + "/machine", prepare: steps{enrollRobot}, send: bindRobot, supersede: steps{unbindRobot}},
		{route: "DELETE " + member + "/machine", prepare: steps{enrollRobot, bindRobot}, send: unbindRobot, supersede: steps{bindRobot}},
		{route: "PUT /v1/sites/{site}/settings", send: setHistory(2 * time.Hour), supersede: steps{setHistory(3 * time.Hour)}},
		{route: "PUT /v1/sites/{site}/voters", send: setVoters, supersede: steps{setVoters}},
		{route: "POST /v1/sites/{site}/zones", isMonotonic: true, send: func(c callContext) error { return c.DeclareZones(c, "s00", []string{c.name}) }},
		{route: "DELETE /v1/tokens/{token_id}", isMonotonic: true, send: func(c callContext) error { return c.RevokeToken(c, rand.Text(), time.Time{}) }},
		{route: "PUT " + artifact + "/versions/{version}", send: putVersion("v1"), supersede: steps{deleteVersion}},
		{route: "DELETE " + artifact + "/versions/{version}", prepare: steps{putVersion("v1")}, send: deleteVersion, supersede: steps{putVersion("v1")}},
		{route: "PUT " + artifact + "/assignments/{id}", prepare: steps{putVersion("v1")}, send: assignVersion, supersede: steps{unassign}},
		{route: "DELETE " + artifact + "/assignments/{id}", prepare: assigned, send: unassign, supersede: steps{assignVersion}},
		{route: "POST " + artifact + "/resend", prepare: assigned, send: resendArtifact},
		{route: "POST /v1/sites/{site}/rollouts", prepare: assigned, send: startRollout, supersede: steps{rollBackRollout}},
		{route: "POST /v1/rollouts/{id}/pause", prepare: rolling, send: pauseRollout, supersede: steps{resumeRollout}},
		{route: "POST /v1/rollouts/{id}/resume", prepare: append(slices.Clip(rolling), pauseRollout), send: resumeRollout, supersede: steps{pauseRollout}},
		{route: "POST /v1/rollouts/{id}/retry", prepare: rolling, send: retryRollout, supersede: steps{pauseRollout}},
		{route: "POST /v1/rollouts/{id}/cancel", prepare: rolling, send: cancelRollout},
		{route: "POST /v1/rollouts/{id}/rollback", prepare: rolling, send: rollBackRollout},
	}
}

// capturedCopy is a request as the Go client has sent it.
type capturedCopy struct {
	method, target string
	header         http.Header
	body           []byte
}

// captureCopy runs send until its first copy that could take effect, which reaches no gateway.
func captureCopy(t *testing.T, fleet *apitest.Fleet, c callContext, call changingCall) capturedCopy {
	ctx, cancel := context.WithCancel(c)
	defer cancel()
	var captured capturedCopy
	var once sync.Once
	c.Context, c.Client = ctx, startProxiedClient(t, fleet, func(writer http.ResponseWriter, request *http.Request, gateway http.Handler) {
		if request.Method == http.MethodGet || request.Header.Get(client.TicketHeader) == client.FetchTicket {
			gateway.ServeHTTP(writer, request)
			return
		}
		if body, err := io.ReadAll(request.Body); err == nil {
			once.Do(func() {
				captured = capturedCopy{request.Method, request.URL.RequestURI(), request.Header.Clone(), body}
			})
			cancel()
		}
		writer.WriteHeader(http.StatusBadGateway)
	})
	err := call.send(c)
	once.Do(func() { t.Fatalf("the call has sent no change: %v", err) })
	routes := http.NewServeMux()
	routes.Handle(call.route, http.NotFoundHandler())
	if _, pattern := routes.Handler(httptest.NewRequest(captured.method, captured.target, nil)); pattern != call.route {
		t.Fatalf("the call has sent %s %s", captured.method, captured.target)
	}
	captured.header.Del("Idempotency-Key") // The call ID alone must identify the call.
	return captured
}

func (c capturedCopy) sendTo(gateway endpoint) response {
	var headers []string
	for name := range c.header {
		headers = append(headers, name, c.header.Get(name))
	}
	return gateway.sendReader(c.method+" "+c.target, bytes.NewReader(c.body), headers...)
}

func (c capturedCopy) buildCancellation() capturedCopy {
	path, parameters, _ := strings.Cut(c.target, "?")
	if path == "/v1/messages" {
		parameters, c.body = fmt.Sprintf("%s&payload_size=%d&payload_sha256=%x", parameters, len(c.body), sha256.Sum256(c.body)), nil
	}
	c.target = strings.TrimSuffix(path+"?cancel=true&"+parameters, "&")
	return c
}

// countChanges returns the number of changes that callers have made in site s00. Its own change marks the end of the audit log.
func countChanges(t *testing.T, fleet *apitest.Fleet) (count int) {
	marker := rand.Text()
	requireNoError(t, discardResult(fleet.Client.PatchMember(t.Context(), robot2, client.MemberPatch{Labels: map[string]*string{"marker": &marker}})))
	apitest.WaitUntil(t, "the audit log has the marker", func() (hasMarker bool) {
		count = 0
		for event, err := range fleet.Client.ExportAudit(t.Context(), client.AuditFilter{Site: "s00"}) {
			requireNoError(t, err)
			hasMarker = hasMarker || strings.Contains(event.Detail, marker)
			if event.Caller != "" && !strings.Contains(event.Kind, "clear") && !strings.HasPrefix(event.Detail, "marker=") {
				count++
			}
		}
		return hasMarker
	})
	return count
}

func runSteps(t *testing.T, c callContext, steps ...callStep) {
	t.Helper()
	for index, step := range steps {
		if err := step(c); err != nil {
			t.Fatalf("step %d: %v", index, err)
		}
	}
}

func TestEveryChangeTakesEffectAtMostOnceAndUndoesNoLaterOne(t *testing.T) {
	fleet, _ := startFleet(t)
	for index, call := range listChangingCalls() {
		for _, fault := range []string{"twice", "late", "cancelled"} {
			t.Run(call.route+" "+fault, func(t *testing.T) {
				first, second := endpoint{t, fleet.URLs[0], fleet.AdminToken}, endpoint{t, fleet.URLs[1], fleet.AdminToken}
				c := callContext{Context: t.Context(), Client: fleet.Client, name: fmt.Sprintf("%s-%d", fault, index), id: new(string)}
				runSteps(t, c, call.prepare...)
				captured := captureCopy(t, fleet, c, call)
				expectedStatuses := []int{http.StatusOK, http.StatusAccepted}
				switch {
				case fault == "cancelled":
					if cancellation := captured.buildCancellation().sendTo(first); cancellation.statusCode != http.StatusOK {
						cancellation.checkProblem(http.StatusBadRequest, "cancel")
						if !call.isMonotonic && !call.commutes && captured.header.Get(client.TicketHeader) == "" {
							t.Error("the call has neither a cancellation nor a ticket")
						}
						return
					}
					expectedStatuses = []int{http.StatusConflict}
				case fault == "late" && !call.commutes && !call.isMonotonic:
					runSteps(t, c, append([]callStep{call.send}, call.supersede...)...)
					expectedStatuses = []int{http.StatusPreconditionFailed, http.StatusConflict}
				default:
					if fault == "late" {
						runSteps(t, c, call.supersede...)
					}
					before := countChanges(t, fleet)
					answer := captured.sendTo(first)
					if !slices.Contains(expectedStatuses, answer.statusCode) || countChanges(t, fleet) == before {
						t.Fatalf("the first copy has the status %d, and must add to the %d changes: %s", answer.statusCode, before, answer.body)
					}
					created := decodeResponse[struct {
						ID        string `json:"id"`
						ClosureID string `json:"closure_id"`
					}](answer)
					*c.id = cmp.Or(created.ClosureID, created.ID, *c.id)
					runSteps(t, c, call.supersede...)
				}
				before := countChanges(t, fleet)
				answer := captured.sendTo(second)
				if added := countChanges(t, fleet) - before; !slices.Contains(expectedStatuses, answer.statusCode) || added != 0 && !call.isMonotonic {
					t.Errorf("the last copy has made %d changes with the status %d, expected none with one of %v: %s", added, answer.statusCode, expectedStatuses, answer.body)
				}
			})
		}
	}
}

func TestEveryChangingRouteIsInTheTableOfCalls(t *testing.T) {
	_, gateway := startFleet(t)
	specification := decodeResponse[struct{ Paths map[string]map[string]any }](gateway.sendRequest("GET /openapi.json", ""))
	var changing, listed []string
	for path, operations := range specification.Paths {
		for method := range operations {
			if method != "get" {
				changing = append(changing, strings.ToUpper(method)+" "+path)
			}
		}
	}
	for route := range unorderedRoutes {
		listed = append(listed, route)
	}
	for _, call := range listChangingCalls() {
		listed = append(listed, call.route)
	}
	slices.Sort(changing)
	slices.Sort(listed)
	checkEqual(t, "routes in listChangingCalls and unorderedRoutes", slices.Compact(listed), changing)
}
