package fsm

import "github.com/kernwick/kernwick/internal/model/message"

func (s *State) beginEpoch(proposed message.Epoch) {
	if s.HasEpoch() {
		return
	}
	s.RecordInheritance()
	// A voter that kept running has measured the outage, but may lack the entry that ended a statement.
	s.LapseDeadlines()
	// If the volumes were rolled back, robots may have leases that this log does not show.
	s.RestartWaits(s.HasHadLease)
	s.setEpoch(max(s.GetMessageEpoch()+1, proposed))
	s.NeedsEpoch = false
	s.finishFounding()
	s.reconcileDuplicates()
	s.evictRefusedMachines()
}

func (s *State) setEpoch(epoch message.Epoch) {
	s.Epoch, s.History.ElectionCount = epoch, 0
	s.RecordEpoch()
	// A robot may hold a later state from a history that is lost.
	s.RepeatState()
	for _, target := range s.Sites {
		target.Feed.SetEpoch(s.Epoch)
		s.Observer.HandleFeedChange(target.Name)
	}
}
