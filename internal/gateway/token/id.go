package token

import "regexp"

// IDFormat describes the IDs of tokens from `tokens create` and from `init`.
const IDFormat = "26 upper-case letters and digits, or 16 lower-case hexadecimal digits"

var idPattern = regexp.MustCompile(`^([A-Z2-7]{26}|[0-9a-f]{16})$`)

// IsValidID reports whether id has IDFormat.
func IsValidID(id string) bool { return idPattern.MatchString(id) }
