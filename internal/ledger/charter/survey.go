package charter

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Standing says what a gateway's log counts for. The values are stored.
type Standing uint8

// The standings.
const (
	// NoLog is that of an empty directory, and of a voter that has given up its log. It only joins a running leader.
	NoLog Standing = iota
	// Founding means that the voter has accepted a charter, and has yet to see that history run.
	Founding
	// Joining means that the log may lack entries that this voter has acknowledged: it is new, a copy or damaged.
	// It counts in no cold start until a running leader has admitted the voter.
	Joining
	// Original means that the log has, as far as anyone can tell, all that this voter has acknowledged.
	Original
	// Stopped means that the voter has heard of a later or a conflicting history. The log serves only a recovery.
	Stopped
)

func (s Standing) String() string {
	return [...]string{NoLog: "none", Founding: "founding", Joining: "joining", Original: "original", Stopped: "stopped"}[min(s, Stopped)]
}

// CountsInColdStart reports whether the voters may continue their history unattended with such a log.
func (s Standing) CountsInColdStart() bool { return s == Founding || s == Original }

// Report is what one gateway says about its replica of a site's ledger. It needs no leader.
type Report struct {
	Name string `cbor:"1,keyasint"`
	// RunNonce is random for each process of the gateway.
	RunNonce uint64   `cbor:"2,keyasint"`
	Standing Standing `cbor:"3,keyasint,omitempty"`
	// History is that of the gateway's charter, and Base the log that it continues, if the gateway knows that.
	History history.Identity `cbor:"4,keyasint,omitzero"`
	Base    LogEnd           `cbor:"5,keyasint,omitzero"`
	Log     LogEnd           `cbor:"6,keyasint,omitzero"`
	// LogVoters names the voters that a cold start from Log needs.
	LogVoters []string `cbor:"7,keyasint,omitempty"`
	// HighestNumber is the highest history number of the site that the gateway has heard of.
	HighestNumber history.Number `cbor:"8,keyasint,omitempty"`
	// IsUnusedStart means that the charter is a Start, and that this voter has never helped to found it.
	// A founding needs every voter, so that history has no entry anywhere.
	IsUnusedStart bool `cbor:"9,keyasint,omitempty"`
	// HasQuorum means that the gateway has heard, directly or through relays, of a leader with a quorum since the survey began.
	HasQuorum bool `cbor:"10,keyasint,omitempty"`
	// IsHalted means that the applied state has met evidence that it cannot explain.
	IsHalted        bool `cbor:"11,keyasint,omitempty"`
	IsStorageFailed bool `cbor:"12,keyasint,omitempty"`
	// HasReleasedLog means that the directory has a log of an earlier release, which only the converter reads.
	HasReleasedLog bool `cbor:"13,keyasint,omitempty"`
	// ReleasedHistory and ReleasedStanding are what the voter had with that log. They are 0 for a release without histories.
	ReleasedHistory  history.Number `cbor:"16,keyasint,omitempty"`
	ReleasedStanding Standing       `cbor:"17,keyasint,omitempty"`
	// RuleVersion is 0 if the gateway, or one that has passed the report on, has version 1.
	RuleVersion RuleVersion `cbor:"18,keyasint,omitempty"`
	// Removals and Sites are all that the gateway has seen. They are set only for a Plan.
	Removals roster.Removals `cbor:"14,keyasint,omitzero"`
	Sites    []string        `cbor:"15,keyasint,omitempty"`
}

// covers reports whether the log of r has every entry that other has committed.
func (r *Report) covers(other LogEnd) bool {
	isAncestor := r.Log.History == r.History && other.History == r.Base.History && other.Position.Compare(r.Base.Position) <= 0
	return other.IsEmpty() || (other.History == r.Log.History || isAncestor) && other.Position.Compare(r.Log.Position) <= 0
}

// Survey is what one gateway has learned about a site.
type Survey struct {
	Site string
	// Rosters has the newest known roster of every site.
	Rosters []*roster.Roster
	// Reports has one element for each gateway that has answered, sorted by name.
	Reports []Report
}

// FindReport returns the report of the gateway with name, or nil.
func (s *Survey) FindReport(name string) *Report {
	if index := slices.IndexFunc(s.Reports, func(report Report) bool { return report.Name == name }); index >= 0 {
		return &s.Reports[index]
	}
	return nil
}

func (s *Survey) getRoster() *roster.Roster { return roster.FindSite(s.Site, s.Rosters) }

func (s *Survey) listRosterVoters() []string { return s.getRoster().ListVoterNames(s.Rosters) }

// selectNames returns the names of the gateways whose reports satisfy isSelected.
func (s *Survey) selectNames(isSelected func(*Report) bool) (names []string) {
	for i := range s.Reports {
		if isSelected(&s.Reports[i]) {
			names = append(names, s.Reports[i].Name)
		}
	}
	return names
}

// findHighestNumber returns the highest history number that any gateway has heard of.
func (s *Survey) findHighestNumber() history.Number {
	highest := s.getRoster().History().Number
	for i := range s.Reports {
		highest = max(highest, s.Reports[i].HighestNumber)
	}
	return highest
}

// hasHadHistory is false if the only known history is that of a Start that was interrupted before it had any effect.
func (s *Survey) hasHadHistory() bool {
	return !s.getRoster().IsGenesis() || slices.ContainsFunc(s.Reports, func(report Report) bool {
		return report.HighestNumber > 0 && !report.IsUnusedStart
	})
}

func (s *Survey) needsUpgrade() bool {
	return slices.ContainsFunc(s.Reports, func(report Report) bool { return report.HasReleasedLog }) &&
		!IsReleasedLogSuperseded(s.Reports, s.getRoster().History().Number)
}

// IsReleasedLogSuperseded reports whether the site has had a history after those of the earlier release's logs in reports.
// rosterHistory is that of the newest known roster. A charter that was never founded supersedes nothing.
func IsReleasedLogSuperseded(reports []Report, rosterHistory history.Number) bool {
	var released history.Number
	for i := range reports {
		if reports[i].RuleVersion == CurrentRuleVersion && reports[i].Log.History.Number > 0 {
			return true
		}
		released = max(released, reports[i].ReleasedHistory)
		if reports[i].ReleasedStanding == Stopped && reports[i].ReleasedHistory == 0 && reports[i].Log.IsEmpty() {
			released = history.MaxNumber // The charter file is damaged, so only a conversion shows the history of that log.
		}
	}
	return rosterHistory > released
}

// checkRuleVersions keeps a command from giving one history to voters that would apply it differently.
func (s *Survey) checkRuleVersions(voters []string) error {
	others := s.selectNames(func(report *Report) bool {
		return slices.Contains(voters, report.Name) && report.RuleVersion != CurrentRuleVersion
	})
	if len(others) == 0 {
		return nil
	}
	return fmt.Errorf("voters %s of site %s run a release with other ledger rules than this gateway's version %d; "+
		"install this release on them, or send the command to one of them with --api", strings.Join(others, ", "), s.Site, CurrentRuleVersion)
}

// Condition is what a site's ledger needs.
type Condition uint8

// The conditions.
const (
	// Running means that the ledger has a quorum and is not halted.
	Running Condition = iota
	// Waiting means that the ledger continues by itself if its voters return and reach each other.
	Waiting
	// NeedsStart means that no gateway knows of a history.
	NeedsStart
	// NeedsRecovery means that the ledger is halted, or that a cold start lacks a disk that no voter will bring back.
	NeedsRecovery
	// NeedsUpgrade means that the log is that of an earlier release.
	NeedsUpgrade
)

func (c Condition) String() string {
	return [...]string{
		Running: "running", Waiting: "waiting", NeedsStart: "needs_start", NeedsRecovery: "needs_recovery", NeedsUpgrade: "needs_upgrade",
	}[min(c, NeedsUpgrade)]
}

// Diagnosis is a Condition, and for any but Running a text that says why and what to do next.
type Diagnosis struct {
	Condition Condition `cbor:"1,keyasint,omitempty"`
	Advice    string    `cbor:"2,keyasint,omitempty"`
	// HighestNumber is the highest history number that any gateway has heard of.
	HighestNumber history.Number `cbor:"3,keyasint,omitempty"`
	// Absent names the voters that have not answered.
	Absent []string `cbor:"4,keyasint,omitempty"`
}

// RequiresRecovery reports whether a site that has been started needs a recovery that would exclude no voter.
func (d Diagnosis) RequiresRecovery() bool {
	return (d.Condition == NeedsRecovery || d.Condition == NeedsStart) && len(d.Absent) == 0
}

// Diagnose describes the site. It only advises: no voter acts on it.
func (s *Survey) Diagnose() Diagnosis {
	voters := s.listRosterVoters()
	diagnosis := Diagnosis{HighestNumber: s.findHighestNumber()}
	diagnosis.Absent = slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return s.FindReport(name) != nil })
	diagnosis.Condition, diagnosis.Advice = s.chooseCondition(voters, diagnosis.Absent)
	return diagnosis
}

// selectAwaitedVoters omits demoted voters from absent if a cold start needs another, so that their loss suggests no recovery.
func (s *Survey) selectAwaitedVoters(absent []string) []string {
	awaited := slices.DeleteFunc(slices.Clone(absent), func(name string) bool {
		return !slices.ContainsFunc(s.Reports, func(report Report) bool { return slices.Contains(report.LogVoters, name) })
	})
	if len(awaited) == 0 {
		return absent
	}
	return awaited
}

func (s *Survey) chooseCondition(voters, absent []string) (_ Condition, advice string) {
	recoverCommand := fmt.Sprintf("`kernwick sites recover %s --accept-data-loss`", s.Site)
	selectVoters := func(standings ...Standing) string {
		return strings.Join(s.selectNames(func(report *Report) bool {
			return slices.Contains(voters, report.Name) && slices.Contains(standings, report.Standing)
		}), ", ")
	}
	isHalted := func(report Report) bool {
		return report.IsHalted && report.Standing != Stopped && report.Log.History == s.getRoster().History()
	}
	switch stopped, unusable := selectVoters(Stopped), selectVoters(NoLog, Joining); {
	case slices.ContainsFunc(s.Reports, isHalted):
		return NeedsRecovery, "its ledger is halted; run " + recoverCommand
	case slices.ContainsFunc(s.Reports, func(report Report) bool { return report.HasQuorum }):
		return Running, ""
	case s.needsUpgrade():
		return NeedsUpgrade, fmt.Sprintf("its ledger is that of an earlier release; run `kernwick sites upgrade %s --dir FLEET`", s.Site)
	case len(absent) > 0 && (s.hasHadHistory() || len(absent) == len(voters)):
		return Waiting, fmt.Sprintf("voters %s do not answer; start or reconnect them, or if they are lost for good, keep them off and run %s",
			strings.Join(s.selectAwaitedVoters(absent), ", "), recoverCommand)
	case !s.hasHadHistory():
		return NeedsStart, fmt.Sprintf("no gateway knows a history of it; if the site is new, run `kernwick sites start %s --dir FLEET`, "+
			"and if its gateways have lost their disks, %s", s.Site, recoverCommand)
	case stopped != "":
		return NeedsRecovery, fmt.Sprintf("voters %s have heard of a later or a conflicting history; run %s", stopped, recoverCommand)
	case unusable != "":
		return NeedsRecovery, fmt.Sprintf("voters %s have an empty, copied or damaged disk, and a cold start needs every original one; run %s",
			unusable, recoverCommand)
	}
	if failed := s.selectNames(func(report *Report) bool { return report.IsStorageFailed && slices.Contains(voters, report.Name) }); len(failed) > 0 {
		return Waiting, fmt.Sprintf("the disks of voters %s are full or failing; free space on them or repair them, and it resumes by itself", strings.Join(failed, ", "))
	}
	return Waiting, "its voters have no leader yet; if that lasts, check their disks and that they reach each other"
}
