package engine

import (
	"log/slog"
	"net/netip"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/namedlog"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestStoredRelayListAppliesUntilTheConfigurationChanges(t *testing.T) {
	buildRelay := func(name string, weight uint64) wire.RelayAddress {
		return wire.RelayAddress{Name: name, Address: netip.MustParseAddrPort("192.0.2.1:7400"), Weight: weight}
	}
	disk := store.NewMemFS()
	// restart calls use with the open log and its contents, and returns once the log is durable.
	restart := func(use func(files *namedlog.Log, stored [][]byte)) {
		var jobs []job.Job
		files, stored, err := namedlog.Open(store.Config{FS: disk, Submit: func(submitted job.Job) { jobs = append(jobs, submitted) }})
		if err != nil {
			t.Fatal(err)
		}
		use(files, stored)
		for files.Advance(1); len(jobs) > 0; files.Advance(1) {
			jobs[0].Run()
			jobs[0].Finish(1)
			jobs = jobs[1:]
		}
		if err := files.Close(); err != nil {
			t.Fatal(err)
		}
	}
	restart(func(files *namedlog.Log, _ [][]byte) { // The format of the releases up to 0.3.0.
		files.Put("relays", wire.RelayList{Version: 7, Relays: []wire.RelayAddress{buildRelay("learned", 1), buildRelay("fallback", 0)}}.Append(nil))
	})
	for index, start := range []struct{ configured, expected string }{{"original", "learned"}, {"original", "learned"}, {"edited", "edited"}, {"edited", "edited"}} {
		restart(func(files *namedlog.Log, stored [][]byte) {
			config := Config{Relays: []wire.RelayAddress{buildRelay(start.configured, 1)}, Logger: slog.New(slog.DiscardHandler)}
			leaf := &leafRole{engine: &Engine{config: config}, files: files, relays: wire.RelayList{Relays: config.Relays}}
			if err := leaf.restoreRelayList(stored[len(stored)-1]); err != nil {
				t.Fatal(err)
			}
			var names []string
			for _, relay := range leaf.relays.Relays {
				names = append(names, relay.Name)
			}
			if difference := cmp.Diff([]string{start.expected, "fallback"}, names); difference != "" {
				t.Errorf("relays of start %d (-expected +actual):\n%s", index, difference)
			}
		})
	}
}
