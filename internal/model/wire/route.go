package wire

import (
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// RouteQuality orders routes by what they can carry.
type RouteQuality uint8

const (
	// RouteNone reaches no gateway, or only one that has no link to another.
	RouteNone RouteQuality = iota
	// RouteToGateways reaches gateways that know no leader of the site's ledger. It can carry the feeds of other sites.
	RouteToGateways
	// RouteThroughGateway reaches the leader through the detour of a gateway. It carries no registrations and no ages.
	RouteThroughGateway
	// RouteToLeader carries everything.
	RouteToLeader
)

// Route is a relay's path to the ledger of its site. It is sent to each neighbor in that site.
type Route struct {
	Quality RouteQuality
	// Path has the members from the first gateway to the sender. It is empty for RouteNone.
	Path []memberset.Index
}

// Append appends the message.
func (r Route) Append(buffer []byte) []byte {
	return appendList(append(buffer, byte(TypeRoute), byte(r.Quality)), r.Path, func(member *memberset.Index, buffer []byte) []byte {
		return codec.AppendUint(buffer, *member)
	})
}

// ReadRoute parses a Route.
func ReadRoute(reader *codec.Reader) Route {
	return Route{
		Quality: RouteQuality(reader.Bounded(uint64(RouteToLeader))),
		Path: readBoundedList(reader, int(memberset.MaxIndex), func(reader *codec.Reader) memberset.Index {
			return memberset.Index(reader.Bounded(uint64(memberset.MaxIndex)))
		}),
	}
}
