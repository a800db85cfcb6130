package forwarding

import "time"

const (
	// ReportInterval is the period of a gateway's progress reports, and of the tracker's repairs.
	ReportInterval = 200 * time.Millisecond
	// settleTime plus settleRoundTripCount round trips covers a handshake and a slow start. A member's rate means nothing before.
	settleTime           = 2 * ReportInterval
	settleRoundTripCount = 10
	// A member that needs less than minRemainingTime gains nothing from a move.
	minRemainingTime = time.Second
	// reportTimeout is the age of the last report from which an incomplete member counts as receiving nothing.
	reportTimeout = 2 * ReportInterval
	// memberTimeout is the age from which it leaves its tree.
	memberTimeout = 3 * time.Second
	// treeTimeout is how long a tree outlives its last report, for the sites that ask late.
	treeTimeout = 10 * time.Second
)
