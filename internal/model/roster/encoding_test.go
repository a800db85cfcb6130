package roster

import (
	"encoding/hex"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

func TestRosterKeepsItsBytes(t *testing.T) {
	encoded := &Roster{Site: "s", Version: 2, RevokedTokens: []RevokedToken{{ID: "t"}}, Settings: newGoldenSettings(), FormerStopTime: 5}
	const expected = "00" + "017302000000" + "01017400" +
		"012b020361677605726f626f7480b09dc2df01010203616776010005726f626f74010180a8d6b9078094ebdc03" + "020105" + "00"
	if actual := hex.EncodeToString(encoded.Append(nil)); actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}
}

func TestUnknownFieldIsAnError(t *testing.T) {
	data := (&Roster{Site: "s"}).Append(nil)
	data = append(data[:len(data)-1], 99, 0, endKey)
	if err := new(Roster).Decode(data); err == nil || !strings.Contains(err.Error(), "field 99") {
		t.Errorf("error is %v, expected one that names field 99", err)
	}
}

// Release a102d81a wrote the files. The first has only the fields of 77f2f04, and the second those of 0865a17.
func TestReleasedRostersOpenWholeAndSurviveTheCurrentFormat(t *testing.T) {
	plain := Roster{
		Site: "s", Version: 2, Zones: []string{"z"}, Members: []Member{{Name: "r", Class: "robot"}},
		Voters: []Voter{{Site: "t", Index: 1}}, RevokedTokens: []RevokedToken{{ID: "t", NotAfter: 9}},
	}
	withSettings := plain
	withSettings.Settings, withSettings.Duplicates = newGoldenSettings(), memberset.Of(0)
	for number := range 12 { // The settings span two entries.
		withSettings.Settings.RobotClasses = append(withSettings.Settings.RobotClasses, fmt.Sprint("class-", number))
	}
	withStopTime := withSettings
	withStopTime.FormerStopTime = 3 * time.Second
	for name, expected := range map[string]*Roster{"plain": &plain, "settings": &withSettings, "edits": &withStopTime} {
		data, err := os.ReadFile("testdata/released-" + name + ".roster")
		if err != nil {
			t.Fatal(err)
		}
		released := codec.NewReader(data)
		// A rosters file has no separators, so each format must end where the next roster begins.
		reader := codec.NewReader(append(Read(&released).Append(nil), data...))
		actual := []*Roster{Read(&reader), Read(&reader)}
		if err := reader.Finish(); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if difference := cmp.Diff([]*Roster{expected, expected}, actual, cmpopts.EquateComparable(netip.AddrPort{})); difference != "" {
			t.Errorf("%s differs (-expected +actual):\n%s", name, difference)
		}
	}
}

func TestUnmarshalCBORAcceptsOnlyByteStringsOfDefiniteLength(t *testing.T) {
	data := (&Roster{Site: "s"}).Append(nil)
	length := byte(len(data))
	for _, head := range [][]byte{{0x40 + length}, {0x58, length}, {0x59, 0, length}, {0x5a, 0, 0, 0, length}, {0x5b, 0, 0, 0, 0, 0, 0, 0, length}} {
		var actual Roster
		if err := actual.UnmarshalCBOR(append(head, data...)); err != nil || actual.Site != "s" {
			t.Errorf("head %x gives site %q and error %v, expected site s", head, actual.Site, err)
		}
	}
	for _, head := range []byte{0x60 + length, 0x5f, 0x01} {
		if err := new(Roster).UnmarshalCBOR(append([]byte{head}, data...)); err == nil {
			t.Errorf("head %x gives no error", head)
		}
	}
}
