package overlay

import "github.com/kernwick/kernwick/internal/model/wire"

// HasRoute reports whether this relay has a path to a gateway that can supply any feed.
func (o *Overlay) HasRoute() bool { return o.repair.routes.Quality() != wire.RouteNone }
