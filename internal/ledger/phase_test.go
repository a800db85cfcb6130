package ledger

func (c *testCluster) getPhase() PhaseStatus { return c.getHealth().Phase }

// newResume takes its ticket now.
func (c *testCluster) newResume(absent ...string) *Request {
	leader := c.waitForLeader()
	issued := leader.replica.state.issueTicket(leader.replica.clock.getUpper(leader.getTime()))
	return &Request{Caller: "operator", Ticket: issued, Operation: &Resume{Absent: absent}}
}

// resumeSite waits for what needs only time.
func (c *testCluster) resumeSite(absent ...string) {
	c.t.Helper()
	c.runFor(c.getPhase().RemainingWait + 2*tickDelay)
	c.mustCall(c.newResume(absent...))
}
