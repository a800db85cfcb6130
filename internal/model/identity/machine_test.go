package identity

import "testing"

func TestPlaceholdersAreNoSerialNumbers(t *testing.T) {
	for _, placeholder := range []string{
		"", "\n", "0", "N/A", "none", "03000200-0400-0500-0006-000700080009\n", "{03000200-0400-0500-0006-000700080009}",
		"00000000-0000-0000-0000-000000000000", "ffffffff-ffff-ffff-ffff-ffffffffffff", "FFFFFFFF-FFFF-0000-0000-000000000000",
		"0000000000000000\x00", "0x00000000", "XXXXXXXX", "to be filled by o.e.m.", "Default string", "0123456789",
		"03020100-0504-0706-0809-0a0b0c0d0e0f", "10000000-0000-8000-0040-000000000000", "fefefefe-fefe-fefe-fefe-fefefefefefe",
		"00:00:00:00:00:00", "ff:ff:ff:ff:ff:ff", "02:42:ac:11:00:02", "7A-11-5C-90-3B-E1",
	} {
		if ValidateSerialNumber(placeholder) == nil {
			t.Errorf("%q is accepted", placeholder)
		}
	}
	for _, serialNumber := range []string{"4c4c4544-0042-3510-8052-b4c04f4e3532", "00000000a3f1c29e", "dc:a6:32:01:9b:4f", "1421021012345", "SN-4711"} {
		if err := ValidateSerialNumber(serialNumber); err != nil {
			t.Errorf("%q is refused: %v", serialNumber, err)
		}
	}
}

func TestHashOfAPlaceholderIsRecognized(t *testing.T) {
	key := PublicKey{1}
	for serialNumber, expected := range map[string]bool{
		"03000200-0400-0500-0006-000700080009\n": true, "ffffffff-ffff-ffff-ffff-ffffffffffff": true, "0000000000000000": true,
		"Default string": true, "00000000a3f1c29e": false,
	} {
		if actual := IsPlaceholderMachineID(key, ComputeMachineID(key, serialNumber)); actual != expected {
			t.Errorf("IsPlaceholderMachineID is %t for %q, expected %t", actual, serialNumber, expected)
		}
	}
}
