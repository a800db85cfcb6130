package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// load is the state that the workloads share.
type load struct {
	*options
	recorder
	token        string
	rootCAs      *x509.CertPool
	urls         map[string]string
	gatewayNames []string
	rawClient    *http.Client

	mutex    sync.Mutex
	accepted []*record.Publish
}

// newClient prefers the gateways of site, in random order, or all gateways if site is empty.
func (l *load) newClient(site string) *client.Client {
	var preferred, others []string
	for name, address := range l.urls {
		if site == "" || record.GetSite(name) == site {
			preferred = slices.Insert(preferred, rand.IntN(len(preferred)+1), address)
		} else {
			others = append(others, address)
		}
	}
	return l.connectTo(slices.Concat(preferred, others), 8*time.Second)
}

func (l *load) connectTo(urls []string, retryTimeout time.Duration) *client.Client {
	api, err := client.New(client.Config{Addresses: urls, Token: l.token, RootCAs: l.rootCAs, RetryTimeout: retryTimeout})
	exitOnError(err)
	return api
}

// continueAfter sleeps for delay, and reports whether the load phase still lasts.
func (l *load) continueAfter(ctx context.Context, delay time.Duration) bool {
	remaining := l.start + l.loadDuration - record.GetTime()
	return sleepFor(ctx, min(delay, remaining)) && delay < remaining
}

// retryCall repeats call until it succeeds, and returns the interval of all attempts.
func retryCall(ctx context.Context, call func() error) record.Interval {
	start := record.GetTime()
	for err := call(); err != nil; err = call() {
		log.Print(err)
		sleepFor(ctx, 200*time.Millisecond)
		exitOnError(ctx.Err())
	}
	return record.EndInterval(start)
}

// getRejectionCode returns the status code of a definite rejection, or 0.
func getRejectionCode(err error) int {
	code := client.GetStatusCode(err)
	if errors.Is(err, client.ErrOutcomeUnknown) || code == http.StatusServiceUnavailable {
		return 0
	}
	return code
}

// connectToFleet returns a load without a record.
func connectToFleet(o *options) *load {
	token, err := os.ReadFile(filepath.Join(o.fleetDirectory, "admin.token"))
	exitOnError(err)
	authority, err := os.ReadFile(filepath.Join(o.fleetDirectory, "tls-ca.pem"))
	exitOnError(err)
	l := &load{options: o, token: strings.TrimSpace(string(token)), rootCAs: x509.NewCertPool(), urls: map[string]string{}}
	l.rootCAs.AppendCertsFromPEM(authority)
	l.rawClient = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: l.rootCAs}, MaxIdleConnsPerHost: 1024}}
	for _, m := range o.listFleet() {
		if m.Class == record.ClassGateway {
			scheme := "https://"
			if netip.MustParseAddrPort(o.getAddress(m)).Addr().IsLoopback() {
				scheme = "http://"
			}
			l.urls[m.Name], l.gatewayNames = scheme+o.getAddress(m), append(l.gatewayNames, m.Name)
		}
	}
	return l
}

func newLoad(o *options) *load {
	l := connectToFleet(o)
	l.recorder = openRecorder(o.recordDirectory, "load")
	return l
}

func (l *load) readSite(ctx context.Context, site string) *client.Site {
	return decodeBody[client.Site](l.sendOnce(ctx, newRead("/v1/sites/%s", site)))
}

// findCurrentVoters returns the voters of site, with the leader first, if there are 3 and all have caught up.
func (l *load) findCurrentVoters(ctx context.Context, site string) (names []string) {
	state := l.readSite(ctx, site)
	if !state.Quorum || len(state.Voters) != 3 {
		return nil
	}
	for _, voter := range state.Voters {
		if !voter.Reachable || voter.Recovering {
			return nil
		}
		if names = append(names, voter.Name); voter.Name == state.Leader {
			slices.Reverse(names)
		}
	}
	return names
}

// startSites begins the first history of each site, once its voters run, and sets the history of siteNames.
func (l *load) startSites(ctx context.Context, siteNames ...string) {
	l.repeatKernwick(ctx, nil, "sites", "start", "--dir", l.fleetDirectory)
	for _, site := range siteNames {
		api := l.newClient(site)
		retryCall(ctx, func() error {
			settings, err := api.GetSettings(ctx, site)
			if err == nil {
				settings.History = client.Duration(record.ParametersBySite[site].History)
				_, err = api.SetSettings(ctx, site, *settings)
			}
			return err
		})
	}
}

// runLoad runs the clients of ProfileLoad.
func (l *load) runLoad(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, l.start+l.loadDuration+2*stepTimeout-record.GetTime())
	defer cancel()
	l.startSites(ctx, record.Sites...)
	var group sync.WaitGroup
	for _, site := range record.Sites {
		api, robotZones := l.newClient(site), map[string][]string{}
		for index, name := range record.SelectNames(site, record.ClassRobot) {
			robotZones[name] = []string{record.Zones[index%len(record.Zones)]}
		}
		l.reportPositions(ctx, api, site, robotZones)
		group.Go(func() { l.moveRobots(ctx, api, site, robotZones) })
	}
	for _, site := range record.Sites {
		for _, zone := range record.Zones {
			group.Go(func() { l.cycleClosure(ctx, site, zone, "door") })
			group.Go(func() { l.cycleClosure(ctx, site, zone, "crew") })
			group.Go(func() { l.watchClearance(ctx, site, zone) })
		}
		for _, stream := range []string{"alarm", "mixed", "zonal", "brief"} {
			group.Go(func() { l.publishSequentially(ctx, site, stream) })
		}
		group.Go(func() { l.publishPipelined(ctx, site) })
		group.Go(func() { l.changeVoters(ctx, site) })
		group.Go(func() { l.raceClosureMessages(ctx, site) })
		group.Go(func() { l.immobilizeRobots(ctx, site) })
	}
	for _, address := range l.urls {
		api := l.connectTo([]string{address}, 2*time.Second)
		group.Go(func() { l.readClearances(ctx, api) })
		group.Go(func() { l.queryOldMessages(ctx, api) })
	}
	group.Go(func() { l.floodSite(ctx, "south", l.loadDuration/5, 1500, 64) })
	group.Go(func() { l.floodSite(ctx, "north", l.loadDuration/2, 6, 2<<20) })
	group.Go(func() { l.publishBoundarySizes(ctx) })
	group.Go(func() { l.transferMembers(ctx) })
	group.Wait()
	log.Print("the load has ended")
	for _, site := range record.Sites {
		for index, priority := range priorities {
			p := newPublish(site+"/final", index+1)
			p.Priority, p.IsFinal = priority, true
			l.publishOnce(ctx, l.newClient(site), p)
		}
	}
	l.readFinalStates(ctx)
	exitOnError(ctx.Err())
}
