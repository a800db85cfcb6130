package roster

import (
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/model/codec"
)

// The flags of a class. Stored rosters have them, so their values never change.
const (
	zoneStateFlag = 1 << iota
	zonesOnlyFlag
	reportsPositionFlag
)

func (c ClassSettings) getFlags() (flags uint64) {
	if c.ZoneState {
		flags |= zoneStateFlag
	}
	if c.ZonesOnly {
		flags |= zonesOnlyFlag
	}
	if c.ReportsPosition {
		flags |= reportsPositionFlag
	}
	return flags
}

func (s *Settings) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendUint(appendNames(buffer, s.RobotClasses), s.History), s.PositionsNeverLapse)
	buffer = codec.AppendUint(buffer, len(s.Classes))
	for _, name := range s.listClassNames() {
		class := s.Classes[name]
		buffer = codec.AppendBool(codec.AppendUint(codec.AppendBytes(buffer, name), class.getFlags()), class.StopGuarantee != nil)
		if class.StopGuarantee != nil {
			buffer = codec.AppendUint(codec.AppendUint(buffer, class.StopGuarantee.MaxStaleness), class.StopGuarantee.BrakingTime)
		}
	}
	return buffer
}

func readSettings(reader *codec.Reader) Settings {
	settings := Settings{RobotClasses: readNames(reader), History: readDuration(reader), PositionsNeverLapse: reader.Bool()}
	for range reader.Bounded(MaxClassCount) {
		name, flags := readName(reader), reader.Bounded(zoneStateFlag|zonesOnlyFlag|reportsPositionFlag)
		class := ClassSettings{ZoneState: flags&zoneStateFlag != 0, ZonesOnly: flags&zonesOnlyFlag != 0, ReportsPosition: flags&reportsPositionFlag != 0}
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
