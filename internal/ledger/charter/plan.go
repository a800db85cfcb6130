package charter

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// FirstNumber is the number of every Start. If an outdated fleet directory lets a site start twice, the two histories
// therefore conflict, and the second cannot pass for a successor of the first.
const FirstNumber history.Number = 1

// ErrVotersAbsent is wrapped by the error of a Plan that may succeed once more gateways answer.
var ErrVotersAbsent = errors.New("voters do not answer, or their disks fail")

// Request is an operator's command.
type Request struct {
	Kind Kind `cbor:"1,keyasint"`
	// MinNumber is the least number of the history, from the fleet directory's counter. A Start ignores it.
	MinNumber history.Number `cbor:"2,keyasint,omitempty"`
	// MaxNumber, unless 0, is the highest number that the caller has recorded in that counter.
	MaxNumber history.Number `cbor:"3,keyasint,omitempty"`
	// Source, unless empty, names the gateway whose log a Recover continues.
	Source string `cbor:"4,keyasint,omitempty"`
	// Import is the base of an Upgrade or a Restore.
	Import *Import `cbor:"5,keyasint,omitempty"`
	// Bindings are those of the fleet directory.
	Bindings []roster.Binding `cbor:"20,keyasint,omitempty"`
}

// Plan returns the charter for request, or an error that says what to do next. id is random.
func Plan(survey *Survey, request Request, id history.ID) (*Charter, error) {
	planned := &Charter{Kind: request.Kind, Bindings: request.Bindings, Roster: survey.getRoster(), RuleVersion: CurrentRuleVersion}
	for _, site := range survey.Rosters {
		planned.Sites = append(planned.Sites, site.Site)
	}
	for i := range survey.Reports {
		planned.Removals = planned.Removals.Union(survey.Reports[i].Removals)
		planned.Sites = append(planned.Sites, survey.Reports[i].Sites...)
	}
	planned.Sites = slices.Compact(slices.Sorted(slices.Values(planned.Sites)))
	var err error
	switch isImport := request.Kind == Upgrade || request.Kind == Restore; {
	case isImport != (request.Import != nil) || request.Kind < Start || request.Kind > Restore:
		err = fmt.Errorf("kind %d is unknown, or does not match the import %v", request.Kind, request.Import)
	case survey.needsUpgrade() && !isImport:
		err = fmt.Errorf("site %s: %s", survey.Site, survey.Diagnose().Advice)
	case request.Kind == Start:
		err = planStart(survey, planned, id)
	default:
		err = planSuccessor(survey, request, planned, id)
	}
	if err = cmp.Or(err, survey.checkRuleVersions(planned.ListVoterNames())); err != nil {
		return nil, err
	}
	return planned, nil
}

func planStart(survey *Survey, planned *Charter, id history.ID) error {
	if survey.hasHadHistory() {
		return fmt.Errorf("site %s has had a history, so it cannot start again; if its ledger is lost, "+
			"run `kernwick sites recover %[1]s --accept-data-loss`", survey.Site)
	}
	planned.History, planned.Continuity = history.Identity{Number: FirstNumber, ID: id}, ContinuityComplete
	for i := range survey.Reports {
		if survey.Reports[i].IsUnusedStart {
			// The repetition of an interrupted command completes its charter, with which another would conflict.
			planned.History = survey.Reports[i].History
		}
	}
	selectVoters(survey, planned, survey.listRosterVoters(), nil)
	return requireAllVoters(survey, planned)
}

func planSuccessor(survey *Survey, request Request, planned *Charter, id history.ID) (err error) {
	if survey.Diagnose().Condition == Running {
		witness := survey.selectNames(func(report *Report) bool { return report.HasQuorum })[0]
		return fmt.Errorf("the ledger of site %s has a quorum, as gateway %s reports, and a second history would run beside it; "+
			"reconnect its voters or stop them, or if a recovery has just succeeded, continue with `kernwick sites resume %[1]s`", survey.Site, witness)
	}
	planned.History.ID = id
	if planned.History.Number, err = chooseNumber(survey, request); err != nil {
		return err
	}
	if request.Import != nil {
		planned.Base.Position, planned.ImportID = request.Import.End, request.Import.ID
		selectVoters(survey, planned, survey.listRosterVoters(), nil)
		if request.Kind == Upgrade {
			planned.Continuity = ContinuityComplete
			return requireAllVoters(survey, planned)
		}
		return addReplacementVoters(survey, planned)
	}
	source, err := chooseSource(survey, request.Source)
	if err != nil {
		return err
	}
	names := survey.listRosterVoters()
	if source != nil {
		planned.Base, names = source.Log, slices.Concat(names, source.LogVoters, []string{source.Name})
	}
	selectVoters(survey, planned, names, source)
	if source != nil && planned.FindVoter(source.Name) == nil {
		return fmt.Errorf("gateway %s has the log to continue, but it was removed or its disk is failing; "+
			"repair the disk, or stop the gateway to recover without that log", source.Name)
	}
	planned.Continuity = computeContinuity(survey, planned, source)
	return addReplacementVoters(survey, planned)
}

func chooseNumber(survey *Survey, request Request) (history.Number, error) {
	// The site may have had a first history of which no gateway knows.
	number := max(max(survey.findHighestNumber(), FirstNumber)+1, request.MinNumber)
	switch {
	case number > history.MaxNumber:
		return 0, fmt.Errorf("site %s has used all %d history numbers; move its members to a new site", survey.Site, history.MaxNumber)
	case request.MaxNumber != 0 && number > request.MaxNumber:
		return 0, fmt.Errorf("site %s has had history %d since the survey; repeat the command", survey.Site, number-1)
	}
	return number, nil
}

// chooseSource returns the log that has all the committed entries of every other, or that of the gateway with name.
// It returns nil if no log survives. Only an operator chooses between histories.
func chooseSource(survey *Survey, name string) (*Report, error) {
	var candidates []*Report
	var descriptions []string
	for i := range survey.Reports {
		if report := &survey.Reports[i]; !report.Log.IsEmpty() {
			candidates = append(candidates, report)
			descriptions = append(descriptions, fmt.Sprintf("%s has history %s through index %d", report.Name, report.Log.History, report.Log.Position.Index))
		}
	}
	var source *Report
	for _, candidate := range candidates {
		isBest := !slices.ContainsFunc(candidates, func(other *Report) bool {
			return !candidate.covers(other.Log) || candidate.Log == other.Log && !candidate.sharesLog(other)
		})
		if candidate.Name == name || name == "" && isBest && (source == nil || source.IsStorageFailed) {
			source = candidate
		}
	}
	switch {
	case source == nil && name != "":
		return nil, fmt.Errorf("source %q is not a gateway that answers with a log of site %s; %d do: %s",
			name, survey.Site, len(candidates), strings.Join(descriptions, "; "))
	case source == nil && len(candidates) > 0:
		return nil, fmt.Errorf("the logs of site %s belong to different histories, which never merge: %s; "+
			"name the one to continue with --source GATEWAY", survey.Site, strings.Join(descriptions, "; "))
	}
	return source, nil
}

// sharesLog is false if other has only the import of another charter than r. Every import ends at one position of no history.
func (r *Report) sharesLog(other *Report) bool {
	return other.Log.History.Number != 0 || other.History == r.History
}

// selectVoters adds each gateway of names to planned.Voters if it can vote, and otherwise to planned.Excluded.
func selectVoters(survey *Survey, planned *Charter, names []string, source *Report) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		report := survey.FindReport(name)
		home, index := roster.FindMember(name, survey.Rosters)
		isEnrolled := home != nil && home.Members[index].Role == identity.Gateway
		if isEnrolled && home.Site == survey.Site {
			isEnrolled = !slices.Contains(planned.Removals.Members, roster.RemovedMember{Index: index, PublicKey: home.Members[index].PublicKey})
		}
		if !isEnrolled || report == nil || report.IsStorageFailed || len(planned.Voters) == roster.MaxVoterCount {
			planned.Excluded = append(planned.Excluded, name)
			continue
		}
		planned.Voters = append(planned.Voters, Voter{
			Name: name, Member: roster.Voter{Site: home.Site, Index: index}, RunNonce: report.RunNonce,
			KeepsLog: source != nil && !report.Log.IsEmpty() && source.covers(report.Log) && source.sharesLog(report),
		})
	}
}

func requireAllVoters(survey *Survey, planned *Charter) error {
	if len(planned.Excluded) > 0 || len(planned.Voters) == 0 {
		return fmt.Errorf("site %s needs all its voters, but %w: %s", survey.Site, ErrVotersAbsent, strings.Join(planned.Excluded, ", "))
	}
	return nil
}

// addReplacementVoters makes the site's other gateways the voters if none of the former ones is left.
func addReplacementVoters(survey *Survey, planned *Charter) error {
	if len(planned.Voters) == 0 {
		selectVoters(survey, planned, survey.selectNames(func(report *Report) bool {
			_, isLocal := survey.getRoster().Find(report.Name)
			return isLocal && !slices.Contains(planned.Excluded, report.Name)
		}), nil)
	}
	if len(planned.Voters) == 0 {
		return fmt.Errorf("site %s needs a running gateway, but all its %w: %s", survey.Site, ErrVotersAbsent, strings.Join(planned.Excluded, ", "))
	}
	return nil
}

// computeContinuity is ContinuityUnknown unless the voters of source are the last ones of the site's latest history.
func computeContinuity(survey *Survey, planned *Charter, source *Report) Continuity {
	if source == nil || len(planned.Excluded) > 0 || source.Log.History.Number != survey.findHighestNumber() ||
		slices.ContainsFunc(survey.Reports, func(report Report) bool { return report.IsHalted || !source.covers(report.Log) }) {
		return ContinuityUnknown
	}
	originalCount := 0
	for _, name := range source.LogVoters {
		if report := survey.FindReport(name); report.Standing == Original && report.History == source.Log.History {
			originalCount++
		}
	}
	switch {
	case originalCount <= len(source.LogVoters)/2:
		return ContinuityUnknown
	case originalCount < len(source.LogVoters):
		return ContinuityMajority
	}
	return ContinuityComplete
}
