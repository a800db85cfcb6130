package consensus

func (m *testMachine) ApplyElection() {}
