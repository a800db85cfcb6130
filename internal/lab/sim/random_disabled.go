package sim

import (
	"slices"

	"github.com/kernwick/kernwick/internal/lab/scenario"
)

// removeDisabledFaults removes the faults that the product does not survive yet.
func removeDisabledFaults(plan *scenario.Plan) {
	plan.Closures = nil

	plan.Faults = slices.DeleteFunc(plan.Faults, func(event scenario.FaultEvent) bool { return event.Action == scenario.ActionStopClock })

	plan.Faults = slices.DeleteFunc(plan.Faults, func(event scenario.FaultEvent) bool { return event.Action == scenario.ActionClone })
}
