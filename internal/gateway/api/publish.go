package api

import (
	"encoding/binary"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	idempotencyKeyHeader = "Idempotency-Key"
	defaultContentType   = "application/octet-stream"
	// formContentType is what curl sends unless it is told otherwise.
	formContentType = "application/x-www-form-urlencoded"
	// replicationBytesPerSecond extends the timeout of a publish, whose payload must reach a majority of voters.
	replicationBytesPerSecond = 1 << 20
)

func (x *exchange) publishMessage() error {
	wait, level := x.query.getWait(), x.query.getLevel()
	publish, err := x.parsePublish()
	if err != nil {
		return err
	}
	if err := x.parseResend(publish); err != nil {
		return err
	}
	if x.isCancellation {
		return x.cancelPublish(publish)
	}
	status, err := x.submitPayload(publish)
	if err != nil {
		return err
	}
	x.releaseSubmission()
	x.writer.Header().Set("Location", "/v1/messages/"+status.ID.String())
	if wait == nil {
		return writeJSON(x, http.StatusAccepted, convert.Status(status, level))
	}
	// The message is accepted, so its ID must reach the caller even if the wait fails or has no slot.
	latest := status
	if release, _ := x.publishSlots.acquireSlots(slotKey{kind: outcomeWait, priority: publish.Priority}); release != nil {
		defer release()
		latest = x.waitForOutcome(status, level, *wait)
	}
	result := convert.Status(latest, level)
	result.Replayed = status.Replayed
	return writeWaitResult(x, result)
}

func (x *exchange) parsePublish() (*protocol.Publish, error) {
	query := &x.query
	query.requireParameters("sender", "to")
	publish := &protocol.Publish{
		Sender:            parseParameter(query, "sender", "", message.ParseSender),
		To:                query.getText("to"),
		Require:           query.getText("require"),
		AllowEmptyRequire: query.getFlag("allow_empty_require"),
		Threshold:         parseParameter(query, "threshold", protocol.Threshold{}, protocol.ParseThreshold),
		Priority:          parseParameter(query, "priority", message.Normal, message.ParsePriority),
		MinFormat:         message.Format(query.getInteger("min_format", int(message.FormatV2))),
		Subject:           query.getText("subject"),
		IfLatest:          query.getText("if_latest"),
		After:             strings.Trim(query.getText("after"), " \t"),
		ContentType:       x.request.Header.Get("Content-Type"),
		IdempotencyKey:    x.request.Header.Get(idempotencyKeyHeader),
	}
	if retention := query.getDuration("retention", time.Millisecond, maxRetention); retention != nil {
		publish.Retention = *retention
	}
	if id := x.request.Header.Get(client.PublisherIDHeader); id != "" {
		digest := message.ComputeDigest([]byte(id))
		publish.PublisherID = max(binary.LittleEndian.Uint64(digest[:]), 1)
	}
	if publish.ContentType == "" || publish.ContentType == formContentType {
		publish.ContentType = defaultContentType
	}
	if query.err != nil {
		return nil, query.err
	}
	if keys := x.request.Header.Values(idempotencyKeyHeader); len(keys) > 1 {
		return nil, newProblem(http.StatusBadRequest, idempotencyKeyHeader, keys[0], "is given %d times and may be given once", len(keys))
	} else if len(keys) == 1 && keys[0] == "" {
		return nil, newProblem(http.StatusBadRequest, idempotencyKeyHeader, "", "is empty; give a value or omit the header")
	}
	var err error
	if publish.Attributes, err = parseAttributes(query.values[attributeParameter]); err != nil {
		return nil, err
	}
	if err := x.authorizeSender(publish.Sender, "sender", string(publish.Sender), http.StatusUnprocessableEntity); err != nil {
		return nil, err
	}
	if x.isCancellation {
		return publish, nil
	}
	return publish, x.authorizeTargets(publish.To)
}

// parseAttributes sorts by key, so that the order of parameters does not affect a replay.
func parseAttributes(texts []string) ([]message.Attribute, error) {
	if len(texts) > message.MaxAttributeCount {
		return nil, newProblem(http.StatusBadRequest, attributeParameter, texts[message.MaxAttributeCount],
			"exceeds the limit of %d attributes", message.MaxAttributeCount)
	}
	var attributes []message.Attribute
	for _, text := range texts {
		key, value, found := strings.Cut(text, "=")
		if !found || key == "" {
			return nil, newProblem(http.StatusBadRequest, attributeParameter, text, "must have the form KEY=VALUE")
		}
		index, isRepeated := slices.BinarySearchFunc(attributes, key, func(a message.Attribute, key string) int { return strings.Compare(a.Key, key) })
		if isRepeated {
			return nil, newProblem(http.StatusBadRequest, attributeParameter, text, "repeats the key %q", key)
		}
		attributes = slices.Insert(attributes, index, message.Attribute{Key: key, Value: value})
	}
	return attributes, nil
}

// submitPayload reads the body and publishes it. It holds the memory only until the ledger has answered.
func (x *exchange) submitPayload(template *protocol.Publish) (*protocol.Status, error) {
	payload, release, err := x.readBody(pool(template.Priority), int64(x.limits.MaxPayloadBytes))
	if err != nil {
		return nil, err
	}
	defer release()
	publish := *template
	publish.Payload, publish.Size, publish.Digest = payload, uint32(len(payload)), message.ComputeDigest(payload)
	timeout := ledgerTimeout + time.Duration(len(payload))*time.Second/replicationBytesPerSecond
	response, err := x.submitPublish(&publish, timeout)
	if isUnavailable(err) {
		problem := x.convertError(err)
		problem.Detail = "outcome unknown, retry with the same " + idempotencyKeyHeader + ": " + problem.Detail
		return nil, problem
	} else if err != nil {
		return nil, err
	}
	return response.Status, nil
}

func (x *exchange) expireMessage() error {
	id, err := x.getMessageID()
	if err != nil {
		return err
	}
	response, err := x.callLedger(id.Sender.Site(), &protocol.Request{Operation: &protocol.Expire{ID: id}}, ledgerTimeout)
	if err != nil {
		return err
	}
	return writeJSON(x, http.StatusOK, convert.Status(response.Status, protocol.LevelDelivered))
}
