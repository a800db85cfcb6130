package config

import "testing"

func TestLinkLocalAddressesAreRejected(t *testing.T) {
	for text, isValid := range map[string]bool{"[fe80::1%lo]:7401": false, "[fe80::1]:7401": false, "[2001:db8::1%eth0]:7401": false, "[fd00::1]:7401": true, "[::]:7401": true} {
		if _, err := ParseAddress("address", text); (err == nil) != isValid {
			t.Errorf("the error for %s is %v, expected validity %t", text, err, isValid)
		}
	}
}
