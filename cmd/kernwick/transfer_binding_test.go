package main

import (
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
)

func TestTransferMovesTheRecordedBinding(t *testing.T) {
	const name = "s00-scanner-0000"
	o := startOperator(t)
	o.StopNode(name)
	o.runCommand("members bind "+name+" --machine SN-OLD-4711 --dir "+o.Directory, 0)
	o.runCommand("members transfer "+name+" --site s01 --off-site --dir "+o.Directory, 0)
	for site, expectedCount := range map[string]int{"s00": 0, "s01": 1} {
		if bindings, err := fleet.LoadBindings(o.Directory, site); err != nil || len(bindings) != expectedCount {
			t.Errorf("the directory has the bindings %v for site %s with the error %v, expected %d", bindings, site, err, expectedCount)
		}
	}
}
