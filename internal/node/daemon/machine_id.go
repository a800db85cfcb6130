package daemon

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"

	"github.com/kernwick/kernwick/internal/model/identity"
)

// serialNumberPaths ends with the file that only root can read, so that a change of user never yields a different ID.
var serialNumberPaths = []string{"/sys/firmware/devicetree/base/serial-number", "/sys/class/dmi/id/product_uuid"}

// readMachineID returns a hash of the file at configuredPath, or else of the first readable one of defaultPaths.
// It returns zero if that file is empty or there is none. A handshake request is not encrypted, so the hash includes key.
func readMachineID(key identity.PublicKey, configuredPath string, defaultPaths []string) (uint64, error) {
	paths := defaultPaths
	if configuredPath != "" {
		paths = []string{configuredPath}
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil && configuredPath != "" {
			return 0, fmt.Errorf("machine_id_file: %w", err)
		}
		if serialNumber := bytes.Trim(content, "\x00 \t\r\n"); len(serialNumber) > 0 {
			digest := sha256.Sum256(append(key[:], serialNumber...))
			return max(binary.BigEndian.Uint64(digest[:]), identity.NoMachineID+1), nil
		}
	}
	return 0, nil
}
