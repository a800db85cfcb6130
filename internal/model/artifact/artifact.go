// Package artifact has the names of artifacts, and of the messages that carry their versions to devices.
package artifact

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	// senderPrefix begins the name of each sender of an artifact, after the site.
	senderPrefix = "kernwick.artifact."
	// MaxNameLength bounds a Name, which must fit the name of its sender.
	MaxNameLength = message.MaxNameLength - len(senderPrefix)
	// MaxVersionLength bounds the name of a version, so that every subject fits wire format v1.
	MaxVersionLength = 64
)

var versionPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._+-]*$`)

// Name is SITE/NAME. The ledger of SITE, the origin, orders the artifact's changes.
type Name string

// ParseName validates text. NAME has no dot, so that no two artifacts have the same sender.
func ParseName(text string) (Name, error) {
	site, name, found := strings.Cut(text, "/")
	if !found {
		return "", fmt.Errorf("artifact %q must have the form SITE/NAME", text)
	}
	if err := message.ValidateName("site", site); err != nil {
		return "", fmt.Errorf("artifact %q: %w", text, err)
	}
	if message.ValidateName("name", name) != nil || strings.Contains(name, ".") {
		return "", fmt.Errorf("artifact %q must have a name of letters, digits, '-' or '_' that starts and ends with a letter or digit", text)
	}
	if len(text) > MaxNameLength {
		return "", fmt.Errorf("artifact %q has %d bytes, more than the limit of %d", text, len(text), MaxNameLength)
	}
	return Name(text), nil
}

// ValidateVersion returns an error unless version is a valid name of a version.
func ValidateVersion(version string) error {
	if len(version) > MaxVersionLength || !versionPattern.MatchString(version) {
		return fmt.Errorf("version %q must be 1 to %d letters, digits, '.', '_', '+' or '-', and start with a letter or digit", version, MaxVersionLength)
	}
	return nil
}

// Site returns the origin.
func (n Name) Site() string { return message.Sender(n).Site() }

// FormatSubject returns the subject of the messages that carry version.
func (n Name) FormatSubject(version string) string {
	_, name, _ := strings.Cut(string(n), "/")
	return name + "@" + version
}

// GetSender returns the sender with which the ledger of site publishes the artifact to its own members.
func (n Name) GetSender(site string) message.Sender {
	return message.Sender(site + "/" + senderPrefix + strings.Replace(string(n), "/", ".", 1))
}

// IsSender reports whether sender is reserved for an artifact. Only its last message to a device may be offered to that device.
func IsSender(sender message.Sender) bool {
	_, name, _ := strings.Cut(string(sender), "/")
	return strings.HasPrefix(name, senderPrefix)
}

// FindBySender is the inverse of GetSender. It returns "" for any other sender.
func FindBySender(sender message.Sender) Name {
	_, name, _ := strings.Cut(string(sender), "/")
	name, isReserved := strings.CutPrefix(name, senderPrefix)
	separator := strings.LastIndexByte(name, '.')
	if !isReserved || separator < 0 {
		return ""
	}
	return Name(name[:separator] + "/" + name[separator+1:])
}
