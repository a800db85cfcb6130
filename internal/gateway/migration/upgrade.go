package migration

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
)

// ErrAlreadyUpgraded is wrapped by the error for a site that has had a history after those of its earlier logs. Converting them
// again would drop what that history has accepted.
var ErrAlreadyUpgraded = errors.New("already has a history of this release")

// UpgradeOptions modifies PrepareUpgrade.
type UpgradeOptions struct {
	// Source, unless empty, names the voter whose state continues if voters with the best log have different states.
	Source string
	// AcceptsDataLoss continues despite evidence that the logs lack committed entries or payloads.
	AcceptsDataLoss bool
	// HasHadHistory means that the caller knows of a numbered history of the site, which an unnumbered log lacks.
	HasHadHistory bool
}

// convertedLog is what the converter has made of one voter's log.
type convertedLog struct {
	voter         string
	header        export.Header
	rosterVersion uint64
	// history is zero for a release without histories.
	history history.Identity
}

// compareLogs puts a later history first, and otherwise is the order of Raft, by which the best log of all voters has
// every committed entry. Logs of conflicting histories are equal, since only an operator chooses between them.
func compareLogs(a, b convertedLog) int {
	if a.history != b.history {
		return cmp.Compare(a.history.Number, b.history.Number)
	}
	return cmp.Or(cmp.Compare(a.header.Log.Term, b.header.Log.Term), cmp.Compare(a.header.Log.Index, b.header.Log.Index))
}

func (l convertedLog) describeState() string {
	return fmt.Sprintf("history %s, %d accepted messages, roster version %d and audit event %x-%d",
		l.history, l.header.LastNumber, l.rosterVersion, l.header.AuditHead.Epoch, l.header.AuditHead.Number)
}

// upgrade is a comparison of the logs of an earlier release.
type upgrade struct {
	*Session
	options UpgradeOptions
	voters  map[string]*protocol.TransferVoter
	logs    []convertedLog
}

// PrepareUpgrade converts the log of every voter, and imports the best one on all of them. voters are those of the roster.
func (s *Session) PrepareUpgrade(voters []string, options UpgradeOptions) (*Prepared, error) {
	u := &upgrade{Session: s, options: options, voters: map[string]*protocol.TransferVoter{}}
	// A log can name voters that the roster does not, whose logs can name further ones.
	for len(voters) > 0 {
		if err := u.describeVoters(voters); err != nil {
			return nil, err
		}
		if err := u.convertLogs(voters); err != nil {
			return nil, err
		}
		if len(u.logs) == 0 {
			return nil, fmt.Errorf("no voter of site %s has a log of an earlier release; `kernwick sites` says what the site needs", s.Site)
		}
		voters = nil
		for _, best := range u.listBestLogs() {
			voters = append(voters, best.header.Voters...)
		}
		voters = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(voters))), func(name string) bool { return u.voters[name] != nil })
	}
	best, err := u.chooseLog()
	if err != nil {
		return nil, err
	}
	loss := u.findLoss(best)
	if loss != "" && !options.AcceptsDataLoss {
		return nil, fmt.Errorf("%s; %w", loss, ErrDataLoss)
	}
	s.Report("continuing the log of %s through index %d", best.voter, best.header.Log.Index)
	prepared, err := s.importExport(u.voters, export.ReadRecords(&exportReader{session: s, gateway: best.voter}))
	if err != nil {
		return nil, err
	}
	if len(prepared.LostPayloads) > 0 && !options.AcceptsDataLoss {
		return nil, fmt.Errorf("%s; %w", DescribeLostPayloads(prepared.LostPayloads), ErrDataLoss)
	}
	prepared.IsComplete = loss == ""
	return prepared, nil
}

// describeVoters changes nothing on any voter.
func (u *upgrade) describeVoters(names []string) error {
	var absent, converterless []error
	for _, name := range names {
		voter, err := u.describeVoter(name)
		switch {
		case err != nil:
			absent = append(absent, err)
			continue
		case voter.Report.RuleVersion != charter.CurrentRuleVersion:
			absent = append(absent, fmt.Errorf("gateway %s, or the one that got the command, runs another release", name))
			continue
		case voter.ConverterProblem != "":
			converterless = append(converterless, fmt.Errorf("gateway %s: %s", name, voter.ConverterProblem))
		}
		u.voters[name] = voter
	}
	var reports []charter.Report
	var rosterHistory history.Number
	for _, voter := range u.voters {
		reports, rosterHistory = append(reports, voter.Report), max(rosterHistory, history.OfRosterVersion(voter.RosterVersion))
	}
	if len(absent) > 0 {
		// An absent voter may have the earlier release's log of that history.
		rosterHistory = 0
	}
	if charter.IsReleasedLogSuperseded(reports, rosterHistory) {
		return fmt.Errorf("site %s %w", u.Site, ErrAlreadyUpgraded)
	}
	if len(absent) > 0 {
		return fmt.Errorf("the upgrade of site %s needs every voter, borrowed ones too, running this release, "+
			"since any one may have the only copy of an entry; if a voter's disk is lost, start it with an empty data directory: %w",
			u.Site, errors.Join(absent...))
	}
	return errors.Join(converterless...)
}

func (u *upgrade) convertLogs(names []string) error {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !u.voters[name].Report.HasReleasedLog })
	if len(names) == 0 {
		return nil
	}
	u.Report("converting the logs of %s", strings.Join(names, ", "))
	results, err := u.runJobs(names, protocol.Transfer{Action: protocol.TransferConvert, Settings: combineSettings(u.voters)})
	if err != nil {
		return fmt.Errorf("%w\nno log has changed; repeat the command once that is repaired", err)
	}
	for _, name := range names {
		if results[name].Warnings != "" {
			u.Report("%s: %s", name, results[name].Warnings)
		}
		if results[name].Size == 0 {
			continue
		}
		converted, err := readConvertedLog(name, &exportReader{session: u.Session, gateway: name})
		if err != nil {
			return fmt.Errorf("the conversion on %s: %w", name, err)
		}
		u.logs = append(u.logs, converted)
	}
	return nil
}

// readConvertedLog reads only the start of the export.
func readConvertedLog(voter string, input io.Reader) (convertedLog, error) {
	var summary export.Summary
	for record, err := range export.ReadRecords(input) {
		if err != nil {
			return convertedLog{}, err
		}
		if summary.AddRecord(record); summary.Roster.Site != "" {
			break
		}
	}
	return convertedLog{
		voter: voter, header: summary.Header, rosterVersion: summary.Roster.Version,
		history: history.Identity{Number: history.OfRosterVersion(summary.Roster.Version), ID: history.ID(summary.Roster.HistoryID)},
	}, nil
}

// listBestLogs returns the logs that no other precedes. There is at least one.
func (u *upgrade) listBestLogs() []convertedLog {
	return slices.DeleteFunc(slices.Clone(u.logs), func(candidate convertedLog) bool {
		return slices.ContainsFunc(u.logs, func(other convertedLog) bool { return compareLogs(candidate, other) < 0 })
	})
}

// chooseLog leaves a choice between states to the operator. Histories can conflict, and a defect of the releases without
// histories could make equal logs give different states.
func (u *upgrade) chooseLog() (convertedLog, error) {
	candidates := u.listBestLogs()
	best := candidates[0]
	var descriptions []string
	isUnanimous := true
	for _, candidate := range candidates {
		if candidate.voter == u.options.Source {
			return candidate, nil
		}
		descriptions = append(descriptions, candidate.voter+" has "+candidate.describeState())
		isUnanimous = isUnanimous && candidate.describeState() == best.describeState()
	}
	switch states := strings.Join(descriptions, "; "); {
	case u.options.Source != "":
		return best, fmt.Errorf("source %q is not a voter with the best log: %s", u.options.Source, states)
	case !isUnanimous:
		return best, fmt.Errorf("no log is the best, and the voters have different states: %s; name the one to continue with --source GATEWAY", states)
	}
	return best, nil
}

// findLoss returns evidence that best lacks a committed entry, or "".
func (u *upgrade) findLoss(best convertedLog) string {
	if halt := best.header.Halt; halt != nil {
		return fmt.Sprintf("site %s is halted, because %s %s", u.Site, cmp.Or(halt.Witness, "a node"), halt.Detail)
	}
	if slices.ContainsFunc(u.logs, func(log convertedLog) bool { return log.history.RelateTo(best.history) == history.Conflicting }) {
		return fmt.Sprintf("voters of site %s have another history with the number %d", u.Site, best.history.Number)
	}
	voters := slices.Compact(slices.Sorted(slices.Values(best.header.Voters)))
	unusable := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return u.hasOriginalLog(name, best.history) })
	if len(unusable) > len(voters)/2 {
		return fmt.Sprintf("most voters of site %s have no log, or a copied, damaged or superseded one: %s", u.Site, strings.Join(unusable, ", "))
	}
	for _, name := range slices.Sorted(maps.Keys(u.voters)) {
		if version := u.voters[name].RosterVersion; version > best.rosterVersion {
			return fmt.Sprintf("gateway %s knows version %d of the roster of site %s, and the best log has only version %d",
				name, version, u.Site, best.rosterVersion)
		}
	}
	if u.options.HasHadHistory && best.history.Number == 0 {
		return fmt.Sprintf("the fleet directory shows that site %s has had a later history than its voters' logs", u.Site)
	}
	return ""
}

// hasOriginalLog reports whether the voter with name has every entry of own that it has acknowledged.
func (u *upgrade) hasOriginalLog(name string, own history.Identity) bool {
	return slices.ContainsFunc(u.logs, func(log convertedLog) bool {
		return log.voter == name && log.history == own && !log.header.HasLostEntries &&
			(own.Number == 0 || u.voters[name].Report.ReleasedStanding.CountsInColdStart())
	})
}
