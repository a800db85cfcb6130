package mqttbridge

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/eclipse/paho.golang/paho"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/device/local"
)

const jsonContentType = "application/json"

func buildProperties(id kernwick.ID, topics *topics) *paho.PublishProperties {
	properties := &paho.PublishProperties{ResponseTopic: topics.ack}
	properties.User.Add("id", id.String()).Add("sender", id.Sender).
		Add("epoch", strconv.FormatUint(id.Epoch, 10)).Add("sequence", strconv.FormatUint(id.Sequence, 10))
	return properties
}

// buildPublication returns the MQTT message of entry, without the payload of a message. cursor includes entry.
func buildPublication(entry kernwick.Entry, cursor kernwick.Cursor, topics *topics, mode CommitMode) (publication *paho.Publish, err error) {
	properties := buildProperties(entry.ID, topics)
	properties.User.Add("cursor", cursor.String())
	publication = &paho.Publish{QoS: 1, Properties: properties}
	message := entry.Message
	if message == nil {
		publication.Topic, properties.ContentType = topics.gapsPrefix+entry.ID.Sender, jsonContentType
		// A consumer that acknowledges gets repetitions instead. A retained copy could make it pass entries that it has not got.
		publication.Retain = mode == CommitOnBroker
		publication.Payload, err = json.Marshal(local.Describe(entry))
		return publication, err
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
	publication.Topic = topics.getMessageTopic(message)
	return publication, nil
}
