package migration

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
)

// fakeVoters answers the steps of an upgrade with one converted export for each voter.
type fakeVoters struct {
	t       *testing.T
	headers map[string]export.Header
	// uploads has what each voter was given to import.
	uploads  map[string][]byte
	settings protocol.TransferSettings
}

func (v *fakeVoters) encodeExport(voter string) []byte {
	var file bytes.Buffer
	writer, header := export.NewWriter(&file), v.headers[voter]
	header.Site, header.Voters = "s00", []string{"a", "b", "c"}
	writer.WriteRecord(&header)
	// The epoch stands for the ID of the history.
	writer.WriteRecord(&export.Site{Roster: export.Roster{Site: "s00", Version: history.OfTerm(header.Log.Term).BaseRosterVersion(), HistoryID: header.Epoch}})
	if err := writer.Finish(); err != nil {
		v.t.Fatal(err)
	}
	return file.Bytes()
}

func (v *fakeVoters) sendStep(step *protocol.Transfer) (*protocol.TransferResult, error) {
	file := v.encodeExport(step.Gateway)
	result := &protocol.TransferResult{Voter: &protocol.TransferVoter{Report: charter.Report{HasReleasedLog: true, RuleVersion: charter.CurrentRuleVersion, ReleasedStanding: charter.Original}}, Size: uint64(len(file))}
	result.Voter.Settings = v.settings
	switch step.Action {
	case protocol.TransferRead:
		result.Data = file[step.Offset:]
	case protocol.TransferWrite:
		v.uploads[step.Gateway] = append(v.uploads[step.Gateway], step.Data...)
	default:
	}
	return result, nil
}

// prepareUpgrade returns the voter whose export every voter has been given.
func prepareUpgrade(t *testing.T, headers map[string]export.Header, options UpgradeOptions) (source string, err error) {
	voters := &fakeVoters{t: t, headers: headers, uploads: map[string][]byte{}}
	session := &Session{Site: "s00", ID: 1, SendStep: voters.sendStep, Sleep: func(time.Duration) {}, Report: t.Logf}
	if _, err := session.PrepareUpgrade([]string{"a", "b", "c"}, options); err != nil {
		if len(voters.uploads) > 0 {
			t.Errorf("the refused upgrade has given files to %d voters", len(voters.uploads))
		}
		return "", err
	}
	for name := range headers {
		file := voters.encodeExport(name)
		if bytes.Equal(file, voters.uploads["a"]) && bytes.Equal(file, voters.uploads["b"]) && bytes.Equal(file, voters.uploads["c"]) {
			return name, nil
		}
	}
	return "", errors.New("the voters were given different files")
}

func TestLaterTermBeatsALongerLog(t *testing.T) {
	source, err := prepareUpgrade(t, map[string]export.Header{
		"a": {Log: export.LogPosition{Term: 4, Index: 90}},
		"b": {Log: export.LogPosition{Term: 5, Index: 81}},
		"c": {Log: export.LogPosition{Term: 5, Index: 80}},
	}, UpgradeOptions{})
	if source != "b" || err != nil {
		t.Fatalf("the source is %q with the error %v, expected b", source, err)
	}
}

// A voter could diverge during an upgrade between the earlier releases. The new history has one state.
func TestOperatorChoosesBetweenDivergedVoters(t *testing.T) {
	end := export.LogPosition{Term: 5, Index: 80}
	headers := map[string]export.Header{"a": {Log: end, LastNumber: 7}, "b": {Log: end, LastNumber: 8}, "c": {Log: export.LogPosition{Term: 5, Index: 79}}}
	for source, expected := range map[string]string{"": "--source GATEWAY", "c": "is not a voter with the best log"} {
		if _, err := prepareUpgrade(t, headers, UpgradeOptions{Source: source, AcceptsDataLoss: true}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("source %q gives the error %v, expected one with %q", source, err, expected)
		}
	}
	if source, err := prepareUpgrade(t, headers, UpgradeOptions{Source: "b"}); source != "b" || err != nil {
		t.Fatalf("the source is %q with the error %v, expected b", source, err)
	}
}

func TestLongerLogOfAConflictingHistoryIsNotChosenWithoutAnOperator(t *testing.T) {
	term := history.Number(2).BaseTerm()
	headers := map[string]export.Header{
		"a": {Epoch: 1, Log: export.LogPosition{Term: term + 9, Index: 90}},
		"b": {Epoch: 2, Log: export.LogPosition{Term: term + 1, Index: 20}},
		"c": {Epoch: 2, Log: export.LogPosition{Term: term + 1, Index: 21}},
	}
	for expected, options := range map[string]UpgradeOptions{
		"--source GATEWAY":                  {AcceptsDataLoss: true},
		"is not a voter with the best log":  {Source: "b", AcceptsDataLoss: true},
		"another history with the number 2": {Source: "c"},
	} {
		if _, err := prepareUpgrade(t, headers, options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the options %+v give the error %v, expected one with %q", options, err, expected)
		}
	}
	if source, err := prepareUpgrade(t, headers, UpgradeOptions{Source: "c", AcceptsDataLoss: true}); source != "c" || err != nil {
		t.Fatalf("the source is %q with the error %v, expected c", source, err)
	}
}

func TestLogOfAnEarlierHistoryOrWithLostEntriesCountsAsNone(t *testing.T) {
	end := export.LogPosition{Term: history.Number(2).BaseTerm() + 1, Index: 20}
	headers := map[string]export.Header{
		"a": {Epoch: 1, Log: export.LogPosition{Term: history.Number(1).BaseTerm() + 9, Index: 90}},
		"b": {Epoch: 2, Log: end, HasLostEntries: true},
		"c": {Epoch: 2, Log: end},
	}
	if _, err := prepareUpgrade(t, headers, UpgradeOptions{}); !errors.Is(err, ErrDataLoss) || !strings.Contains(err.Error(), "a, b") {
		t.Fatalf("the error is %v, expected a loss on a and b", err)
	}
}

func TestSettingsCombineThoseOfAllVoters(t *testing.T) {
	combined := combineSettings(map[string]*protocol.TransferVoter{
		"a": {Settings: protocol.TransferSettings{RobotClasses: []string{"robot"}, History: time.Hour, MessageCacheBytes: 8}},
		"b": {Settings: protocol.TransferSettings{RobotClasses: []string{"agv", "robot"}, History: time.Minute, MessageCacheBytes: 4}},
	})
	if strings.Join(combined.RobotClasses, ",") != "agv,robot" || combined.History != time.Hour || combined.MessageCacheBytes != 4 {
		t.Fatalf("the settings are %+v", combined)
	}
}

// restoreConvertedLog restores the export of source on the voters a and b, and returns what a has been given.
func restoreConvertedLog(t *testing.T, voters *fakeVoters, source string) *export.Summary {
	voters.t, voters.uploads = t, map[string][]byte{}
	session := &Session{Site: "s00", ID: 1, SendStep: voters.sendStep, Sleep: func(time.Duration) {}, Report: t.Logf}
	if _, err := session.PrepareRestore([]string{"a", "b"}, bytes.NewReader(voters.encodeExport(source))); err != nil {
		t.Fatal(err)
	}
	summary, err := export.Summarize(bytes.NewReader(voters.uploads["a"]))
	if err != nil {
		t.Fatal(err)
	}
	return summary
}

func TestRestoreOfAConvertedLogContinuesTheBestOfItAndTheSurvivors(t *testing.T) {
	voters := &fakeVoters{headers: map[string]export.Header{
		"a": {Log: export.LogPosition{Term: 5, Index: 70}}, "b": {Log: export.LogPosition{Term: 5, Index: 80}}, "c": {Log: export.LogPosition{Term: 5, Index: 90}},
	}}
	for source, expected := range map[string]uint64{"a": 80, "b": 80, "c": 90} {
		if actual := restoreConvertedLog(t, voters, source).Header.Log.Index; actual != expected {
			t.Errorf("the restore of the log of %s ends at index %d, expected %d", source, actual, expected)
		}
	}
}

func TestRestoreOfALedgerWithoutSettingsTakesThoseOfTheVoters(t *testing.T) {
	voters := &fakeVoters{settings: protocol.TransferSettings{RobotClasses: []string{"agv", "robot"}, History: time.Hour}}
	if settings := restoreConvertedLog(t, voters, "a").Roster.Settings; strings.Join(settings.RobotClasses, ",") != "agv,robot" || settings.History != time.Hour {
		t.Errorf("the settings are %+v, expected %+v", settings, voters.settings)
	}
}
