package router

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/clock"
)

var _ clock.LeafLinks = (*hostedLedger)(nil)

func (h *hostedLedger) GetLeafProofTime() monotonic.Time {
	return h.router.config.Pool.GetLeafProofTime()
}

func (h *hostedLedger) RequestLeafProof(now monotonic.Time, maxCount int) {
	h.router.config.Pool.RequestLeafProof(now, maxCount)
}

func (h *hostedLedger) GetProvingLinkOpenTime(since monotonic.Time) monotonic.Time {
	return h.router.config.Pool.GetProvingLinkOpenTime(since)
}
