package engine

// LeavesRoomForRestart is credit.Budget.LeavesRoomForRestart.
func (e *Engine) LeavesRoomForRestart() bool { return e.endpoint.LeavesRoomForRestart() }
