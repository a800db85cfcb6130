package repositorycheck

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/base/testtier"
)

// maxRobotBytes bounds examples/robot, stripped, for linux/amd64.
const maxRobotBytes = 5_750_000

// forbiddenOnDevices maps the import paths that no device program may depend on, subpackages included, to the reason.
var forbiddenOnDevices = map[string]string{
	modulePath + "/internal/ledger":  "only gateways hold or call a ledger; put a shared type in internal/model",
	modulePath + "/internal/relay":   "a leaf serves no other node; put the code in internal/node/relayrole",
	modulePath + "/internal/gateway": "the HTTP API, the dashboard and the fleet's authority belong to gateways and operators",
	modulePath + "/client":           "a device does not call the HTTP API",
	modulePath + "/lab":              "fault injection must not ship on a robot",
	"go.etcd.io/raft":                "only gateways vote",
	"google.golang.org/protobuf":     "only Raft needs it, and its reflection keeps the linker from dropping unused methods",
	"github.com/fxamacker/cbor":      "only ledgers use CBOR; device messages use internal/model/codec",
	"github.com/danielgtaylor/huma":  "only the gateway's API has an OpenAPI description",
	"k8s.io/apimachinery/pkg/labels": "ledgers resolve selectors, so a leaf parses none",
	"k8s.io/klog":                    "nodes log with log/slog",
	"testing":                        "test helpers must not ship",
}

// forbiddenWhenEmbedded is like forbiddenOnDevices, for what only the commands may use.
var forbiddenWhenEmbedded = map[string]string{
	"net/http":                   "an embedded node serves no socket, and HTTP with TLS adds megabytes",
	"github.com/spf13":           "an embedded node has no command line",
	"github.com/VictoriaMetrics": "an embedded node serves no metrics",
}

func checkDependencies(t *testing.T, program string, reasons map[string]string) {
	t.Helper()
	output, err := exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, program).Output()
	testcheck.RequireNoError(t, err)
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		for prefix, reason := range reasons {
			// Index 0 is the importer, whose own imports need no report if it is forbidden itself.
			if index := slices.IndexFunc(paths, func(path string) bool { return strings.HasPrefix(path+"/", prefix+"/") }); index > 0 {
				t.Errorf("%s depends on %s through %s: %s", program, paths[index], paths[0], reason)
			}
		}
	}
}

func TestDeviceProgramsImportOnlyDeviceCode(t *testing.T) {
	t.Chdir(rootDirectory)
	checkDependencies(t, "./cmd/kernwick-device", forbiddenOnDevices)
	checkDependencies(t, "./examples/robot", forbiddenOnDevices)
	checkDependencies(t, "./examples/robot", forbiddenWhenEmbedded)
	checkDependencies(t, "./relay", forbiddenWhenEmbedded)
}

func TestRobotExampleFitsItsSizeLimit(t *testing.T) {
	t.Chdir(rootDirectory)
	testtier.SkipUnlessFull(t)
	path := filepath.Join(t.TempDir(), "robot")
	build := exec.Command("go", "build", "-trimpath", "-ldflags=-s -w", "-o", path, "./examples/robot")
	build.Env = append(os.Environ(), "GOOS=linux", "GOARCH=amd64", "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	info, err := os.Stat(path)
	testcheck.RequireNoError(t, err)
	if info.Size() > maxRobotBytes {
		t.Errorf("examples/robot has %d bytes, expected at most %d", info.Size(), maxRobotBytes)
	}
}
