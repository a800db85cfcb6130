package roster

import (
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Fleet directories and gateways have rosters that the releases 77f2f04, 0865a17 and a102d81a wrote. That format has only
// the required fields, and stores the others as revoked tokens with IDs that no token can have. Nothing writes it any more.
const (
	// releasedSettingsPrefix precedes each part of the settings and the duplicates.
	releasedSettingsPrefix = "\x00"
	releasedEditsPrefix    = "\x01edits="
	// releasedStopTimeID is the ID of the entry whose expiry is FormerStopTime.
	releasedStopTimeID = "\x01former_stop_time"
)

func readReleasedFormat(reader *codec.Reader) *Roster {
	r := readRequiredFields(reader)
	entries := r.RevokedTokens
	r.RevokedTokens = nil
	var encodedSettings []byte
	for _, entry := range entries {
		switch part, isSettings := strings.CutPrefix(entry.ID, releasedSettingsPrefix); {
		case isSettings:
			encodedSettings = append(encodedSettings, part...)
		case strings.HasPrefix(entry.ID, releasedEditsPrefix):
			// They ordered the rosters of histories that have all ended.
		case entry.ID == releasedStopTimeID:
			r.FormerStopTime = min(time.Duration(entry.NotAfter), 2*MaxStopDuration)
		default:
			r.RevokedTokens = append(r.RevokedTokens, entry)
		}
	}
	if len(encodedSettings) == 0 {
		return r
	}
	settingsReader := codec.NewReader(encodedSettings)
	r.Settings = readSettings(&settingsReader)
	if settingsReader.Len() > 0 {
		r.Duplicates = memberset.Read(&settingsReader)
	}
	if err := settingsReader.Finish(); err != nil {
		reader.Fail("settings: " + err.Error())
	}
	return r
}
