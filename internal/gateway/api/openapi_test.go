package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"maps"
	"net/http"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kernwick/kernwick/client"
)

var shouldUpdate = flag.Bool("update", false, "rewrite openapi.json")

// operation documents one route. request and response are JSON types, or nil if the content is of mediaType.
type operation struct {
	id, summary       string
	request, response reflect.Type
	mediaType         string
}

var (
	statusType   = reflect.TypeFor[client.Status]()
	memberType   = reflect.TypeFor[client.Member]()
	settingsType = reflect.TypeFor[client.Settings]()
	emptyType    = reflect.TypeFor[struct{}]()
)

const (
	eventStreamType = "text/event-stream"
	zonePath        = "/v1/sites/{site}/zones/{zone}"
)

var operations = map[string]operation{
	"POST /v1/messages":                      {"publishMessage", "Publish the body. 202 once accepted or, with wait, 200 if complete and otherwise 409.", nil, statusType, ""},
	"GET /v1/messages":                       {"listMessages", "List recent messages, newest first.", nil, reflect.TypeFor[client.MessagePage](), ""},
	"GET /v1/events":                         {"streamSender", "Stream messages events (StatusBatch): each message of a sender, and then its outcome. Without sender, stream the events of a site (SiteEvent).", nil, nil, eventStreamType},
	"GET /v1/messages/{id}":                  {"getStatus", "Read the status. With wait, 200 if complete and otherwise 409.", nil, statusType, ""},
	"GET /v1/messages/{id}/status/events":    {"streamStatus", "Stream status events (Status) until the outcome is not pending.", nil, nil, eventStreamType},
	"GET /v1/messages/{id}/peers":            {"listPeers", "List the state of each target.", nil, reflect.TypeFor[client.PeerPage](), ""},
	"GET /v1/messages/{id}/events":           {"streamPeers", "Stream peers (PeerGroup) and progress (Progress) events until no target is pending.", nil, nil, eventStreamType},
	"GET /v1/messages/{id}/clearance":        {"getClearance", "Ask whether a zone is clear. 200 if it is and otherwise 409.", nil, reflect.TypeFor[client.Clearance](), ""},
	"GET /v1/messages/{id}/clearance/events": {"streamClearance", "Stream clearance and heartbeat events (Clearance). Silence means not clear.", nil, nil, eventStreamType},
	"POST /v1/messages/{id}/expire":          {"expireMessage", "End retention now.", nil, statusType, ""},
	"GET /v1/sites/{site}/zones":             {"listZones", "List the zones with their holders and clearances.", nil, reflect.TypeFor[client.ZoneStates](), ""},
	"GET /v1/sites/{site}/zones/events":      {"streamZones", "Stream zones and heartbeat events (ZoneStates). Silence means not clear.", nil, nil, eventStreamType},
	"GET /v1/members":                        {"listMembers", "List members.", nil, reflect.TypeFor[client.MemberList](), ""},
	"GET /v1/members/{name}":                 {"getMember", "Read one member.", nil, memberType, ""},
	"GET /v1/members/{name}/report":          {"getMemberReport", "Ask a member's site, its relay and the sites of all senders about it.", nil, reflect.TypeFor[client.MemberReport](), ""},
	"GET /v1/members/{name}/pending":         {"listPending", "List the oldest messages of each sender that are pending for a member. after needs sender.", nil, reflect.TypeFor[client.PendingMessages](), ""},
	"PATCH /v1/members/{name}":               {"patchMember", "Merge user labels. A null value deletes a label.", reflect.TypeFor[client.MemberPatch](), memberType, ""},
	"DELETE /v1/members/{name}":              {"removeMember", "Remove a member permanently.", nil, memberType, ""},
	"PUT /v1/members/{name}/immobilization":  {"immobilizeMember", "State that a robot cannot move.", reflect.TypeFor[client.Immobilization](), memberType, ""},
	"PUT /v1/members/{name}/parking":         {"parkMember", "State that a robot stands still until it is unparked, and end its leases.", reflect.TypeFor[client.ParkingRequest](), memberType, ""},
	"DELETE /v1/members/{name}/parking":      {"unparkMember", "End a parking.", nil, memberType, ""},
	"PUT /v1/members/{name}/original":        {"confirmOriginal", "End a duplicate, once only one machine uses the key.", reflect.TypeFor[client.Original](), memberType, ""},
	"PUT /v1/members/{name}/machine":         {"bindMember", "Bind the member's key to one machine.", reflect.TypeFor[client.Binding](), memberType, ""},
	"DELETE /v1/members/{name}/machine":      {"unbindMember", "Let any machine use the member's key.", nil, memberType, ""},
	"POST /v1/sites/{site}/bindings":         {"bindSite", "Bind each unbound member to the machine that it reports.", nil, reflect.TypeFor[client.MemberList](), ""},
	"GET /v1/sites":                          {"listSites", "List the health of each site.", nil, reflect.TypeFor[client.SiteList](), ""},
	"POST /v1/sites":                         {"addSite", "Add a site.", reflect.TypeFor[client.NewSite](), emptyType, ""},
	"GET /v1/sites/{site}":                   {"getSite", "Read the health of one site.", nil, reflect.TypeFor[client.Site](), ""},
	"GET /v1/sites/{site}/ticket":            {"getTicket", "Take a ticket of the site.", nil, reflect.TypeFor[client.TicketResult](), ""},
	"PUT /v1/sites/{site}/positions":         {"setPositions", "Report the zones of the named members. 428 without as_of, unless the report is empty.", reflect.TypeFor[client.Positions](), reflect.TypeFor[client.PositionsResult](), ""},
	"POST /v1/sites/{site}/members":          {"enrollMember", "Add a member.", reflect.TypeFor[client.Enrollment](), memberType, ""},
	"POST /v1/sites/{site}/members/batch":    {"enrollMembers", "Add all of the members, or none. A 422 lists the invalid ones.", reflect.TypeFor[client.EnrollmentList](), reflect.TypeFor[client.MemberList](), ""},
	"POST /v1/members/{name}/transfer":       {"transferMember", "Remove a leaf as off site, and enroll it in another site with the same key.", reflect.TypeFor[client.Transfer](), memberType, ""},
	"POST /v1/sites/{site}/zones":            {"declareZones", "Add zones.", reflect.TypeFor[client.ZoneList](), emptyType, ""},
	"GET /v1/sites/{site}/settings":          {"getSettings", "Read the settings of the site's ledger.", nil, settingsType, ""},
	"PUT /v1/sites/{site}/settings":          {"setSettings", "Replace the settings of the site's ledger.", settingsType, settingsType, ""},
	"PUT /v1/sites/{site}/voters":            {"setVoters", "Replace the voters of the site's ledger.", reflect.TypeFor[client.VoterList](), emptyType, ""},
	"POST /v1/sites/{site}/start":            {"startSite", "Begin the first history of a new site. The body may have rosters, a rosters file in base64.", nil, reflect.TypeFor[client.Charter](), ""},
	"POST /v1/sites/{site}/resume":           {"resumeSite", "End the hold of a recovered or upgraded site. It needs a ticket from after the wait.", reflect.TypeFor[client.Resumption](), reflect.TypeFor[struct{}](), ""},
	"POST /v1/sites/{site}/recover":          {"recoverSite", "Begin a later history with the voters that answer. The body may have rosters, and bindings with a public_key and a machine_id each.", nil, reflect.TypeFor[client.Charter](), ""},
	"POST /v1/sites/{site}/transfer":         {"runTransferStep", "One step of `kernwick sites backup`, `upgrade` or `recover --from`. Its data belongs to one release.", reflect.TypeFor[client.TransferStep](), reflect.TypeFor[client.TransferStep](), ""},
	"GET /v1/audit":                          {"exportAudit", "Export the audit log, one AuditEvent on each line. The last has the kind end.", nil, nil, jsonLinesContentType},
	"GET /v1/rosters":                        {"getRosters", "Download the rosters file for a new node.", nil, nil, defaultContentType},
	"DELETE /v1/tokens/{token_id}":           {"revokeToken", "Revoke a token. 202 if a site has not confirmed it.", nil, reflect.TypeFor[client.Revocation](), ""},
	"GET /healthz":                           {"getLiveness", "200 while the process runs.", nil, nil, "text/plain"},
	"GET /readyz":                            {"getReadiness", "200 once the gateway has joined its site; 503 if it is removed, or stale for more than 5 s.", nil, nil, "text/plain"},
	"GET /metrics":                           {"getMetrics", "Prometheus metrics.", nil, nil, "text/plain"},
	"GET /openapi.json":                      {"getSpecification", "This document.", nil, nil, jsonContentType},

	"PUT " + zonePath + "/closures/{holder}":    {"closeZone", "Close a zone. 202 once committed or, with wait, 200 if clear and otherwise 409.", nil, reflect.TypeFor[client.ClosureResult](), ""},
	"DELETE " + zonePath + "/closures/{holder}": {"releaseZone", "Release a closure. 412 unless closure_id is the holder's latest.", nil, emptyType, ""},
	"GET " + zonePath + "/clearance":            {"getZoneClearance", "Ask whether a zone is closed and clear. 200 if it is and otherwise 409.", nil, reflect.TypeFor[client.Clearance](), ""},
	"GET " + zonePath + "/clearance/events":     {"streamZoneClearance", "Stream clearance and heartbeat events (Clearance). Silence means not clear.", nil, nil, eventStreamType},
}

func describeText(description string, values ...any) *huma.Schema {
	return &huma.Schema{Type: huma.TypeString, Description: description, Enum: values}
}

var parameterSchemas = map[string]*huma.Schema{
	"id":                  describeText("ID that a publish returned."),
	"name":                describeText("Name of a member, or SITE/NAME if several sites have or had that name."),
	"site":                describeText("Name of a site."),
	"token_id":            describeText("ID of a token."),
	"sender":              describeText("Ordered stream of messages, as SITE/NAME."),
	"to":                  describeText("Selector of the targets. An undeclared site or zone is a 422."),
	"require":             describeText("Selector of the targets whose receipts count. Default: all. A site or zone outside the sites that to allows is a 422."),
	"selector":            describeText("Kubernetes label selector over name, site, class, zone and user labels. An undeclared site or zone is a 422."),
	"threshold":           describeText("all (default), a percentage such as 95%, or a count."),
	"priority":            describeText("Default: normal.", "safety", "normal", "bulk"),
	"retention":           describeText("How long delivery is attempted, such as 1h (default)."),
	"subject":             describeText("A later message of the sender on this subject supersedes this one for clearance."),
	"if_latest":           describeText("ID that the subject's latest message must have, or none."),
	"resend_of":           describeText("ID of an earlier message. Only its targets that resend_to selects, and that no later version of the subject targets, can be targets."),
	"resend_to":           describeText("Which targets of resend_of have missed it. Default: refused.", "refused", "undelivered", "unapplied"),
	"member":              describeText("Only the events that name this member, as NAME or SITE/NAME."),
	"wait":                describeText("How long to wait for success, such as 30s."),
	"level":               describeText("Receipt that counts. Default: delivered.", "delivered", "applied"),
	"peer":                describeText("Name of a target."),
	"outcome":             describeText("Only messages with this outcome.", "pending", "complete", "failed"),
	"state":               describeText("Only targets in this state.", "pending", "delivered", "refused"),
	"after":               describeText("In a list, the next of the previous page. In a publish, the Idempotency-Key of the sender's publish that must be accepted first. In a site's events, a cursor or now."),
	"format":              describeText("How peers are identified. Default: names.", "names", "ranges"),
	"zone":                describeText("A declared zone of the site or, for a message, of its sender's site."),
	"holder":              describeText("Name of who needs the zone closed, such as a door."),
	"reason":              describeText("Why the zone is closed."),
	"closure_id":          describeText("ID that the holder's latest closure returned."),
	"ttl":                 describeText("Alternative to the field in the body."),
	"source":              describeText("Alternative to the field in the body. In a recovery, the gateway whose log continues."),
	"lookahead":           describeText("Alternative to the field in the body."),
	"as_of":               describeText("Alternative to the field in the body."),
	"off_site":            {Type: huma.TypeBoolean, Description: "Declare that the robot has left the site, so that it blocks no zone. It may be removed already."},
	"cancel":              {Type: huma.TypeBoolean, Description: "Do not execute the request, but answer 200 with an empty object once no copy with its Kernwick-Call-Id can take effect any more."},
	"resend_key":          describeText("Read instead the message of the same sender with this Idempotency-Key, such as a resend of a purged message."),
	"payload_size":        describeText("With cancel, the length of the omitted body in bytes."),
	"payload_sha256":      describeText("With cancel, the hexadecimal SHA-256 of the omitted body."),
	"dry_run":             describeText("true surveys the gateways and returns the charter, but changes nothing."),
	"min_history":         describeText("The least number of the new history."),
	"max_history":         describeText("The highest number of the new history. If it needs a higher one, the answer is a 409."),
	"import":              describeText("Hexadecimal ID of a log that transfer steps have given the voters, and that replaces theirs."),
	"upgrade":             describeText("true states that the import has every entry that an earlier release has committed."),
	"confirm":             describeText("The site's name."),
	"expires_at":          describeText("Expiry of the token (RFC 3339), after which the revocation is forgotten."),
	"since":               describeText("Earliest time (RFC 3339)."),
	"until":               describeText("Latest time (RFC 3339)."),
	"kind":                describeText("Kinds of audit event, separated by commas. A site's events also have refusal, result, zone, member and all."),
	"message":             describeText("Only the events of the message with this ID."),
	"keep_required":       {Type: huma.TypeBoolean, Description: "Require only the targets that resend_of required, unless that leaves none."},
	"allow_empty_require": {Type: huma.TypeBoolean, Description: "Accept a require that matches no target."},
	"heartbeat":           {Type: huma.TypeString, Description: "The period of comment lines, from 250ms (the default) to 4s."},
	"follow":              {Type: huma.TypeBoolean, Description: "false ends the stream of a site at its latest event."},
	"outcome_only":        {Type: huma.TypeBoolean, Description: "Send only changes of the outcome."},
	"include_removed":     {Type: huma.TypeBoolean, Description: "Also list removed members."},
	"has_result":          {Type: huma.TypeBoolean, Description: "Only targets whose application has reported a failure."},
	"required_only":       {Type: huma.TypeBoolean, Description: "Only targets whose receipts count."},
	"first_sequence":      {Type: huma.TypeInteger, Description: "The resume_sequence of an event. Without its resume_token, the stream starts at 1 and is rewound."},
	"min_format":          {Type: huma.TypeInteger, Description: "Lowest wire format that may receive the message.", Enum: []any{1, 2}},
	"limit":               {Type: huma.TypeInteger, Description: "Size of a page."},
	"attribute":           {Type: huma.TypeArray, Description: "KEY=VALUE. Needs wire format 2.", Items: describeText("")},
}

// TestSpecificationMatchesRoutesAndTypes builds the specification here, so that the binary does not link its generator.
func TestSpecificationMatchesRoutesAndTypes(t *testing.T) {
	schemas := huma.NewMapRegistry("#/components/schemas/", huma.DefaultSchemaNamer)
	schemas.RegisterTypeAlias(reflect.TypeFor[client.Duration](), reflect.TypeFor[string]())
	schemas.RegisterTypeAlias(reflect.TypeFor[client.TTL](), reflect.TypeFor[string]())
	document := &huma.OpenAPI{
		OpenAPI: "3.1.0", Info: &huma.Info{Title: "Kernwick", Version: "1", Description: "Confirmed broadcast to fleets of devices."},
		Components: &huma.Components{Schemas: schemas, SecuritySchemes: map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}},
	}
	for _, route := range listRoutes() {
		document.AddOperation(describeRoute(t, schemas, &route))
	}
	for _, schema := range schemas.Map() {
		schema.AdditionalProperties = nil // Responses may gain fields.
	}
	schemas.Map()["MemberPatch"].Properties["labels"].AdditionalProperties = &huma.Schema{Type: huma.TypeString, Nullable: true}
	expected, err := json.MarshalIndent(document, "", "  ")
	expected = append(expected, '\n')
	if err == nil && *shouldUpdate {
		err = os.WriteFile("openapi.json", expected, 0o644)
	} else if !bytes.Equal(specification, expected) {
		t.Error("openapi.json is out of date: run go test ./internal/gateway/api -run Specification -update")
	}
	if err != nil {
		t.Fatal(err)
	}
}

func describeRoute(t *testing.T, schemas huma.Registry, route *route) *huma.Operation {
	documented, isDocumented := operations[route.method+" "+route.path]
	if !isDocumented {
		t.Fatalf("%s %s is not documented", route.method, route.path)
	}
	describeJSON := func(mediaType string, jsonType reflect.Type) map[string]*huma.MediaType {
		return map[string]*huma.MediaType{mediaType: {Schema: schemas.Schema(jsonType, true, "Empty")}}
	}
	success := &huma.Response{Description: "Success", Content: map[string]*huma.MediaType{documented.mediaType: {}}}
	if documented.response != nil {
		success.Content = describeJSON(jsonContentType, documented.response)
	}
	if stream := describeStream(schemas, &documented); stream != nil {
		success.Content[documented.mediaType].Schema = stream
	}
	problem := describeJSON(client.ProblemContentType, reflect.TypeFor[client.Problem]())
	result := &huma.Operation{
		Method: route.method, Path: route.path, OperationID: documented.id, Summary: documented.summary,
		Parameters: describeParameters(t, route, documented.id),
		Responses:  map[string]*huma.Response{"200": success, "default": {Description: "Error", Content: problem}},
	}
	result.Parameters = append(result.Parameters, &huma.Param{Name: client.RequestIDHeader, In: "header",
		Schema: describeText("Random for each attempt. A gateway repeats it in the response header " + client.AnswerToHeader + ", and a proxy's own answer lacks that.")})
	if route.path == "/healthz" {
		result.Parameters = append(result.Parameters, &huma.Param{Name: client.UploadIDHeader, In: "header",
			Schema: describeText("The " + client.RequestIDHeader + " of an upload. While that lasts, the response has " + client.UploadedBytesHeader + ".")})
	}
	if slices.Contains(route.parameters, cancelParameter) && documented.response != emptyType {
		cancelled := &huma.Schema{Type: huma.TypeObject, MaxProperties: new(0), Description: "The answer to cancel=true."}
		result.Responses["200"] = &huma.Response{Description: "Success", Content: map[string]*huma.MediaType{
			jsonContentType: {Schema: &huma.Schema{OneOf: []*huma.Schema{success.Content[jsonContentType].Schema, cancelled}}},
		}}
	}
	if len(route.actions) > 0 {
		result.Security = []map[string][]string{{"token": {}}}
	}
	if route.method != http.MethodGet {
		result.Parameters = append(result.Parameters, &huma.Param{Name: client.CallIDHeader, In: "header",
			Schema: describeText("Random for each call, and equal in its copies. All copies get the ledger's first answer, a rejection included.")})
	}
	if route.method != http.MethodGet {
		result.Parameters = append(result.Parameters, &huma.Param{Name: client.TicketHeader, In: "header",
			Schema: describeText("This header of an answer that preceded the decision. A call that needs one and lacks it, or that has the value fetch, gets a 428 with one.")})
	}
	if strings.HasSuffix(route.path, "/immobilization") || strings.HasSuffix(route.path, "/positions") {
		result.Parameters = append(result.Parameters, &huma.Param{Name: client.StatementAgeHeader, In: "header",
			Schema: describeText("How long before the ticket a person has checked the robot, at most 3s. A move or a start in that time counts as later than the ticket.")})
	}
	if slices.Contains(route.parameters, "wait") {
		conflict := maps.Clone(problem)
		maps.Copy(conflict, success.Content)
		result.Responses["409"] = &huma.Response{Description: "Not complete, or not clear. As a problem, the current state forbids the request.", Content: conflict}
	}
	if documented.request != nil {
		result.RequestBody = &huma.RequestBody{Required: documented.id != "putAssignment" && documented.id != "resumeRollout", Content: describeJSON(jsonContentType, documented.request)}
	} else if slices.Contains([]string{"publishMessage", "putVersion", "closeZone", "releaseZone"}, documented.id) {
		result.RequestBody = &huma.RequestBody{Content: map[string]*huma.MediaType{"*/*": {Schema: &huma.Schema{Type: huma.TypeString, Format: "binary"}}}}
	}
	if route.method != http.MethodGet && slices.Contains(route.parameters, "wait") || documented.id == "revokeToken" {
		result.Responses["202"] = &huma.Response{Description: "Accepted", Content: success.Content}
	}
	if success.Content[eventStreamType] != nil {
		result.Parameters = append(result.Parameters, &huma.Param{Name: client.ConnectionAddressHeader, In: "header",
			Schema: describeText("The local address of an HTTP/2 connection on which the client sends pings. If the gateway sees the same, it obeys heartbeat.")})
	}
	if documented.id == "streamSender" {
		result.Parameters = append(result.Parameters,
			&huma.Param{Name: client.ResumeTokenHeader, In: "header", Schema: describeText("The resume_token of the event whose resume_sequence is first_sequence.")})
	}
	if route.isPublish() {
		result.Parameters = append(result.Parameters,
			&huma.Param{Name: idempotencyKeyHeader, In: "header", Schema: describeText("A repeated key of the sender returns the same message.")},
			&huma.Param{Name: client.PublisherIDHeader, In: "header",
				Schema: describeText("Random for each run of ordered publishes. after then requires that a publish with the same value has succeeded with that key.")})
	}
	return result
}

// streamEvents has, by operation, the type of each event's data. Every stream also has the events end and error.
var streamEvents = map[string]map[string]reflect.Type{
	"streamSender":        {client.EventMessages: reflect.TypeFor[client.StatusBatch](), client.EventSite: reflect.TypeFor[client.SiteEvent](), client.EventCursor: reflect.TypeFor[client.SiteEvent]()},
	"streamStatus":        {client.EventStatus: statusType},
	"streamPeers":         {client.EventPeers: reflect.TypeFor[client.PeerGroup](), client.EventProgress: reflect.TypeFor[client.Progress]()},
	"streamClearance":     {client.EventClearance: reflect.TypeFor[client.Clearance](), client.EventHeartbeat: reflect.TypeFor[client.Clearance]()},
	"streamZoneClearance": {client.EventClearance: reflect.TypeFor[client.Clearance](), client.EventHeartbeat: reflect.TypeFor[client.Clearance]()},
	"streamZones":         {client.EventZones: reflect.TypeFor[client.ZoneStates](), client.EventHeartbeat: reflect.TypeFor[client.ZoneStates]()},
}

// describeStream returns the schema of a stream as an array of its items, or nil for another operation.
func describeStream(schemas huma.Registry, documented *operation) *huma.Schema {
	if documented.mediaType == jsonLinesContentType {
		return &huma.Schema{Type: huma.TypeArray, Description: "One item on each line.", Items: schemas.Schema(reflect.TypeFor[client.AuditEvent](), true, "")}
	} else if documented.mediaType != eventStreamType {
		return nil
	}
	events, items := map[string]reflect.Type{client.EventEnd: emptyType, client.EventError: reflect.TypeFor[client.Problem]()}, &huma.Schema{}
	maps.Copy(events, streamEvents[documented.id])
	for _, name := range slices.Sorted(maps.Keys(events)) {
		items.OneOf = append(items.OneOf, &huma.Schema{
			Type: huma.TypeObject, Required: []string{"event", "data"},
			Properties: map[string]*huma.Schema{"event": describeText("", name), "data": schemas.Schema(events[name], true, "Empty")},
		})
	}
	return &huma.Schema{Type: huma.TypeArray, Description: "Each item is one server-sent event, with JSON as its data.", Items: items}
}

func describeParameters(t *testing.T, route *route, operationID string) (parameters []*huma.Param) {
	for _, match := range regexp.MustCompile(`\{(\w+)\}`).FindAllStringSubmatch(route.path, -1) {
		parameters = append(parameters, &huma.Param{Name: match[1], In: "path", Required: true})
	}
	for _, name := range route.parameters {
		isRequired := name == "to" && operationID != "putAssignment" || name == "zone" || name == "confirm" || name == "closure_id" ||
			name == "sender" && operationID != "listMessages" && operationID != "listPending" && operationID != "streamSender"
		parameters = append(parameters, &huma.Param{Name: name, In: "query", Required: isRequired})
	}
	for _, parameter := range parameters {
		parameter.Schema = cmp.Or(findArtifactParameter(route.path, parameter.Name), parameterSchemas[parameter.Name])
		if parameter.Schema == nil {
			t.Fatalf("parameter %s of %s is not documented", parameter.Name, route.path)
		}
	}
	return parameters
}
