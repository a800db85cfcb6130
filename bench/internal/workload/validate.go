package workload

import (
	"errors"
	"fmt"

	"github.com/kernwick/kernwick/bench/internal/link"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

func (w *Workload) validateFleet() error {
	if count := len(w.Scenario.Sites); count != 1 {
		return fmt.Errorf("found %d sites, expected 1", count)
	}
	for _, class := range w.Scenario.Classes {
		if w.IsLossy() && class.MTU != link.MTU {
			return fmt.Errorf("class %s has mtu %d, expected %d", class.Name, class.MTU, link.MTU)
		}
	}
	return nil
}

func (w *Workload) validateFaults() error {
	for _, fault := range w.Scenario.Faults {
		if fault.Action != scenario.ActionPause && fault.Action != scenario.ActionThrottle {
			return fmt.Errorf("the fault at %v has action %s, expected pause or throttle", fault.At, fault.Action)
		}
		if class := w.Scenario.FindClass(fault.Select.Class); class == nil || class.IsRelay {
			return fmt.Errorf("the fault at %v selects class %q, expected a class of leaves", fault.At, fault.Select.Class)
		}
	}
	return nil
}

func (w *Workload) validateTraffic() error {
	if !w.HasPriority(message.Safety) && !w.HasPriority(message.Normal) {
		return errors.New("traffic has no entry of priority safety or normal")
	}
	for _, traffic := range w.Scenario.Traffic {
		if traffic.Operation == scenario.OperationCloseZone {
			return fmt.Errorf("traffic %s has operation %s, expected %s", traffic.Name, traffic.Operation, scenario.OperationPublish)
		}
		if traffic.MinSize != traffic.MaxSize && (traffic.Priority == message.Bulk || !w.IsLossy()) {
			return fmt.Errorf("traffic %s has sizes %d to %d, expected one size for patches and on lossless links", traffic.Name, traffic.MinSize, traffic.MaxSize)
		}
		for _, name := range traffic.Classes {
			if w.Scenario.FindClass(name).MaxFormat < traffic.MinFormat {
				return fmt.Errorf("traffic %s targets class %s, which lacks min_format %d", traffic.Name, name, traffic.MinFormat)
			}
		}
	}
	return nil
}
