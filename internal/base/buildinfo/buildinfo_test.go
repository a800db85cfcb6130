package buildinfo

import (
	"runtime/debug"
	"testing"
)

func TestEmbeddedNodeReportsTheVersionOfItsModule(t *testing.T) {
	info := &debug.BuildInfo{Main: debug.Module{Path: "example.com/robot", Version: "v9.0.0"}, Deps: []*debug.Module{{Path: modulePath, Version: "v1.1.0"}}}
	if version := findModuleVersion(info); version != "v1.1.0" {
		t.Errorf("version is %q, expected v1.1.0", version)
	}
}
