package dial

import "github.com/kernwick/kernwick/internal/base/monotonic"

// GetLeafProofTime calls that method of the endpoint.
func (p *Pool) GetLeafProofTime() monotonic.Time { return p.endpoint.GetLeafProofTime() }

// RequestLeafProof calls that method of the endpoint.
func (p *Pool) RequestLeafProof(now monotonic.Time, maxCount int) {
	p.endpoint.RequestLeafProof(now, maxCount)
}

// GetProvingLinkOpenTime calls that method of the endpoint.
func (p *Pool) GetProvingLinkOpenTime(since monotonic.Time) monotonic.Time {
	return p.endpoint.GetProvingLinkOpenTime(since)
}
