package mqttbridge

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
)

const (
	jsonContentType = "application/json"
	// maxPayloadBytes leaves room for the topic and the properties in MQTT's largest packet.
	maxPayloadBytes = 255 << 20
)

func buildProperties(id kernwick.ID, topics *topics) *paho.PublishProperties {
	properties := &paho.PublishProperties{ResponseTopic: topics.ack}
	properties.User.Add("id", id.String()).Add("sender", id.Sender).
		Add("epoch", strconv.FormatUint(id.Epoch, 10)).Add("sequence", strconv.FormatUint(id.Sequence, 10))
	return properties
}

// buildPublication reads the payload of entry, and returns its MQTT message.
func buildPublication(entry kernwick.Entry, topics *topics) (publication *paho.Publish, err error) {
	properties := buildProperties(entry.ID, topics)
	publication = &paho.Publish{QoS: 1, Properties: properties}
	message := entry.Message
	if message == nil {
		publication.Topic, properties.ContentType = topics.gapsPrefix+entry.ID.Sender, jsonContentType
		publication.Payload, err = json.Marshal(local.Describe(entry))
		return publication, err
	}
	if message.Size > maxPayloadBytes {
		return nil, fmt.Errorf("%w: message %s has %d bytes, above MQTT's limit of %d", errRefused, entry.ID, message.Size, maxPayloadBytes)
	}
	// Brokers disconnect for some Unicode characters, so publishers' text is sent as ASCII.
	properties.User.Add("priority", string(message.Priority)).Add("subject", escapeText(message.Subject))
	for _, key := range slices.Sorted(maps.Keys(message.Attributes)) {
		properties.User.Add("attribute."+escapeText(key), escapeText(message.Attributes[key]))
	}
	properties.ContentType = message.ContentType
	if strings.ContainsFunc(message.ContentType, func(character rune) bool { return character > unicode.MaxASCII }) {
		properties.ContentType = escapeText(message.ContentType)
	}
	publication.Topic, publication.Payload = topics.getMessageTopic(message), make([]byte, message.Size)
	if _, err := io.ReadFull(message.Payload, publication.Payload); err != nil {
		return nil, fmt.Errorf("read message %s from the node: %w", entry.ID, err)
	}
	return publication, nil
}
