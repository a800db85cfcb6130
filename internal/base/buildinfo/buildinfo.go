// Package buildinfo identifies the Kernwick code in the running program.
package buildinfo

import (
	"cmp"
	"runtime/debug"
	"sync"
)

const (
	modulePath = "github.com/kernwick/kernwick"
	// developmentVersion is what the Go toolchain calls a module without a version.
	developmentVersion = "(devel)"
)

// releaseVersion is set by packaging/build through the linker.
var releaseVersion string

var getVersion = sync.OnceValue(func() string {
	info, _ := debug.ReadBuildInfo()
	return cmp.Or(releaseVersion, findModuleVersion(info), developmentVersion)
})

// GetVersion returns the version of Kernwick, also in a program that embeds a node. It is never empty.
func GetVersion() string { return getVersion() }

func findModuleVersion(info *debug.BuildInfo) string {
	if info == nil {
		return ""
	}
	for _, module := range append(info.Deps, &info.Main) {
		if module.Path == modulePath {
			return cmp.Or(module.Replace, module).Version
		}
	}
	return ""
}
