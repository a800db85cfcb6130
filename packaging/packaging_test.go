package packaging

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
)

// architecture has the names of one target.
type architecture struct {
	name, debianName string
	machine          elf.Machine
}

var architectures = map[string]architecture{
	"amd64": {"amd64", "amd64", elf.EM_X86_64},
	"arm64": {"arm64", "arm64", elf.EM_AARCH64},
	"arm":   {"armv7", "armhf", elf.EM_ARM},
}

// program has what differs between the packages.
type program struct {
	name, ownFile, partialCommand string
	completions                   []string
}

var programs = []program{
	{"kernwick", "alerts.yaml", "members re", []string{"remove", "renew"}},
	{"kernwick-device", "usr/bin/kernwick -> kernwick-device", "bridge m", []string{"mqtt"}},
}

// runCommand fails the test unless the command succeeds and prints each of expectedTexts.
func runCommand(t *testing.T, directory string, commandLine []string, expectedTexts ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), commandLine[0], commandLine[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", commandLine, err, output)
	}
	for _, text := range expectedTexts {
		if !strings.Contains(string(output), text) {
			t.Errorf("%v: output lacks %q:\n%s", commandLine, text, output)
		}
	}
}

func requireProgram(t *testing.T, name string) {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		t.Skip(err)
	}
}

// TestUnpackedRelease builds for this machine, or with KERNWICK_TEST_ALL_ARCHITECTURES for all.
func TestUnpackedRelease(t *testing.T) {
	testtier.SkipUnlessFull(t)
	requireProgram(t, "dpkg-deb")
	for goName, target := range architectures {
		if isNative := goName == runtime.GOARCH; isNative || os.Getenv("KERNWICK_TEST_ALL_ARCHITECTURES") != "" {
			t.Run(target.name, func(t *testing.T) { checkRelease(t, target, isNative) })
		}
	}
}

func checkRelease(t *testing.T, target architecture, isNative bool) {
	directory := t.TempDir()
	runCommand(t, ".", []string{"./build", "v1.2.3-rc.1", directory, target.name})
	for _, expected := range programs {
		t.Run(expected.name, func(t *testing.T) { checkProgram(t, directory, expected, target, isNative) })
	}
	if isNative {
		checkReplacement(t, directory)
	}
}

// checkReplacement installs each package over the other in an empty root. The packages are rebuilt without their scripts, which would change this machine.
func checkReplacement(t *testing.T, directory string) {
	if os.Geteuid() != 0 {
		t.Log("the replacement of one package by the other is not checked, because dpkg needs root")
		return
	}
	runCommand(t, directory, []string{"sh", "-ec", `
		for program in kernwick kernwick-device; do
			rm $program/DEBIAN/p*
			dpkg-deb -Znone --build $program
		done
		mkdir -p system/var/lib/dpkg
		for program in kernwick kernwick-device kernwick; do
			dpkg --root="$PWD/system" --log="$PWD/dpkg.log" --force-depends --install $program.deb
			test "$(system/usr/bin/kernwick version | cut -d' ' -f1)" = $program
			echo "# edited under $program" >>system/etc/default/kernwick
		done
		cat system/etc/default/kernwick`}, "# edited under kernwick\n# edited under kernwick-device\n# edited under kernwick\n")
}

// checkProgram unpacks the package into the subdirectory with its name.
func checkProgram(t *testing.T, directory string, expected program, target architecture, isNative bool) {
	root := expected.name
	binaryPath := root + "/usr/bin/" + expected.name
	run := func(commandLine string, expectedTexts ...string) {
		t.Helper()
		runCommand(t, directory, strings.Fields(commandLine), expectedTexts...)
	}
	archiveName, packageName := expected.name+"_1.2.3-rc.1_linux_"+target.name, expected.name+"_1.2.3-rc.1_"+target.debianName+".deb"
	run("sha256sum --check SHA256SUMS", archiveName, packageName)
	run("dpkg-deb --field "+packageName, "Version: 1.2.3~rc.1\n", "Architecture: "+target.debianName+"\n")
	run("dpkg-deb --contents "+packageName, "-rwxr-xr-x root/root", "sysctl.d/00-kernwick.conf", "etc/default/kernwick",
		"bash-completion/completions/"+expected.name, "_"+expected.name, expected.name+".fish", "docs/operate/operations.md", expected.ownFile)
	run("dpkg-deb --raw-extract " + packageName + " " + root)
	run("tar -xf " + archiveName + ".tar.gz")
	run("cmp " + binaryPath + " " + archiveName + "/" + expected.name)
	run("cat "+root+"/usr/lib/systemd/system/kernwick.service", "ExecStart=/usr/bin/"+expected.name+" node ")
	run("cat "+root+"/usr/lib/systemd/system/kernwick-mqtt-bridge.service", "ExecStart=/usr/bin/"+expected.name+" bridge mqtt ")
	run("bash -n " + root + "/usr/share/bash-completion/completions/" + expected.name)
	for _, script := range []string{"postinst", "prerm", "postrm"} {
		run("sh -n " + root + "/DEBIAN/" + script)
	}
	binary, err := elf.Open(filepath.Join(directory, binaryPath))
	if err != nil {
		t.Fatal(err)
	}
	defer binary.Close()
	if binary.Machine != target.machine || binary.Section(".interp") != nil {
		t.Errorf("machine is %v, expected a static binary for %v", binary.Machine, target.machine)
	}
	if !isNative {
		return
	}
	if expected.name == "kernwick" {
		run("cmp " + root + "/usr/bin/kernwick-convert " + archiveName + "/kernwick-convert")
		run(root+"/usr/bin/kernwick-convert --help", "--data-directory")
	}
	run(binaryPath+" version", expected.name+" v1.2.3-rc.1 ")
	run(binaryPath+" __complete "+expected.partialCommand, expected.completions...)
	t.Run("systemd unit", func(t *testing.T) {
		requireProgram(t, "systemd-analyze")
		// The scale of the threshold is 0 for a full sandbox to 100 for none.
		for _, unit := range []string{"kernwick.service", "kernwick-mqtt-bridge.service"} {
			runCommand(t, directory, strings.Fields("systemd-analyze security --offline=true --threshold=20 "+root+"/usr/lib/systemd/system/"+unit))
		}
	})
}

// TestAlertRules checks the syntax, and which alerts fire. The end-to-end test checks the metric names against a running gateway.
func TestAlertRules(t *testing.T) {
	testtier.SkipUnlessLong(t)
	requireProgram(t, "promtool")
	runCommand(t, ".", strings.Fields("promtool check rules alerts.yaml"), "SUCCESS")
	runCommand(t, "testdata", strings.Fields("promtool test rules alerts_test.yaml"), "SUCCESS")
}
