package mqttbridge

import (
	"net/url"
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
)

func TestValidateNamesTheFlag(t *testing.T) {
	for expected, change := range map[string]func(*Config){
		`--broker "192.0.2.1:1883"`:        func(c *Config) { c.BrokerAddress = "192.0.2.1:1883" },
		`--broker "localhost"`:             func(c *Config) { c.BrokerAddress = "localhost" },
		`--commit "puback"`:                func(c *Config) { c.CommitMode = "puback" },
		`--retry-interval 0s`:              func(c *Config) { c.RetryInterval = 0 },
		`--topic "a/#"`:                    func(c *Config) { c.TopicTemplate = "a/#" },
		`--topic "a/{zone}"`:               func(c *Config) { c.TopicTemplate = "a/{zone}" },
		`--topic "{subject}"`:              func(c *Config) { c.TopicTemplate = "{subject}" },
		`--prefix "$SYS"`:                  func(c *Config) { c.PrefixTemplate = "$SYS" },
		`--prefix "{subject}"`:             func(c *Config) { c.PrefixTemplate = "{subject}" },
		`own topic kernwick/NODE/status`:   func(c *Config) { c.TopicTemplate = "kernwick/{node}/{subject}" },
		`own topic kernwick/NODE/ack`:      func(c *Config) { c.TopicTemplate = "{sender}/a{subject}" },
		`own topic kernwick/NODE/gaps/+/+`: func(c *Config) { c.TopicTemplate = "kernwick/{node}/{subject}/{sender}" },
	} {
		config := newConfig("socket", "localhost:1883", CommitOnAck)
		if err := config.Validate(); err != nil {
			t.Fatal(err)
		}
		change(&config)
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Validate returned %v, expected an error with %s", err, expected)
		}
	}
}

func FuzzSubjectStaysInOneLevel(f *testing.F) {
	for _, subject := range []string{"", "z01", "a/b", "#", "+ +", "$SYS", "{id}", "%2F", "\uffff"} {
		f.Add(subject)
	}
	f.Fuzz(func(t *testing.T, subject string) {
		topic := (&topics{template: "{subject}/{sender}"}).getMessageTopic(&kernwick.Message{Sender: "s00/maps", Subject: subject})
		level, rest, _ := strings.Cut(topic, "/")
		if decoded, err := url.PathUnescape(level); err != nil || decoded != subject || rest != "s00/maps" || !isValidTopic(topic) {
			t.Errorf("subject %q gives topic %q", subject, topic)
		}
	})
}
