package protocol

import "slices"

// HasSameClearances compares two responses to equal watches of a clearance or a zone list, apart from their validity.
func (r *Response) HasSameClearances(other *Response) bool {
	if r.Clearance != nil {
		return r.Clearance.HasSameResult(other.Clearance)
	}
	return slices.EqualFunc(r.Zones.Zones, other.Zones.Zones, func(a, b Clearance) bool { return a.HasSameResult(&b) })
}

// WithHeartbeat returns a copy of a response to such a watch, for a recipient to whom it is or is not a repetition.
func (r *Response) WithHeartbeat(isHeartbeat bool) *Response {
	response := *r
	if r.Clearance != nil {
		response.Clearance = new(*r.Clearance)
		response.Clearance.IsHeartbeat = isHeartbeat
	} else {
		response.Zones = new(*r.Zones)
		response.Zones.IsHeartbeat = isHeartbeat
	}
	return &response
}
