package protocol

// RosterCheck asks the ledger of another site whether it has imported rosters. It is answered with Resolved,
// which has only Site, RosterVersion and SiteCount, or with PreconditionFailed.
type RosterCheck struct {
	// MinVersions is by site.
	MinVersions map[string]uint64
}

func (*RosterCheck) isOperation() {}
