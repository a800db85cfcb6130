package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/kernwick/kernwick/client"
)

func newScannerEnrollment(name string) client.Enrollment {
	return client.Enrollment{Name: name, Class: "scanner", PublicKey: bytes.Repeat([]byte{1}, 32), Labels: map[string]string{"batch": "yes"}}
}

func TestBatchIsAtomicRepeatableAndListsEveryError(t *testing.T) {
	running, _ := startFleet(t)
	var batch []client.Enrollment
	for _, name := range []string{"n0", "n1", "bad name", "n0", "s01-robot-0000", "n5", "n6"} {
		batch = append(batch, newScannerEnrollment(name))
	}
	batch[5].Zones, batch[6].PublicKey = []string{"z09"}, nil
	_, err := running.Client.EnrollMembers(t.Context(), "s00", batch)
	checkEqual(t, "status", client.GetStatusCode(err), http.StatusUnprocessableEntity)
	for index := range batch {
		checkEqual(t, fmt.Sprintf("error of member %d in %q", index, err), strings.Contains(fmt.Sprint(err), fmt.Sprintf("members[%d]", index)), index >= 2)
	}
	before, err := running.Client.GetSite(t.Context(), "s00")
	requireNoError(t, err)
	checkEqual(t, "members after the rejection", before.Members, 7)
	for range 2 {
		list, err := running.Client.EnrollMembers(t.Context(), "s00", batch[:2])
		requireNoError(t, err)
		checkEqual(t, "indexes", []int{list.Members[0].Index, list.Members[1].Index}, []int{7, 8})
	}
	after, err := running.Client.GetSite(t.Context(), "s00")
	requireNoError(t, err)
	checkEqual(t, "roster version", after.RosterVersion, before.RosterVersion+1)

	// Only the ledger knows that the removed robot still blocks its zone.
	_, err = running.Client.RemoveMember(t.Context(), "s00-robot-0002")
	requireNoError(t, err)
	if _, err := running.Client.EnrollMembers(t.Context(), "s00", []client.Enrollment{newScannerEnrollment("n7"), newScannerEnrollment("s00-robot-0002")}); err == nil {
		t.Error("a batch with the name of a blocking robot succeeded")
	}
	list, err := running.Client.ListMembers(t.Context(), "batch")
	requireNoError(t, err)
	checkEqual(t, "enrolled members", len(list.Members), 2)
}

func TestConcurrentBatchesOfTwoSitesNeverShareAName(t *testing.T) {
	running, _ := startFleet(t)
	for round := range 5 {
		name := fmt.Sprint("shared-", round)
		var calls sync.WaitGroup
		for _, site := range []string{"s00", "s01"} {
			calls.Go(func() {
				_, _ = running.Client.EnrollMembers(t.Context(), site, []client.Enrollment{newScannerEnrollment(site + name), newScannerEnrollment(name)})
			})
		}
		calls.Wait()
		list, err := running.Client.ListMembers(t.Context(), "name="+name)
		requireNoError(t, err)
		if len(list.Members) > 1 {
			t.Errorf("%d members have the name %s, expected at most 1", len(list.Members), name)
		}
	}
}
