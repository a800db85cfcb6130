package cleaf

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

func TestZoneStateDoesNotWaitForTheTransfersOfManySenders(t *testing.T) {
	t.Parallel()
	program := buildProgram(t, "testdata/replay.c -Wl,--wrap=main")
	findSymptom := func(senderCount int) error {
		var offers [][]byte
		for index := range senderCount {
			offer := wire.Offer{Encoding: wire.Absent, Header: &message.Header{
				ID:       message.ID{Sender: message.Sender(fmt.Sprint("s00/maps-", index)), Serial: message.Serial{Epoch: 1, Sequence: 1}},
				Priority: message.Bulk, MinFormat: message.FormatV1, Size: 4_000_000,
			}}
			offers = append(offers, offer.AppendPrefix(nil))
		}
		directory := t.TempDir()
		arguments := []string{filepath.Join(directory, "messages")}
		for index, encoded := range append(offers, encodeStateOffer(1, zonestate.State{MaxStalenessMS: 2000, Closed: []string{"z01"}}.Encode())) {
			path := filepath.Join(directory, strconv.Itoa(index))
			fleettest.RequireSuccess(t, os.WriteFile(path, encoded, 0o600))
			arguments = append(arguments, path)
		}
		output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		} else if !strings.Contains(string(output), " closed=z01 ") {
			return fmt.Errorf("the leaf drops a zone state beside the transfers of %d senders", senderCount)
		}
		return nil
	}
	fleettest.RequireSuccess(t, findSymptom(20))
	knownbug.ExpectFailure(t, "clients-14", findSymptom(40))
}
