package link

// LeavesRoomForRestart is credit.Budget.LeavesRoomForRestart.
func (e *Endpoint) LeavesRoomForRestart() bool { return e.budget.LeavesRoomForRestart() }
