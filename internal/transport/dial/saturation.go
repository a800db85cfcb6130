package dial

import "time"

// GetSafetySaturationTime is link.Endpoint.GetSafetySaturationTime.
func (p *Pool) GetSafetySaturationTime() time.Duration { return p.endpoint.GetSafetySaturationTime() }
