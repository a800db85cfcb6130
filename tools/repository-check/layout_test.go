// Package repositorycheck tests the repository itself: the layers of its imports, what a device links, and the manual.
package repositorycheck

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testcheck"
)

const modulePath, rootDirectory = "github.com/kernwick/kernwick", "../.."

// layers lists directories from the top. A package belongs to the longest one that contains it,
// and may import only its own layer and those below. docs/internals/architecture.md describes them.
var layers = [][]string{
	{"cmd", "e2e", "examples", "packaging", "tools"},
	{"lab"},
	{"internal/device/local", "internal/device/mqttbridge", "internal/device/spool"},
	{".", "relay", "internal/gateway"},
	{"client"},
	{"internal/node"},
	{"internal/ledger"},
	{"internal/relay"},
	{"internal/device"},
	{"internal/transport"},
	{"internal/storage"},
	{"internal/model"},
	{"internal/base"},
}

func findLayer(t *testing.T, importPath string) (layerIndex int) {
	path, matchLength := strings.TrimPrefix(importPath, modulePath+"/"), 0
	if importPath == modulePath {
		path = "."
	}
	for index, directories := range layers {
		for _, directory := range directories {
			if len(directory) > matchLength && strings.HasPrefix(path+"/", directory+"/") {
				layerIndex, matchLength = index, len(directory)
			}
		}
	}
	if matchLength == 0 {
		t.Errorf("package %s is in no layer", path)
	}
	return layerIndex
}

func TestImportsPointDownward(t *testing.T) {
	t.Chdir(rootDirectory)
	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output()
	testcheck.RequireNoError(t, err)
	for line := range strings.Lines(string(output)) {
		paths := slices.DeleteFunc(strings.Fields(line), func(path string) bool { return !strings.HasPrefix(path, modulePath) })
		importerLayer := findLayer(t, paths[0])
		for _, imported := range paths[1:] {
			if findLayer(t, imported) < importerLayer {
				t.Errorf("%s imports %s, which is in a higher layer", paths[0], imported)
			}
		}
	}
}
