package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// digestPrefixBytes is how much of a SHA-256 digest the record has.
const digestPrefixBytes = 8

var priorities = []string{"safety", "normal", "bulk"}

// newPublish returns a small message to up to 3 random devices of any site.
func newPublish(sender string, index int) *record.Publish {
	devices := slices.Concat(record.SelectNames("", record.ClassRobot), record.SelectNames("", record.ClassScanner))
	targets := []string{drawElement(devices), drawElement(devices), drawElement(devices)}
	slices.Sort(targets)
	return &record.Publish{Sender: sender, Key: fmt.Sprintf("%s.%d", strings.ReplaceAll(sender, "/", "."), index), IssueIndex: index,
		Priority: "normal", Size: 64 + rand.IntN(1500), Retention: record.LongRetention, Targets: slices.Compact(targets), ThresholdPercent: 100}
}

// buildPublication derives the payload from p.Key, which is also its first line.
func buildPublication(p *record.Publish) client.Publication {
	payload := make([]byte, p.Size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(p.Key))).Read(payload)
	for index := 24; p.IsCompressible && index < p.Size; index++ {
		payload[index] = payload[index-24]
	}
	copy(payload, p.Key+"\n")
	selector := "name in (" + strings.Join(p.Targets, ",") + ")"
	if p.Zone != "" {
		selector = "class=robot,zone=" + p.Zone
	} else if p.ResendOf != "" {
		selector = "site"
	}
	publication := client.Publication{Sender: p.Sender, To: p.SelectorPrefix + selector, Threshold: fmt.Sprintf("%d%%", p.ThresholdPercent),
		Priority: p.Priority, Retention: p.Retention, MinFormat: p.MinFormat, IdempotencyKey: cmp.Or(p.IdempotencyKey, p.Key),
		ResendOf: p.ResendOf, Subject: p.Subject, IfLatest: p.IfLatest, Payload: payload}
	if p.Subject != "" {
		publication.Require, publication.AllowEmptyRequire = "zone="+p.Subject, true
	}
	return publication
}

func (l *load) recordPublish(p *record.Publish, status *client.Status, rejectionCode int) {
	payload := buildPublication(p).Payload
	p.End, p.RejectionCode, p.Checksum = record.GetTime(), rejectionCode, crc32.ChecksumIEEE(payload)
	p.Digest = fmt.Sprintf("%.*x", digestPrefixBytes, sha256.Sum256(payload))
	if status != nil {
		p.ID, p.Sequence = status.ID, status.Sequence
		l.recordStatus(record.EndInterval(p.Start), status, "", 0)
		l.mutex.Lock()
		l.accepted = append(l.accepted, p)
		l.mutex.Unlock()
	}
	l.writeEvent(record.Event{Publish: p})
}

// recordPublishResponse is recordPublish for a call in plain HTTP.
func (l *load) recordPublishResponse(p *record.Publish, answer response) {
	p.Start = answer.Start
	switch {
	case answer.code == http.StatusAccepted:
		l.recordPublish(p, decodeBody[client.Status](answer), 0)
	case answer.isDefinite() || answer.code == http.StatusTooManyRequests:
		l.recordPublish(p, nil, answer.code)
	default:
		l.recordPublish(p, nil, 0)
	}
}

// postOnce sends p once, since the Go client retries a 429.
func (l *load) postOnce(ctx context.Context, gateway string, p *record.Publish) {
	request := newPublishCall(buildPublication(p))
	request.gateway, request.timeout = gateway, maxAttemptTimeout
	l.recordPublishResponse(p, l.sendOnce(ctx, request))
}

// postUntilDefinite repeats p with one key and one call ID.
func (l *load) postUntilDefinite(ctx context.Context, p *record.Publish) {
	l.recordPublishResponse(p, l.sendUntilDefinite(ctx, newPublishCall(buildPublication(p))))
}

func (l *load) expireMessage(ctx context.Context, id string) {
	answer := l.sendUntilDefinite(ctx, call{method: http.MethodPost, path: "/v1/messages/" + id + "/expire"})
	l.writeEvent(record.Event{Expiry: &record.Expiry{Interval: answer.Interval, ID: id}})
	l.recordComparison("status_code", "expire "+id, answer.code, http.StatusOK)
}

// publishOnce leaves an unknown outcome to the Go client, which must settle it before the sender's next publish.
func (l *load) publishOnce(ctx context.Context, api *client.Client, p *record.Publish) {
	p.Start = record.GetTime()
	status, err := api.Publish(ctx, buildPublication(p))
	if err != nil {
		log.Printf("%s: %v", p.Key, err)
	}
	l.recordPublish(p, status, getRejectionCode(err))
}

func (l *load) publishSequentially(ctx context.Context, site, stream string) {
	api, watchAPI := l.newClient(site), l.newClient("")
	var group sync.WaitGroup
	defer group.Wait()
	for index := 1; l.continueAfter(ctx, 50*time.Millisecond+rand.N(150*time.Millisecond)); index++ {
		p := newPublish(site+"/"+stream, index)
		switch stream {
		case "alarm":
			p.Priority, p.Targets, p.Retention = "safety", record.SelectNames(site, record.ClassRobot), 30*time.Second
		case "zonal":
			p.Targets, p.Zone, p.ThresholdPercent = nil, drawElement(record.Zones), drawElement([]int{1, 60, 100})
			p.Retention = drawElement([]time.Duration{4 * time.Second, record.LongRetention})
		case "brief":
			p.Retention = time.Second + rand.N(5*time.Second).Truncate(time.Millisecond)
		case "mixed":
			p.Priority, p.ThresholdPercent, p.MinFormat = drawElement(priorities), drawElement([]int{34, 51, 100}), drawElement([]int{1, 1, 1, 2})
			p.Retention = drawElement([]time.Duration{8 * time.Second, record.LongRetention, record.LongRetention})
			p.IsExpiredEarly = site == "north" && rand.IntN(12) == 0 // South would purge it while its key is still replayed.
			if p.Priority == "bulk" && rand.IntN(10) == 0 {
				p.Size += rand.IntN(400 << 10)
			}
		}
		l.publishOnce(ctx, api, p)
		if p.ID == "" {
			continue
		}
		group.Go(func() {
			if p.IsExpiredEarly {
				l.expireMessage(ctx, p.ID)
			}
			hasRefusal := l.watchPeers(ctx, watchAPI, p.ID)
			if hasRefusal && p.Sender == "north/brief" {
				resend := newPublish("north/resend", index)
				resend.IssueIndex, resend.Targets, resend.ResendOf = 0, nil, p.ID
				l.publishOnce(ctx, api, resend)
			}
		})
	}
}

// publishPipelined submits overlapping batches. After a failure it submits the rest again, as the manual prescribes.
func (l *load) publishPipelined(ctx context.Context, site string) {
	apis, sender := []*client.Client{l.newClient(site), l.newClient("")}, site+"/pipeline"
	var batch []*record.Publish
	for index := 1; l.continueAfter(ctx, 500*time.Millisecond) || len(batch) > 0 && ctx.Err() == nil; {
		for ; len(batch) < 32; index++ {
			p := newPublish(sender, index)
			p.Start = record.GetTime()
			batch = append(batch, p)
		}
		publisher := drawElement(apis).NewPublisher(sender, len(batch))
		var results []*client.PendingPublish
		for _, p := range batch {
			result, err := publisher.Submit(ctx, buildPublication(p))
			if err != nil {
				break
			}
			results = append(results, result)
		}
		for _, result := range results {
			status, err := result.Wait(ctx)
			if err != nil {
				log.Printf("%s: %v", batch[0].Key, err)
				break
			}
			l.recordPublish(batch[0], status, 0)
			batch = batch[1:]
		}
		_ = publisher.Flush(ctx)
	}
}

// floodSite overloads a site until its ledger is full.
func (l *load) floodSite(ctx context.Context, site string, delay time.Duration, workerCount, size int) {
	sleepFor(ctx, l.start+delay-record.GetTime())
	end := record.GetTime() + 25*time.Second
	var group sync.WaitGroup
	for worker := range workerCount {
		group.Go(func() {
			for index := worker; record.GetTime() < end && ctx.Err() == nil; index += workerCount {
				p := newPublish(fmt.Sprintf("%s/flood%d", site, worker%4), index)
				p.IssueIndex, p.Size, p.Retention, p.Priority = 0, size, 25*time.Second, priorities[1+worker%2]
				p.Targets = []string{drawElement(record.SelectNames(site, record.ClassRobot))}
				if l.postOnce(ctx, drawElement(record.SelectNames(site, record.ClassGateway)), p); p.ID == "" {
					sleepFor(ctx, time.Second)
				}
			}
		})
	}
	group.Wait()
}

// boundarySizes has the minimum, format 1 and Ethernet datagram sizes, two full datagrams, and the two limits of an inline payload.
var boundarySizes = []int{548, 548, 1200, 1200, 1200, 1200, 1452, 1452, 1452, 2400, 8192, 16384}

// publishBoundarySizes sends bursts to all devices through one gateway. Each payload ends near a boundary, with or without headers.
func (l *load) publishBoundarySizes(ctx context.Context) {
	const maxHeaderBytes = 260
	for index := 0; l.continueAfter(ctx, rand.N(8*time.Second)); {
		site, gateway := drawElement(record.Sites), drawElement(l.gatewayNames)
		var group sync.WaitGroup
		for range 20 + rand.IntN(41) {
			index++
			p := newPublish(fmt.Sprintf("%s/burst%d", site, rand.IntN(3)), index)
			p.IssueIndex, p.IsCompressible, p.Targets = 0, rand.IntN(3) == 0, slices.Concat(record.SelectNames("", record.ClassRobot), record.SelectNames("", record.ClassScanner))
			p.Size, p.Retention = drawElement(boundarySizes)-drawElement([]int{rand.IntN(5) - 2, rand.IntN(maxHeaderBytes)}), 30*time.Second
			group.Go(func() { l.postOnce(ctx, gateway, p) })
		}
		group.Wait()
	}
}
