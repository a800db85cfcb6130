package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"log"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
)

var priorities = []string{"safety", "normal", "bulk"}

// newPublish returns a small message to up to 3 random devices of any site.
func newPublish(sender string, index int) *publish {
	devices := slices.Concat(selectNames("", "robot"), selectNames("", "scanner"))
	targets := []string{drawElement(devices), drawElement(devices), drawElement(devices)}
	slices.Sort(targets)
	return &publish{Sender: sender, Key: fmt.Sprintf("%s.%d", strings.ReplaceAll(sender, "/", "."), index), IssueIndex: index,
		Priority: "normal", Size: 64 + rand.IntN(1500), Retention: longRetention, Targets: slices.Compact(targets), ThresholdPercent: 100}
}

// buildPublication derives the payload from p.Key, which is also its first line.
func (p *publish) buildPublication() client.Publication {
	payload := make([]byte, p.Size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(p.Key))).Read(payload)
	copy(payload, p.Key+"\n")
	selector := "name in (" + strings.Join(p.Targets, ",") + ")"
	if p.Zone != "" {
		selector = "class=robot,zone=" + p.Zone
	} else if p.ResendOf != "" {
		selector = "site"
	}
	return client.Publication{Sender: p.Sender, To: selector, Threshold: fmt.Sprintf("%d%%", p.ThresholdPercent), Priority: p.Priority,
		Retention: p.Retention, MinFormat: p.MinFormat, IdempotencyKey: p.Key, ResendOf: p.ResendOf, Payload: payload}
}

func (l *load) recordPublish(p *publish, status *client.Status, rejectionCode int) {
	p.End, p.RejectionCode, p.Checksum = getTime(), rejectionCode, crc32.ChecksumIEEE(p.buildPublication().Payload)
	if status != nil {
		p.ID, p.Sequence = status.ID, status.Sequence
		l.recordStatus(p.Start, status)
		l.mutex.Lock()
		l.accepted = append(l.accepted, p)
		l.mutex.Unlock()
	}
	l.writeEvent(event{Publish: p})
}

// publishOnce leaves an unknown outcome to the Go client, which must settle it before the sender's next publish.
func (l *load) publishOnce(ctx context.Context, api *client.Client, p *publish) {
	p.Start = getTime()
	status, err := api.Publish(ctx, p.buildPublication())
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
			p.Priority, p.Targets, p.Retention = "safety", selectNames(site, "robot"), 30*time.Second
		case "zonal":
			p.Targets, p.Zone, p.ThresholdPercent = nil, drawElement(zones), drawElement([]int{1, 60, 100})
			p.Retention = drawElement([]time.Duration{4 * time.Second, longRetention})
		case "brief":
			p.Retention = time.Second + rand.N(5*time.Second).Truncate(time.Millisecond)
		case "mixed":
			p.Priority, p.ThresholdPercent, p.MinFormat = drawElement(priorities), drawElement([]int{34, 51, 100}), drawElement([]int{1, 1, 1, 2})
			p.Retention = drawElement([]time.Duration{8 * time.Second, longRetention, longRetention})
			if p.Priority == "bulk" && rand.IntN(10) == 0 {
				p.Size += rand.IntN(400 << 10)
			}
		}
		l.publishOnce(ctx, api, p)
		if p.ID == "" {
			continue
		}
		group.Go(func() {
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
	var batch []*publish
	for index := 1; l.continueAfter(ctx, 500*time.Millisecond) || len(batch) > 0 && ctx.Err() == nil; {
		for ; len(batch) < 32; index++ {
			p := newPublish(sender, index)
			p.Start = getTime()
			batch = append(batch, p)
		}
		publisher := drawElement(apis).NewPublisher(sender, len(batch))
		var results []*client.PendingPublish
		for _, p := range batch {
			result, err := publisher.Submit(ctx, p.buildPublication())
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

// floodSite overloads a site until its ledger is full. It uses plain HTTP, since the Go client retries a 429.
func (l *load) floodSite(ctx context.Context, site string, delay time.Duration, workerCount, size int) {
	sleepFor(ctx, l.start+delay-getTime())
	end := getTime() + 25*time.Second
	var group sync.WaitGroup
	for worker := range workerCount {
		group.Go(func() {
			for index := worker; getTime() < end && ctx.Err() == nil; index += workerCount {
				p := newPublish(fmt.Sprintf("%s/flood%d", site, worker%4), index)
				p.IssueIndex, p.Size, p.Retention, p.Priority = 0, size, 25*time.Second, priorities[1+worker%2]
				p.Targets, p.Start = []string{drawElement(selectNames(site, "robot"))}, getTime()
				status, code := l.postMessage(ctx, l.urls[drawElement(selectNames(site, "gateway"))], p.buildPublication())
				l.recordPublish(p, status, code)
				if status == nil {
					sleepFor(ctx, time.Second)
				}
			}
		})
	}
	group.Wait()
}

func (l *load) postMessage(ctx context.Context, gatewayURL string, p client.Publication) (status *client.Status, rejectionCode int) {
	query := url.Values{"sender": {p.Sender}, "to": {p.To}, "priority": {p.Priority}, "retention": {p.Retention.String()}, "threshold": {p.Threshold}}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, gatewayURL+"/v1/messages?"+query.Encode(), bytes.NewReader(p.Payload))
	exitOnError(err)
	request.GetBody = nil // Prevents a retry by net/http, after which a rejection would not be definite.
	request.Header.Set("Authorization", "Bearer "+l.token)
	request.Header.Set("Idempotency-Key", p.IdempotencyKey)
	response, err := l.rawClient.Do(request)
	if err != nil {
		return nil, 0
	}
	defer response.Body.Close()
	switch {
	case json.NewDecoder(response.Body).Decode(&status) != nil, response.StatusCode == http.StatusServiceUnavailable:
		return nil, 0
	case response.StatusCode == http.StatusAccepted:
		return status, 0
	}
	return nil, response.StatusCode
}
