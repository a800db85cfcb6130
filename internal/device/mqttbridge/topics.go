package mqttbridge

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/kernwick/kernwick"
)

// systemProbeTopic is like topics.probe, a topic to which nothing may subscribe.
const systemProbeTopic = "$kernwick/probe"

// topics holds the topics of one node.
type topics struct {
	// template has the node's placeholders replaced, but not those of a message.
	template                              string
	status, zones, ack, probe, gapsPrefix string
}

func newTopics(topicTemplate, prefixTemplate, node, site string) (topics, error) {
	replacer := strings.NewReplacer("{node}", node, "{site}", site)
	prefix := replacer.Replace(prefixTemplate)
	result := topics{
		template: replacer.Replace(topicTemplate), status: prefix + "/status", zones: prefix + "/zones", ack: prefix + "/ack",
		probe: prefix + "/probe", gapsPrefix: prefix + "/gaps/",
	}
	if !isValidTopic(prefix) {
		return topics{}, fmt.Errorf("--prefix %q must be a topic without +, # or a leading $; its placeholders are {node} and {site}", prefixTemplate)
	}
	if !isValidTopic(replaceMessageFields(result.template, "site/name", "", "id")) {
		return topics{}, fmt.Errorf("--topic %q must be a topic without +, # or a leading $, also for an empty subject; "+
			"its placeholders are {node}, {site}, {sender}, {subject} and {id}", topicTemplate)
	}
	for _, reserved := range []string{result.status, result.zones, result.ack, result.probe, result.gapsPrefix + "+/+"} {
		if canMatch(result.template, reserved) {
			return topics{}, fmt.Errorf("--topic %q could produce the bridge's own topic %s", topicTemplate, reserved)
		}
	}
	return result, nil
}

func isValidTopic(topic string) bool {
	return topic != "" && topic[0] != '$' && utf8.ValidString(topic) &&
		!strings.ContainsAny(topic, "+#{}") && !strings.ContainsFunc(topic, unicode.IsControl)
}

func replaceMessageFields(template, sender, subject, id string) string {
	return strings.NewReplacer("{sender}", sender, "{subject}", subject, "{id}", id).Replace(template)
}

// canMatch reports whether a message could have a topic that matches filter, whose only wildcard is +.
func canMatch(template, filter string) bool {
	levels, filterLevels := strings.Split(replaceMessageFields(template, "+/+", "+", "+"), "/"), strings.Split(filter, "/")
	if len(levels) != len(filterLevels) {
		return false
	}
	for index, level := range levels {
		pattern := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(level), `\+`, ".*") + "$")
		if filterLevels[index] != "+" && !pattern.MatchString(filterLevels[index]) {
			return false
		}
	}
	return true
}

// getMessageTopic relies on senders and IDs having no special character but the sender's one slash.
func (t *topics) getMessageTopic(message *kernwick.Message) string {
	return replaceMessageFields(t.template, message.Sender, escapeText(message.Subject), message.ID.String())
}

// escapeText percent-encodes all but letters, digits and "-_.~", so that text stays within one topic level.
func escapeText(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "+", "%20") }
