package wire

import "github.com/kernwick/kernwick/internal/model/codec"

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
}

// RosterVersions is a digest of rosters.
type RosterVersions []RosterVersion

// AppendAs appends the message as TypeRosterVersions or TypeRosterRequest.
func (v RosterVersions) AppendAs(buffer []byte, messageType Type) []byte {
	return appendList(append(buffer, byte(messageType)), v, func(version *RosterVersion, buffer []byte) []byte {
		return codec.AppendUint(codec.AppendBytes(buffer, version.Site), version.Version)
	})
}

// ReadRosterVersions parses a RosterVersions or a RosterRequest.
func ReadRosterVersions(reader *codec.Reader) RosterVersions {
	return readList(reader, func(reader *codec.Reader) RosterVersion {
		return RosterVersion{Site: ReadName(reader), Version: reader.Uint()}
	})
}
