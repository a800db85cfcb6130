package artifactapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/gateway/eventapi"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/labelselector"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// fetchPermittedArtifacts returns those artifacts of the site in the path that the token covers.
func fetchPermittedArtifacts(x Exchange) ([]protocol.ArtifactDescription, error) {
	site := x.GetRequest().PathValue("site")
	if err := x.AuthorizeSite(site); err != nil {
		return nil, err
	}
	response, err := x.CallLedger(site, &protocol.ArtifactsQuery{})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(response.Artifacts, func(other protocol.ArtifactDescription) bool { return !isPermitted(x, other.Plan.Artifact) }), nil
}

func listArtifacts(x Exchange) error {
	descriptions, err := fetchPermittedArtifacts(x)
	if err != nil {
		return err
	}
	list := client.ArtifactList{Artifacts: []client.Artifact{}}
	for i := range descriptions {
		list.Artifacts = append(list.Artifacts, convertArtifact(x, &descriptions[i]))
	}
	return x.WriteJSON(http.StatusOK, list)
}

// callOrigin answers with the artifact as it is after the operation that build returns.
func callOrigin(x Exchange, build func(artifact.Name) (protocol.Operation, error)) error {
	name, err := authorizeArtifact(x)
	if err != nil {
		return err
	}
	operation, err := build(name)
	if err != nil {
		return err
	}
	response, err := x.CallLedger(name.Site(), operation)
	if err != nil {
		return err
	}
	return x.WriteJSON(http.StatusOK, convertArtifact(x, &response.Artifacts[0]))
}

func getArtifact(x Exchange) error {
	return callOrigin(x, func(name artifact.Name) (protocol.Operation, error) {
		return &protocol.ArtifactsQuery{Artifact: name}, nil
	})
}

func putVersion(x Exchange) error {
	name, err := authorizeArtifact(x)
	if err != nil {
		return err
	}
	version := protocol.Version{Name: x.GetRequest().PathValue("version")}
	if err := artifact.ValidateVersion(version.Name); err != nil {
		return convert.Problem(http.StatusBadRequest, "version", version.Name, err)
	}
	payload, contentType, release, err := x.ReadPayload()
	if err != nil {
		return err
	}
	defer release()
	if len(payload) == 0 {
		// It usually comes from a failed export, and the version could never be corrected.
		return convert.Problem(http.StatusBadRequest, "body", "", errors.New("body is empty, and must have the bytes of the version"))
	}
	version.Digest, version.Size, version.ContentType = message.ComputeDigest(payload), uint32(len(payload)), contentType
	response, err := x.CallLedger(name.Site(), &protocol.StoreVersion{Artifact: name, Version: version, Payload: payload})
	if err != nil {
		return err
	}
	stored := protocol.CatalogEntry{Version: version} // The copy of a call can follow the deletion of its version.
	for _, entry := range response.Artifacts[0].Catalog {
		if entry.Version == version {
			stored = entry
		}
	}
	return x.WriteJSON(http.StatusOK, convertVersion(&stored))
}

// getVersion copies the version in parts, so that the gateway never has it in memory.
func getVersion(x Exchange) error {
	name, err := authorizeArtifact(x)
	if err != nil {
		return err
	}
	query := protocol.VersionQuery{Artifact: name, Version: x.GetRequest().PathValue("version")}
	response, err := x.CallLedger(name.Site(), new(query))
	if err != nil {
		return err
	}
	version := response.VersionPart.Version
	// A browser must not run a user's content in the origin of the dashboard.
	header := http.Header{"Etag": {`"` + version.Digest.String() + `"`}, "Content-Disposition": {"attachment"}, "Content-Security-Policy": {"sandbox"}}
	body := x.StartBody(header, version.ContentType, int(version.Size))
	for {
		_, err := body.Write(response.VersionPart.Data)
		if query.Offset += uint32(len(response.VersionPart.Data)); err == nil && query.Offset >= version.Size {
			return nil
		}
		if err == nil {
			response, err = x.CallLedger(name.Site(), new(query))
		}
		if err != nil || response.VersionPart.Version != version {
			panic(http.ErrAbortHandler) // The status is already sent, so only a broken response can tell the client.
		}
	}
}

func deleteVersion(x Exchange) error {
	return callOrigin(x, func(name artifact.Name) (protocol.Operation, error) {
		return &protocol.DeleteVersion{Artifact: name, Version: x.GetRequest().PathValue("version")}, nil
	})
}

func putAssignment(x Exchange) error {
	return callOrigin(x, func(name artifact.Name) (protocol.Operation, error) {
		request := client.AssignmentRequest{Version: x.ReadText("version"), To: x.ReadText("to")}
		if err := cmp.Or(x.GetQueryError(), x.ReadJSON(&request)); err != nil {
			return nil, err
		}
		if err := cmp.Or(requireField("version", request.Version), requireField("to", request.To), x.AuthorizeTargets(request.To)); err != nil {
			return nil, err
		}
		id := x.GetRequest().PathValue("id")
		return &protocol.Assign{Artifact: name, ID: id, To: confineSelector(x, request.To), Version: request.Version, Priority: request.Priority}, authorizeAssignment(x, name, id)
	})
}

func deleteAssignment(x Exchange) error {
	return callOrigin(x, func(name artifact.Name) (protocol.Operation, error) {
		id := x.GetRequest().PathValue("id")
		return &protocol.Unassign{Artifact: name, ID: id}, authorizeAssignment(x, name, id)
	})
}

// confineSelector returns selector with the token's sites as a further requirement, unless it names only those. A selector
// stays live, and would otherwise match the members of a site that is added later.
func confineSelector(x Exchange, selector string) string {
	claims := x.GetClaims()
	parsed, err := labelselector.Parse(selector)
	if err != nil || len(claims.Sites) == 0 {
		return selector
	}
	isOutside := func(site string) bool { return parsed.AllowsSite(site) && !claims.AllowsSite(site) }
	if named := parsed.ListValues(roster.SiteKey); named != nil && !slices.ContainsFunc(named, isOutside) {
		return selector
	}
	// The ledger refuses a selector with an unknown site.
	sites := slices.DeleteFunc(slices.Sorted(slices.Values(claims.Sites)), func(site string) bool { return roster.FindSite(site, x.ListRosters()) == nil })
	return fmt.Sprintf("%s,%s in (%s)", selector, roster.SiteKey, strings.Join(sites, ","))
}

// redactSelector hides the names of other sites' members in selector, which applies to the devices that scope matches.
// The token reads a selector unchanged if it could have assigned scope itself.
func redactSelector(x Exchange, scope, selector string) string {
	if x.AuthorizeTargets(scope) == nil {
		return selector
	}
	return eventapi.RedactSelector(selector, x.GetClaims(), x.ListRosters())
}

// authorizeStoredSelector is AuthorizeTargets with an error that does not repeat what redactSelector hides.
func authorizeStoredSelector(x Exchange, selector string) error {
	if claims, redacted := x.GetClaims(), redactSelector(x, selector, selector); redacted != selector {
		return convert.Problem(http.StatusForbidden, "to", redacted, fmt.Errorf("to %q can match a site outside the sites %v of token %q", redacted, claims.Sites, claims.Name))
	}
	return x.AuthorizeTargets(selector)
}

// authorizeAssignment keeps a token that is limited to some sites from ending an assignment that reaches others.
func authorizeAssignment(x Exchange, name artifact.Name, id string) error {
	if len(x.GetClaims().Sites) == 0 {
		return nil
	}
	response, err := x.CallLedger(name.Site(), &protocol.ArtifactsQuery{Artifact: name})
	if err != nil {
		return err
	}
	for _, assignment := range response.Artifacts[0].Plan.Assignments {
		if assignment.ID == id {
			return authorizeStoredSelector(x, assignment.To)
		}
	}
	return nil
}

func resendArtifact(x Exchange) error {
	return callOrigin(x, func(name artifact.Name) (protocol.Operation, error) {
		var request client.ArtifactResend
		if err := x.ReadJSON(&request); err != nil {
			return nil, err
		}
		return &protocol.ResendArtifact{Artifact: name, To: confineSelector(x, request.To), FailedOnly: request.FailedOnly},
			cmp.Or(requireField("to", request.To), x.AuthorizeTargets(request.To))
	})
}

func requireField(name, value string) error {
	if value == "" {
		return convert.Problem(http.StatusBadRequest, name, "", errors.New(name+" is missing or empty, and is required"))
	}
	return nil
}

func convertArtifact(x Exchange, description *protocol.ArtifactDescription) client.Artifact {
	plan := &description.Plan
	result := client.Artifact{Name: string(plan.Artifact), Revision: plan.Revision.String(), Assignments: []client.Assignment{}}
	addCounts(&result.Devices, description.Counts)
	for _, assignment := range slices.Backward(plan.Assignments) {
		converted := client.Assignment{
			ID: assignment.ID, AssignedAt: assignment.AssignedAt.ToTime(), Staged: assignment.Stage != nil,
			AssignmentRequest: client.AssignmentRequest{Version: assignment.Version.Name, To: redactSelector(x, assignment.To, assignment.To), Priority: assignment.Priority},
		}
		if assignment.Rollout != (protocol.Revision{}) {
			converted.Rollout = protocol.RolloutID{Artifact: plan.Artifact, Start: assignment.Rollout}.String()
		}
		result.Assignments = append(result.Assignments, converted)
	}
	for i := range description.Catalog {
		result.Versions = append(result.Versions, convertVersion(&description.Catalog[i]))
	}
	for _, version := range description.Previous {
		result.Previous = append(result.Previous, version.Name)
	}
	return result
}

func convertVersion(entry *protocol.CatalogEntry) client.ArtifactVersion {
	version := &entry.Version
	return client.ArtifactVersion{
		Version: version.Name, Size: int(version.Size), SHA256: version.Digest.String(), ContentType: version.ContentType, CreatedAt: entry.CreatedAt.ToTime(),
	}
}

func addCounts(total *client.ArtifactCounts, counts protocol.ArtifactCounts) {
	for _, count := range counts {
		total.Total += count
	}
	total.Current += counts[protocol.ArtifactCurrent]
	total.Pending += counts[protocol.ArtifactPending]
	total.Refused += counts[protocol.ArtifactRefused]
	total.Failed += counts[protocol.ArtifactFailed]
}
