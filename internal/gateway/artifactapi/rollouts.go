package artifactapi

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// maxNamedSiteCount bounds the sites that the detail of a rollout names.
const maxNamedSiteCount = 5

func startRollout(x Exchange) error {
	site := x.GetRequest().PathValue("site")
	var request client.RolloutRequest
	if err := cmp.Or(x.AuthorizeSite(site), x.ReadJSON(&request)); err != nil {
		return err
	}
	if err := cmp.Or(requireField("artifact", request.Artifact), requireField("version", request.Version), requireField("to", request.To)); err != nil {
		return err
	}
	if !strings.Contains(request.Artifact, "/") {
		request.Artifact = site + "/" + request.Artifact
	}
	name, nameErr := parseName(x, "artifact", request.Artifact)
	terms, termsErr := parseTerms(&request)
	if err := cmp.Or(nameErr, termsErr, x.AuthorizeTargets(request.To)); err != nil {
		return err
	}
	terms.To = confineSelector(x, terms.To)
	// Its completion replaces that assignment.
	if err := authorizeAssignment(x, name, terms.AssignmentID); err != nil {
		return err
	}
	response, err := x.CallLedger(site, &protocol.StartRollout{Artifact: name, Version: request.Version, Terms: terms})
	if err != nil {
		return err
	}
	return x.WriteJSON(http.StatusOK, convertRollout(x, &response.Artifacts[0], &response.Artifacts[0].Rollouts[0]))
}

// parseField sets *value from text unless that is empty, and keeps the first error in *firstErr.
func parseField[T any](firstErr *error, name, text string, value *T, parse func(string) (T, error)) {
	if text == "" {
		return
	}
	var err error
	if *value, err = parse(text); err != nil && *firstErr == nil {
		*firstErr = convert.Problem(http.StatusBadRequest, name, text, err)
	}
}

func parseTerms(request *client.RolloutRequest) (terms protocol.RolloutTerms, err error) {
	terms = protocol.RolloutTerms{
		To: request.To, Waves: request.Waves, AssignmentID: client.ComputeAssignmentID(request.To), Priority: request.Priority, Soak: time.Duration(request.Soak),
	}
	parseField(&err, "max_failed", request.MaxFailed, &terms.MaxFailed, protocol.ParseFailureBudget)
	parseField(&err, "threshold", request.Threshold, &terms.Threshold, protocol.ParseThreshold)
	parseField(&err, "level", string(request.Level), &terms.Level, protocol.ParseLevel)
	parseField(&err, "window", request.Window, &terms.Window, protocol.ParseWindow)
	return terms, err
}

func listRollouts(x Exchange) error {
	descriptions, err := fetchPermittedArtifacts(x)
	if err != nil {
		return err
	}
	list := client.RolloutList{Rollouts: []client.Rollout{}}
	for i := range descriptions {
		for j := range descriptions[i].Rollouts {
			list.Rollouts = append(list.Rollouts, convertRollout(x, &descriptions[i], &descriptions[i].Rollouts[j]))
		}
	}
	slices.SortStableFunc(list.Rollouts, func(a, b client.Rollout) int { return b.StartedAt.Compare(a.StartedAt) })
	return x.WriteJSON(http.StatusOK, list)
}

// authorizeRollout returns the ID in the path, if the token covers its artifact and the origin.
func authorizeRollout(x Exchange) (protocol.RolloutID, error) {
	text := x.GetRequest().PathValue("id")
	id, err := protocol.ParseRolloutID(text)
	if err != nil {
		return id, convert.Problem(http.StatusNotFound, "id", text, err)
	}
	_, err = parseName(x, "id", string(id.Artifact))
	return id, cmp.Or(err, x.AuthorizeSite(id.Artifact.Site()))
}

// callForRollout is fetchRollout for an answer.
func callForRollout(x Exchange, id protocol.RolloutID, operation protocol.Operation) (*client.Rollout, error) {
	owner, description, err := fetchRollout(x, id, operation)
	if err != nil {
		return nil, err
	}
	return new(convertRollout(x, owner, description)), nil
}

// fetchRollout returns the rollout with id, and its artifact, as they are after operation.
func fetchRollout(x Exchange, id protocol.RolloutID, operation protocol.Operation) (*protocol.ArtifactDescription, *protocol.RolloutDescription, error) {
	response, err := x.CallLedger(id.Artifact.Site(), operation)
	if err != nil {
		return nil, nil, err
	}
	description := &response.Artifacts[0]
	for i := range description.Rollouts {
		if description.Rollouts[i].Rollout.Start == id.Start {
			return description, &description.Rollouts[i], nil
		}
	}
	return nil, nil, convert.Problem(http.StatusNotFound, "id", id.String(), fmt.Errorf("rollout %s does not exist, or later ones of its artifact have displaced it", id))
}

func getRollout(x Exchange) error {
	wait := x.ReadWait()
	id, err := authorizeRollout(x)
	if err := cmp.Or(x.GetQueryError(), err); err != nil {
		return err
	}
	for startedAt := time.Now(); ; {
		rollout, err := callForRollout(x, id, &protocol.ArtifactsQuery{Artifact: id.Artifact})
		switch {
		case err != nil:
			return err
		case wait == nil || rollout.State == client.RolloutComplete:
			return x.WriteJSON(http.StatusOK, rollout)
		case rollout.State != client.RolloutRunning || time.Since(startedAt) >= *wait:
			return x.WriteJSON(http.StatusConflict, rollout)
		case !sleep(x, min(pollInterval, *wait-time.Since(startedAt))):
			return nil
		}
	}
}

func changeRollout(x Exchange, action protocol.RolloutAction) error {
	id, err := authorizeRollout(x)
	if err != nil {
		return err
	}
	change := &protocol.ChangeRollout{ID: id, Action: action}
	if action == protocol.ResumeRollout {
		var request client.RolloutResumption
		if err = x.ReadJSON(&request); request.MaxFailed != "" {
			change.MaxFailed = &protocol.FailureBudget{}
			parseField(&err, "max_failed", request.MaxFailed, change.MaxFailed, protocol.ParseFailureBudget)
		}
	}
	if err == nil && len(x.GetClaims().Sites) > 0 {
		var current *protocol.RolloutDescription
		if _, current, err = fetchRollout(x, id, &protocol.ArtifactsQuery{Artifact: id.Artifact}); err == nil {
			err = authorizeStoredSelector(x, current.Rollout.Terms.To)
		}
	}
	if err != nil {
		return err
	}
	rollout, err := callForRollout(x, id, change)
	if err != nil {
		return err
	}
	return x.WriteJSON(http.StatusOK, rollout)
}

func convertRollout(x Exchange, owner *protocol.ArtifactDescription, description *protocol.RolloutDescription) client.Rollout {
	rollout, terms := &description.Rollout, &description.Rollout.Terms
	result := client.Rollout{
		ID: protocol.RolloutID{Artifact: owner.Plan.Artifact, Start: rollout.Start}.String(),
		RolloutRequest: client.RolloutRequest{
			Artifact: string(owner.Plan.Artifact), Version: rollout.Version.Name, To: redactSelector(x, terms.To, terms.To), MaxFailed: terms.MaxFailed.String(),
			Soak: client.Duration(terms.Soak), Threshold: "all", Level: client.Level(terms.Level.String()), Window: terms.Window.String(), Priority: terms.Priority,
		},
		State: client.RolloutState(rollout.State.String()), Detail: rollout.Reason, Wave: rollout.StartedCount, Progress: []client.Wave{},
		UnknownSites: description.UnknownSites, StartedAt: rollout.StartedAt.ToTime(), ChangedAt: rollout.ChangedAt.ToTime(),
	}
	if !terms.Threshold.RequiresAll() {
		result.Threshold = protocol.FailureBudget(terms.Threshold).String()
	}
	for _, selector := range terms.Waves {
		result.Waves = append(result.Waves, redactSelector(x, terms.To, selector))
	}
	var total protocol.WaveCounts
	for i, counts := range description.Waves {
		wave := client.Wave{Devices: convertWaveCounts(&counts)}
		if i < len(terms.Waves) {
			wave.Selector = result.Waves[i]
		}
		result.Progress = append(result.Progress, wave)
		total.AddCounts(counts)
	}
	if result.Devices = convertWaveCounts(&total); rollout.State == protocol.RolloutRunning {
		result.Detail = describeWait(description, owner.Refusals)
	}
	return result
}

func convertWaveCounts(c *protocol.WaveCounts) client.WaveCounts {
	return client.WaveCounts{Total: c.Sum(), Current: c.Current, Failed: c.Failed, Offline: c.Offline, Pending: c.Pending, Waiting: c.Waiting}
}

// describeWait says what a running rollout waits for. refusals has the errors of the sites that do not take its plan.
func describeWait(description *protocol.RolloutDescription, refusals map[string]string) string {
	wave := &description.Waves[description.Rollout.StartedCount-1]
	switch unknown := description.UnknownSites; {
	case description.RemainingSoak > 0 && wave.Current > 0 && len(unknown) == 0:
		return "soaking for another " + (description.RemainingSoak + time.Second - 1).Truncate(time.Second).String()
	case len(unknown) > 0:
		return strings.TrimSuffix("waiting for a report of "+formatSites(unknown)+": "+refusals[unknown[0]], ": ")
	case len(description.Obstacles) > 0:
		sites := slices.Sorted(maps.Keys(description.Obstacles))
		return fmt.Sprintf("waiting for %s; in %s, %s", formatSites(sites), sites[0], description.Obstacles[sites[0]])
	case description.BlockingRetryCount > 0:
		return fmt.Sprintf("waiting for %d retried devices, which could exceed max_failed; resume with a higher one to continue without them", description.BlockingRetryCount)
	case wave.Sum() == 0:
		return "the wave has no device, so nothing tests the version; give it one, or cancel the rollout"
	case wave.Offline == wave.Sum():
		return "every device of the wave is offline"
	case wave.Failed > 0 && wave.Failed+wave.Offline == wave.Sum():
		return "no connected device of the wave has confirmed the version; retry, or cancel the rollout"
	case description.Rollout.RemainingSoak != nil && wave.Current > 0:
		return "checking the failure budget"
	default:
		return fmt.Sprintf("waiting for %d devices", wave.Pending+wave.Waiting)
	}
}

func formatSites(sites []string) string {
	if len(sites) > maxNamedSiteCount {
		return fmt.Sprintf("%s and %d more sites", strings.Join(sites[:maxNamedSiteCount], ", "), len(sites)-maxNamedSiteCount)
	}
	return strings.Join(sites, ", ")
}
