package roster

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// The encoding of a roster has no optional fields, and a relay rejects trailing bytes. The settings are therefore
// split over entries of the token table whose IDs begin with settingsPrefix, which no token ID can contain.
// A relay that does not know settings stores and forwards those entries unchanged. See journal/site-settings.md.
const settingsPrefix = "\x00"

// editsPrefix begins the ID of the entry with Edits. Earlier releases take it for a revoked token.
const editsPrefix = "\x01edits="

// formerStopTimeID is the ID of the entry whose expiry is FormerStopTime.
const formerStopTimeID = "\x01former_stop_time"

// CountTokenEntries returns the length of the encoded token table, which MaxRevokedTokenCount bounds.
func (r *Roster) CountTokenEntries() int {
	return len(r.RevokedTokens) + len(r.encodeSettingsEntries())
}

// encodeSettingsEntries also encodes FormerStopTime and Duplicates, which only a ledger with settings has.
func (r *Roster) encodeSettingsEntries() (entries []RevokedToken) {
	if r.Settings.IsZero() {
		return nil
	}
	if len(r.Edits) > 0 {
		entries = append(entries, RevokedToken{ID: string(r.Edits.appendTo([]byte(editsPrefix)))})
	}
	if r.FormerStopTime > 0 {
		entries = append(entries, RevokedToken{ID: formerStopTimeID, NotAfter: int64(r.FormerStopTime)})
	}
	encoded := r.Settings.appendTo(nil)
	if !r.Duplicates.IsEmpty() {
		encoded = r.Duplicates.Append(encoded)
	}
	for part := range slices.Chunk(encoded, MaxTokenIDLength-len(settingsPrefix)) {
		entries = append(entries, RevokedToken{ID: settingsPrefix + string(part)})
	}
	return entries
}

func (r *Roster) readTokenTable(reader *codec.Reader) {
	var encodedSettings []byte
	for count := reader.Bounded(MaxRevokedTokenCount); count > 0 && reader.Err() == nil; count-- {
		entry := RevokedToken{ID: reader.Text(MaxTokenIDLength), NotAfter: int64(reader.Bounded(math.MaxInt64))}
		switch part, isSettings := strings.CutPrefix(entry.ID, settingsPrefix); {
		case isSettings:
			encodedSettings = append(encodedSettings, part...)
		case strings.HasPrefix(entry.ID, editsPrefix):
			var err error
			if r.Edits, err = decodeEdits([]byte(entry.ID[len(editsPrefix):])); err != nil {
				reader.Fail("edits: " + err.Error())
			}
		case entry.ID == formerStopTimeID && entry.NotAfter > 0:
			r.FormerStopTime = min(time.Duration(entry.NotAfter), 2*MaxStopDuration)
		default:
			r.RevokedTokens = append(r.RevokedTokens, entry)
		}
	}
	if len(encodedSettings) == 0 {
		return
	}
	settingsReader := codec.NewReader(encodedSettings)
	r.Settings = readSettings(&settingsReader)
	if settingsReader.Len() > 0 {
		r.Duplicates = memberset.Read(&settingsReader)
	}
	if err := settingsReader.Finish(); err != nil {
		reader.Fail("settings: " + err.Error())
	}
}

func (s *Settings) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendUint(appendNames(buffer, s.RobotClasses), s.History), s.PositionsNeverLapse)
	buffer = codec.AppendUint(buffer, len(s.Classes))
	for _, name := range s.listClassNames() {
		class := s.Classes[name]
		buffer = codec.AppendBool(codec.AppendBool(codec.AppendBytes(buffer, name), class.ZoneState), class.StopGuarantee != nil)
		if class.StopGuarantee != nil {
			buffer = codec.AppendUint(codec.AppendUint(buffer, class.StopGuarantee.MaxStaleness), class.StopGuarantee.BrakingTime)
		}
	}
	return buffer
}

func readSettings(reader *codec.Reader) Settings {
	settings := Settings{RobotClasses: readNames(reader), History: readDuration(reader), PositionsNeverLapse: reader.Bool()}
	for range reader.Bounded(MaxClassCount) {
		name, class := readName(reader), ClassSettings{ZoneState: reader.Bool()}
		if reader.Bool() {
			class.StopGuarantee = &StopGuarantee{MaxStaleness: readDuration(reader), BrakingTime: readDuration(reader)}
		}
		if settings.Classes == nil {
			settings.Classes = map[string]ClassSettings{}
		}
		settings.Classes[name] = class
	}
	return settings
}

func readDuration(reader *codec.Reader) time.Duration {
	return time.Duration(reader.Bounded(math.MaxInt64))
}
