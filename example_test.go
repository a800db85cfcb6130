package kernwick_test

import (
	"context"
	"encoding/json"
	"log"
	"time"

	"github.com/kernwick/kernwick"
)

const limitSender = "s00/speed-limits"

// speedLimit is both a message of limitSender and the program's state. The zero value stops the robot.
type speedLimit struct {
	MetersPerSecond float64 `json:"meters_per_second"`
}

func parseLimit(message *kernwick.Message) (parsed speedLimit, err error) {
	err = json.NewDecoder(message.Payload).Decode(&parsed)
	return parsed, err
}

func applyEntry(limit speedLimit, entry kernwick.Entry) (speedLimit, error) {
	switch {
	case entry.ID.Sender != limitSender:
		return limit, nil
	case entry.Gap != nil || entry.Message.ContentType != "application/json":
		// A missed message may have lowered the limit, so the robot stops until the next one.
		return speedLimit{}, nil
	}
	return parseLimit(entry.Message)
}

// trackLimit keeps the speed limit in the node's own commit record, so
// that each entry changes it exactly once, whenever the power fails.
func trackLimit(ctx context.Context, node *kernwick.Node) error {
	var limit speedLimit
	cursor, state := node.Committed()
	if len(state) > 0 {
		if err := json.Unmarshal(state, &limit); err != nil {
			return err
		}
	}
	subscription, err := node.Subscribe(cursor)
	if err != nil {
		return err
	}
	for {
		log.Printf("speed limit: %g m/s", limit.MetersPerSecond)
		entry, err := subscription.Next(ctx)
		if err != nil {
			return err
		}
		if limit, err = applyEntry(limit, entry); err != nil {
			return err
		}
		cursor.Advance(entry.ID)
		if state, err = json.Marshal(limit); err != nil {
			return err
		}
		if err := node.CommitState(cursor, state); err != nil {
			return err
		}
	}
}

func Example() {
	// The node confirms a speed limit only if it parses.
	node, err := kernwick.Open("/etc/kernwick/node.yaml", kernwick.WithDecoder("application/json", func(message *kernwick.Message) (err error) {
		if message.Sender == limitSender {
			_, err = parseLimit(message)
		}
		return err
	}))
	if err != nil {
		log.Fatal(err)
	}
	defer node.Close()
	log.Print(trackLimit(context.Background(), node))
}

func ExampleNode_Zones() {
	node, err := kernwick.Open("/etc/kernwick/node.yaml")
	if err != nil {
		log.Fatal(err)
	}
	defer node.Close()
	for err == nil {
		zones := node.Zones()
		// The robot is in z01 and heads for z02. Its motors must stop by themselves after zones.ValidFor.
		log.Print("may move: ", zones.AllowsMotion("z01", "z02"))
		if zones.ID != (kernwick.ID{}) {
			err = node.AcknowledgeZones(zones.ID)
		}
		select {
		case <-zones.Changed:
		case <-time.After(100 * time.Millisecond):
		}
	}
	log.Print(err)
}
