package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
)

// load is the state that the workloads share.
type load struct {
	*options
	recorder
	token     string
	rootCAs   *x509.CertPool
	urls      map[string]string
	rawClient *http.Client

	mutex    sync.Mutex
	accepted []*publish
}

// newClient prefers the gateways of site, in random order, or all gateways if site is empty.
func (l *load) newClient(site string) *client.Client {
	var preferred, others []string
	for name, address := range l.urls {
		if site == "" || getSite(name) == site {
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
	remaining := l.start + l.loadDuration - getTime()
	return sleepFor(ctx, min(delay, remaining)) && delay < remaining
}

// retryCall repeats call until it succeeds, and returns the interval of all attempts.
func retryCall(ctx context.Context, call func() error) interval {
	start := getTime()
	for err := call(); err != nil; err = call() {
		log.Print(err)
		sleepFor(ctx, 200*time.Millisecond)
		exitOnError(ctx.Err())
	}
	return endInterval(start)
}

// getRejectionCode returns the status code of a definite rejection, or 0.
func getRejectionCode(err error) int {
	code := client.GetStatusCode(err)
	if errors.Is(err, client.ErrOutcomeUnknown) || code == http.StatusServiceUnavailable {
		return 0
	}
	return code
}

func newLoad(o *options) *load {
	token, err := os.ReadFile(filepath.Join(o.fleetDirectory, "admin.token"))
	exitOnError(err)
	authority, err := os.ReadFile(filepath.Join(o.fleetDirectory, "tls-ca.pem"))
	exitOnError(err)
	l := &load{options: o, recorder: openRecorder(o.recordDirectory, "load"), token: strings.TrimSpace(string(token)), rootCAs: x509.NewCertPool(), urls: map[string]string{}}
	l.rootCAs.AppendCertsFromPEM(authority)
	l.rawClient = &http.Client{Timeout: 8 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: l.rootCAs}, MaxIdleConnsPerHost: 1024}}
	for _, m := range members {
		if m.class == "gateway" {
			scheme := "https"
			if netip.MustParseAddr(o.addresses[m.machine]).IsLoopback() {
				scheme = "http"
			}
			l.urls[m.name] = fmt.Sprintf("%s://%s:%d", scheme, o.addresses[m.machine], m.port)
		}
	}
	return l
}

// startSites begins the first history of each site, once its voters run.
func (l *load) startSites(ctx context.Context) error {
	command := exec.CommandContext(ctx, l.binary, "sites", "start", "--dir", l.fleetDirectory)
	command.Env = append(os.Environ(), "KERNWICK_API="+strings.Join(slices.Sorted(maps.Values(l.urls)), ","),
		"KERNWICK_TOKEN="+l.token, "KERNWICK_CA="+filepath.Join(l.fleetDirectory, "tls-ca.pem"))
	command.Stderr = os.Stderr
	return command.Run()
}

func runLoad(ctx context.Context, o *options) error {
	ctx, cancel := context.WithTimeout(ctx, o.start+o.loadDuration+4*time.Minute-getTime())
	defer cancel()
	l := newLoad(o)
	if err := l.startSites(ctx); err != nil {
		return fmt.Errorf("sites start: %w", err)
	}
	var group sync.WaitGroup
	for _, site := range sites {
		api := l.newClient(site)
		retryCall(ctx, func() error {
			settings, err := api.GetSettings(ctx, site)
			if err == nil {
				settings.History = client.Duration(historyBySite[site])
				_, err = api.SetSettings(ctx, site, *settings)
			}
			return err
		})
		robotZones := map[string][]string{}
		for index, name := range selectNames(site, "robot") {
			robotZones[name] = []string{zones[index%len(zones)]}
		}
		l.reportPositions(ctx, api, site, robotZones)
		group.Go(func() { l.moveRobots(ctx, api, site, robotZones) })
	}
	for _, site := range sites {
		for _, zone := range zones {
			group.Go(func() { l.cycleClosure(ctx, site, zone, "door") })
			group.Go(func() { l.cycleClosure(ctx, site, zone, "crew") })
			group.Go(func() { l.watchClearance(ctx, site, zone) })
		}
		for _, stream := range []string{"alarm", "mixed", "zonal", "brief"} {
			group.Go(func() { l.publishSequentially(ctx, site, stream) })
		}
		group.Go(func() { l.publishPipelined(ctx, site) })
		group.Go(func() { l.changeVoters(ctx, site) })
	}
	for _, address := range l.urls {
		api := l.connectTo([]string{address}, 2*time.Second)
		group.Go(func() { l.readClearances(ctx, api) })
		group.Go(func() { l.queryOldMessages(ctx, api) })
	}
	group.Go(func() { l.floodSite(ctx, "south", o.loadDuration/5, 1500, 64) })
	group.Go(func() { l.floodSite(ctx, "north", o.loadDuration/2, 6, 2<<20) })
	group.Go(func() { l.transferMembers(ctx) })
	group.Wait()
	log.Print("the load has ended")
	l.readFinalStates(ctx)
	return ctx.Err()
}
