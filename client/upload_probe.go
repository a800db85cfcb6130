package client

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

// A request for /healthz may name, in UploadIDHeader, the RequestIDHeader of another request. While the
// gateway reads the body of that one, its response has the number of bytes so far in UploadedBytesHeader.
const (
	UploadIDHeader      = "Kernwick-Upload-Id"
	UploadedBytesHeader = "Kernwick-Uploaded-Bytes"
)

const (
	// minProbedBodyBytes is the size up to which a needless copy takes at most a second of the slowest uplink.
	minProbedBodyBytes = minUploadBytesPerSecond
	// probesPerFailoverDelay sets the interval of the probes.
	probesPerFailoverDelay = 4
)

// uploadProbe observes one attempt whose progress a buffer hides: that of a kernel, a proxy or a router.
type uploadProbe struct {
	client       *Client
	progress     *uploadProgress
	gatewayIndex int
	requestID    string
	interval     time.Duration
	// uploadedBytes is the gateway's last count.
	uploadedBytes int
}

// probeUpload runs until ctx ends. It sends nothing while the connection takes the body.
func (c *Client) probeUpload(ctx context.Context, progress *uploadProgress, gatewayIndex int, requestID string) {
	p := &uploadProbe{
		client: c, progress: progress, gatewayIndex: gatewayIndex, requestID: requestID, interval: c.failoverDelay / probesPerFailoverDelay,
	}
	for sleepUnlessDone(ctx, p.interval); ctx.Err() == nil; sleepUnlessDone(ctx, p.interval) {
		if !progress.hasReadAfter(time.Now().Add(-p.interval)) {
			p.runRound(ctx)
		}
	}
}

type probeAnswer struct {
	gatewayIndex, uploadedBytes int
	err                         error
}

// runRound asks the attempt's gateway for its progress. If that is silent, it asks the others too. While all
// are silent, the uplink's queue is the likely cause, and a copy would only lengthen it, so that counts as progress.
func (p *uploadProbe) runRound(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*p.client.failoverDelay)
	defer cancel()
	answers := make(chan probeAnswer, len(p.client.routes))
	go p.sendProbe(ctx, p.gatewayIndex, answers)
	ticker := time.NewTicker(p.interval)
	defer ticker.Stop()
	for hasAskedOthers, silentCount := false, 0; ; {
		select {
		case <-ticker.C:
			if silentCount > 0 {
				p.progress.recordProgress()
			}
			for index := range p.client.routes {
				if !hasAskedOthers && index != p.gatewayIndex {
					silentCount++
					go p.sendProbe(ctx, index, answers)
				}
			}
			hasAskedOthers = true
		case answer := <-answers:
			if answer.uploadedBytes > p.uploadedBytes {
				p.uploadedBytes = answer.uploadedBytes
				p.progress.recordProgress()
			}
			if answer.gatewayIndex == p.gatewayIndex {
				return
			}
			if silentCount--; answer.err == nil {
				silentCount = 0
			}
		}
	}
}

func (p *uploadProbe) sendProbe(ctx context.Context, gatewayIndex int, answers chan<- probeAnswer) {
	answer := &reply{gatewayIndex: gatewayIndex}
	err := p.client.sendAttempt(ctx, answer, &request{method: http.MethodGet, target: healthPath, uploadID: p.requestID}, nil)
	uploadedBytes, _ := strconv.Atoi(answer.header.Get(UploadedBytesHeader)) // It is absent unless that gateway reads the body.
	answers <- probeAnswer{gatewayIndex: gatewayIndex, uploadedBytes: uploadedBytes, err: err}
}
