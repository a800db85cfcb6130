package voterrecord

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// A replica's Raft log, snapshot and pages lie below a prefix, the log's name. The charter file says which log is the
// live one and to which history it belongs, so one atomic replacement of that file moves a log aside.
const (
	charterFileName  = "charter"
	logNamePrefix    = "log"
	importNamePrefix = "import"
	LogSeparator     = "~"
	// numberFilePrefix and a value of Record.LogCount name an empty file of each import that a charter has adopted.
	numberFilePrefix = "number"
	// maxSupersededLogCount bounds the logs that a voter keeps for an investigation.
	maxSupersededLogCount = 3
)

// logNameSuffix ends the name of each log of the current rule version, which is thus known without the charter file.
// The names of version 1 have no suffix.
var logNameSuffix = "v" + strconv.Itoa(int(charter.CurrentRuleVersion))

var errCharterCorrupt = errors.New("the charter file is corrupt")

// versionedRecord is the encoding of a charter file. Version 1 stored the bare Record, and cannot decode this.
type versionedRecord struct {
	_           struct{} `cbor:",toarray"`
	RuleVersion charter.RuleVersion
	Record      Record
}

// Record is the content of the charter file. Its transitions are pure. Its logs have the current rule version.
type Record struct {
	Standing charter.Standing `cbor:"1,keyasint,omitempty"`
	// Charter is complete while Standing is Founding. Otherwise only History is certain to be set. It is zero with NoLog.
	Charter charter.Charter `cbor:"2,keyasint,omitzero"`
	// Latest is the history with the highest number that the voter has heard of. Its ID is 0 if two have that number.
	// Invariant: it equals Charter.History unless Standing is NoLog or Stopped.
	Latest history.Identity `cbor:"3,keyasint,omitzero"`
	// LogName is empty with NoLog.
	LogName string `cbor:"4,keyasint,omitempty"`
	// SupersededLogs names the logs that were moved aside, oldest first.
	SupersededLogs []string `cbor:"5,keyasint,omitempty"`
	// LogCount is the number of the last log that was created or adopted.
	LogCount int `cbor:"6,keyasint,omitempty"`
	// ListedVersion is that of a roster that lists this voter. An earlier one without it is no demotion.
	ListedVersion uint64 `cbor:"7,keyasint,omitempty"`
	// Released is the last record of rule version 1, which tells the converter what to export. It is nil once those logs
	// are deleted, and is replaced, never modified.
	Released *Record `cbor:"8,keyasint,omitempty"`
}

// TakesPart reports whether the voter exchanges Raft messages with the other voters of its history.
func (v Record) TakesPart() bool {
	return v.Standing != charter.NoLog && v.Standing != charter.Stopped
}

// WithObserved returns the record after evidence that other exists. A later or a conflicting history stops the voter.
func (v Record) WithObserved(other history.Identity) Record {
	switch other.RelateTo(v.Latest) {
	case history.Later:
		v.Latest = other
	case history.Conflicting:
		v.Latest.ID = 0
	default:
		return v
	}
	if v.TakesPart() {
		v = v.WithStanding(charter.Stopped)
	}
	return v
}

// WithStanding drops the parts of the charter that only a founding needs.
func (v Record) WithStanding(standing charter.Standing) Record {
	v.Standing = standing
	v.Charter = charter.Charter{History: v.Charter.History, Kind: v.Charter.Kind, Base: v.Charter.Base}
	return v
}

// WithoutLog returns the record of a voter that has given up its log, which stays on the disk if isKept.
func (v Record) WithoutLog(isKept bool) Record {
	if isKept && v.LogName != "" {
		kept := v.SupersededLogs[max(len(v.SupersededLogs)+1-maxSupersededLogCount, 0):]
		v.SupersededLogs = append(slices.Clip(kept), v.LogName)
	}
	v.Standing, v.Charter, v.LogName = charter.NoLog, charter.Charter{}, ""
	return v
}

func (v Record) withNewLog() Record {
	v.LogCount++
	v.LogName = FormatLogName(v.LogCount)
	return v
}

// WithJoined returns the record of a voter without a log that follows the leader of v.Latest.
func (v Record) WithJoined(listedVersion uint64) Record {
	v.Standing, v.Charter, v.ListedVersion = charter.Joining, charter.Charter{History: v.Latest}, listedVersion
	return v.withNewLog()
}

// WithAccepted returns the record of one of the first voters of accepted.
func (v Record) WithAccepted(accepted *charter.Charter, keepsLog bool) Record {
	switch {
	case accepted.ImportID != 0 && v.LogName != FormatImportName(accepted.ImportID):
		v = v.WithoutLog(true)
		v.LogName, v.LogCount = FormatImportName(accepted.ImportID), v.LogCount+1
	case accepted.ImportID == 0 && (!keepsLog || v.LogName == ""):
		v = v.WithoutLog(true).withNewLog()
	}
	v.Standing, v.Charter, v.Latest = charter.Founding, *accepted, accepted.History
	v.ListedVersion = accepted.History.Number.BaseRosterVersion()
	return v
}

// ListLogs returns the names of the logs that must stay on the disk. The live one is last, and may be empty.
func (v Record) ListLogs() []string { return append(slices.Clip(v.SupersededLogs), v.LogName) }

// FormatImportName returns the name of the log that an import creates.
func FormatImportName(importID uint64) string {
	return fmt.Sprintf("%s%016x%s", importNamePrefix, importID, logNameSuffix)
}

// FormatLogName returns the name of the log that a voter creates as its logCount-th.
func FormatLogName(logCount int) string {
	return logNamePrefix + strconv.Itoa(logCount) + logNameSuffix
}

// SelectLog returns the part of a replica's files that holds one log.
func SelectLog(files store.FS, logName string) store.FS {
	return store.WithPrefix(files, logName+LogSeparator)
}

// Read returns the record of a replica's files, which have names. If the charter file is damaged, the
// record keeps the last log as that of an unknown history, from which an operator can still recover.
func Read(files store.FS, names []string) (record Record, err error) {
	content, err := store.ReadFile(files, charterFileName)
	if err == nil {
		encoded := content[min(len(message.Digest{}), len(content)):]
		if digest := message.ComputeDigest(encoded); bytes.HasPrefix(content, digest[:]) {
			return decodeRecord(encoded, names)
		}
		err = errCharterCorrupt
	}
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errCharterCorrupt) && !store.IsMediaError(err) {
		return record, fmt.Errorf("read the charter: %w", err)
	}
	record = findLastLog(names, logNameSuffix)
	if released := findLastLog(names, ""); released.LogName != "" {
		record.Released = &released
	} else if index := slices.IndexFunc(names, isReleasedImport); index >= 0 {
		// Version 1 numbered no import, so the converter chooses among them.
		logName, _, _ := strings.Cut(names[index], LogSeparator)
		record.Released = &Record{Standing: charter.Stopped, LogName: logName}
	}
	return record, nil
}

func decodeRecord(encoded []byte, names []string) (record Record, err error) {
	var versioned versionedRecord
	switch err = protocol.UnmarshalCBOR(encoded, &versioned); versioned.RuleVersion {
	case charter.CurrentRuleVersion:
		record = versioned.Record
	case 0:
		var released Record
		err = protocol.UnmarshalCBOR(encoded, &released)
		record = Record{Latest: released.Latest, Released: &released}
	default:
		err = fmt.Errorf("the charter has rule version %d, and this release has only version %d; install the later release again",
			versioned.RuleVersion, charter.CurrentRuleVersion)
	}
	if !slices.ContainsFunc(names, IsReleasedFile) {
		record.Released = nil
	}
	return record, err
}

// findLastLog returns the record of the log whose name has suffix, and whose name or number file has the highest number.
func findLastLog(names []string, suffix string) (record Record) {
	for _, name := range names {
		logName, fileName, _ := strings.Cut(name, LogSeparator)
		text, hasSuffix := strings.CutSuffix(strings.TrimPrefix(logName, logNamePrefix), suffix)
		if number, isNumberFile := strings.CutPrefix(fileName, numberFilePrefix); isNumberFile && suffix != "" {
			text = number
		}
		if count, err := strconv.Atoi(text); err == nil && hasSuffix && count > record.LogCount {
			record = Record{Standing: charter.Stopped, LogName: logName, LogCount: count}
		}
	}
	return record
}

// Write durably replaces the charter file, and then deletes the logs of previous that record has dropped.
func Write(files store.FS, record, previous Record) error {
	encoded := protocol.EncodeCBOR(&versionedRecord{RuleVersion: charter.CurrentRuleVersion, Record: record})
	digest := message.ComputeDigest(encoded)
	if err := store.ReplaceFile(files, charterFileName, append(digest[:], encoded...)); err != nil {
		return err
	}
	// A crash before this leaves the standing Founding, whose end repeats it.
	if strings.HasPrefix(record.LogName, importNamePrefix) && (record.Standing == charter.Founding || previous.Standing == charter.Founding) {
		if err := store.ReplaceFile(SelectLog(files, record.LogName), numberFilePrefix+strconv.Itoa(record.LogCount), nil); err != nil {
			return err
		}
	}
	for _, logName := range previous.ListLogs() {
		if logName == "" || slices.Contains(record.ListLogs(), logName) {
			continue
		}
		dropped := SelectLog(files, logName)
		names, err := dropped.List()
		for _, name := range names {
			err = errors.Join(err, dropped.Remove(name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
