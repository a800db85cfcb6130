package sim

import "github.com/kernwick/kernwick/lab/scenario"

// removeDisabledFaults removes what the product does not support yet.
func removeDisabledFaults(plan *scenario.Plan) { plan.Closures = nil }
