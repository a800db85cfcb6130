package wire

import (
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/history"
)

// Messages that spread rosters between relays. A RosterRequest has the layout
// of RosterVersions and lists what its sender has. A Roster is an encoded roster.
const (
	TypeRosterVersions Type = iota + 96
	TypeRosterRequest
	TypeRoster
)

// RosterVersion is the version of the roster of Site. Zero means none.
type RosterVersion struct {
	Site    string
	Version uint64
	// HistoryID is encoded only if Version has a history number. It is 0 if two histories have that number.
	HistoryID history.ID
}

// History returns the history that wrote the roster.
func (v *RosterVersion) History() history.Identity {
	return history.Identity{Number: history.OfRosterVersion(v.Version), ID: v.HistoryID}
}

// RosterVersions is a digest of rosters.
type RosterVersions []RosterVersion

// AppendAs appends the message as TypeRosterVersions or TypeRosterRequest.
func (v RosterVersions) AppendAs(buffer []byte, messageType Type) []byte {
	return appendList(append(buffer, byte(messageType)), v, func(version *RosterVersion, buffer []byte) []byte {
		buffer = codec.AppendUint(codec.AppendBytes(buffer, version.Site), version.Version)
		if version.History().Number == 0 {
			return buffer
		}
		return codec.AppendUint(buffer, uint64(version.HistoryID))
	})
}

// ReadRosterVersions parses a RosterVersions or a RosterRequest.
func ReadRosterVersions(reader *codec.Reader) RosterVersions {
	return readList(reader, func(reader *codec.Reader) RosterVersion {
		version := RosterVersion{Site: ReadName(reader), Version: reader.Uint()}
		if version.History().Number != 0 {
			version.HistoryID = history.ID(reader.Uint())
		}
		return version
	})
}
