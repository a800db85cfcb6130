package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kernwick/kernwick/internal/model/identity"
)

// serialNumberPaths ends with the file that only root can read, so that a change of user never yields a different ID.
var serialNumberPaths = []string{"/sys/firmware/devicetree/base/serial-number", "/sys/class/dmi/id/product_uuid"}

// permanentAddressType is the addr_assign_type of a network interface whose MAC address is burned in.
const permanentAddressType = "0"

// errNoMachineID means that the node runs without a machine ID.
var errNoMachineID = errors.New("this node has no machine ID, so its key cannot be bound; set machine_id_file to a file with the hardware's serial number")

// readMachineID returns the ID for the file at configuredPath, or else for the first usable one of defaultPaths.
// If there is none, the error wraps errNoMachineID and has the reasons, unless configuredPath cannot be read.
func readMachineID(key identity.PublicKey, configuredPath string, defaultPaths []string) (uint64, error) {
	paths, reasons := defaultPaths, errNoMachineID
	if configuredPath != "" {
		paths = []string{configuredPath}
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil && configuredPath != "" {
			return 0, fmt.Errorf("machine_id_file: %w", err)
		}
		if err == nil {
			err = checkSerialNumber(path, identity.TrimSerialNumber(string(content)))
		}
		if err == nil {
			return identity.ComputeMachineID(key, string(content)), nil
		}
		reasons = fmt.Errorf("%w; %w", reasons, err)
	}
	return 0, reasons
}

// checkSerialNumber also consults the kernel if path is the address of a network interface.
func checkSerialNumber(path, serialNumber string) error {
	if err := identity.ValidateSerialNumber(serialNumber); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil || filepath.Base(resolved) != "address" {
		return err
	}
	addressType, err := os.ReadFile(filepath.Join(filepath.Dir(resolved), "addr_assign_type"))
	switch text := identity.TrimSerialNumber(string(addressType)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && text != permanentAddressType:
		return fmt.Errorf("%s is a generated MAC address (addr_assign_type %s), which the clones of an image can share", path, text)
	}
	return err
}
