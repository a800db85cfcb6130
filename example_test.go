package kernwick_test

import (
	"context"
	"encoding/json"
	"log"

	"github.com/kernwick/kernwick"
)

type closure struct {
	Zone   string `json:"zone"`
	Closed bool   `json:"closed"`
}

func parseClosure(message *kernwick.Message) (parsed closure, err error) {
	err = json.NewDecoder(message.Payload).Decode(&parsed)
	return parsed, err
}

// trackClosures keeps the set of closed zones in the node's own commit record,
// so that each message changes it exactly once, whenever the power fails.
func trackClosures(ctx context.Context, node *kernwick.Node) error {
	closedZones := make(map[string]bool)
	cursor, state := node.Committed()
	if len(state) > 0 {
		if err := json.Unmarshal(state, &closedZones); err != nil {
			return err
		}
	}
	subscription, err := node.Subscribe(cursor)
	if err != nil {
		return err
	}
	for {
		entry, err := subscription.Next(ctx)
		if err != nil {
			return err
		}
		if entry.Gap != nil {
			log.Printf("missed messages of %s: %s", entry.Gap.Sender, entry.Gap.Reason)
		} else if entry.Message.ContentType == "application/json" {
			parsed, err := parseClosure(entry.Message)
			if err != nil {
				return err
			}
			closedZones[parsed.Zone] = parsed.Closed
		}
		cursor.Advance(entry.ID)
		if state, err = json.Marshal(closedZones); err != nil {
			return err
		}
		if err := node.CommitState(cursor, state); err != nil {
			return err
		}
	}
}

func Example() {
	// The node confirms a JSON message only if it parses.
	node, err := kernwick.Open("/etc/kernwick/node.yaml", kernwick.WithDecoder("application/json", func(message *kernwick.Message) error {
		_, err := parseClosure(message)
		return err
	}))
	if err != nil {
		log.Fatal(err)
	}
	defer node.Close()
	log.Print(trackClosures(context.Background(), node))
}
