package audit

// Encode returns what VisitEncodedEvents would pass on for a stored event.
func (e *Event) Encode() []byte { return appendCBOR(nil, e) }
