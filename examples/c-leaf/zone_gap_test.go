package cleaf

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

func encodeStateOffer(sequence uint64, payload []byte) []byte {
	offer := wire.Offer{Encoding: wire.Plain, Payload: payload, Header: &message.Header{
		ID:       message.ID{Sender: zonestate.GetStateSender("s00"), Serial: message.Serial{Epoch: 1, Sequence: sequence}},
		Priority: message.Safety, MinFormat: message.FormatV1, Size: uint32(len(payload)), Digest: message.ComputeDigest(payload),
	}}
	if sequence > 1 {
		offer.Previous = message.Serial{Epoch: 1, Sequence: sequence - 1}
	}
	return append(offer.AppendPrefix(nil), payload...)
}

// A gateway sends the next state right after a gap, so the test passes the messages to the leaf's inbox itself.
func TestLeafKeepsTheLastZoneStateWithoutValidityAfterAGapOrARefusal(t *testing.T) {
	t.Parallel()
	program, directory := buildProgram(t, "testdata/replay.c -Wl,--wrap=main"), t.TempDir()
	gap := wire.Gap{Previous: message.Serial{Epoch: 1, Sequence: 1}, Sender: zonestate.GetStateSender("s00"), Epoch: 1, First: 2, Last: 2}
	arguments := []string{filepath.Join(directory, "messages")}
	for index, encoded := range [][]byte{
		encodeStateOffer(1, zonestate.State{MaxStalenessMS: 2000, Closed: []string{"z01"}}.Encode()),
		gap.Append(nil),
		encodeStateOffer(3, zonestate.State{MaxStalenessMS: 2000, Closed: []string{"z02"}}.Encode()),
		encodeStateOffer(4, []byte("malformed")),
	} {
		path := filepath.Join(directory, strconv.Itoa(index))
		fleettest.RequireSuccess(t, os.WriteFile(path, encoded, 0o600))
		arguments = append(arguments, path)
	}
	output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	var actual []string
	for line := range strings.Lines(string(output)) {
		if strings.HasPrefix(line, "zones ") {
			// The last digit of the state's name is its sequence.
			actual = append(actual, strings.TrimSpace(line[strings.Index(line, " closed=")-1:]))
		}
	}
	expected := []string{
		"1 closed=z01 valid_until_ms=3000", "1 closed=z01 valid_until_ms=0",
		"3 closed=z02 valid_until_ms=5000", "3 closed=z02 valid_until_ms=0",
	}
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("output = %s with error %v, expected the states %q", output, err, expected)
	}
}
