package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
)

// createClient is for gateways on loopback. Others also need Config.RootCAs, from the fleet's tls-ca.pem.
func createClient() *client.Client {
	api, err := client.New(client.Config{Addresses: strings.Split(os.Getenv("KERNWICK_API"), ","), Token: os.Getenv("KERNWICK_TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	return api
}

// A door keeps its zone closed for one visit. examples/door-controller also gives the lock a deadline, in case the program hangs.
func Example_door() {
	api, ctx := createClient(), context.Background()
	closure, err := api.CloseZone(ctx, client.Closure{Site: "rotterdam", Zone: "storage", Holder: "door-7"})
	if err != nil {
		log.Fatal(err)
	}
	visitCtx, endVisit := context.WithCancel(ctx)
	go func() {
		// A line stands for the button that staff press once they have left.
		if _, err := fmt.Scanln(); err == nil {
			endVisit()
		}
	}()
	for clearance, err := range api.WatchZoneClearance(visitCtx, "rotterdam", "storage", client.LevelDelivered) {
		fmt.Println("unlocked:", err == nil && clearance.RequireClosure(closure.ClosureID).Clear)
	}
	fmt.Println("unlocked:", false)
	<-visitCtx.Done() // If the watch has failed, staff may still be in the zone.
	if err := api.ReleaseZone(ctx, client.Release{Site: "rotterdam", Zone: "storage", Holder: "door-7", ClosureID: closure.ClosureID}); err != nil {
		log.Fatal(err)
	}
}

// A sender publishes in order without waiting for each answer. The keys make it safe to run the program again.
func Example_sender() {
	publisher, ctx := createClient().NewPublisher("rotterdam/picks", client.DefaultMaxInFlight), context.Background()
	for aisle := range 100 {
		pick := client.Publication{To: "class=robot", IdempotencyKey: fmt.Sprint("pick-", aisle), Payload: fmt.Appendf(nil, `{"aisle": %d}`, aisle)}
		if _, err := publisher.Submit(ctx, pick); err != nil {
			log.Fatal(err)
		}
	}
	if err := publisher.Flush(ctx); err != nil {
		log.Fatal(err)
	}
}

// A position feed measures after it has taken a ticket, and reports all its robots in each period.
func Example_positionFeed() {
	api := createClient()
	for range time.Tick(time.Second) {
		if _, err := api.MeasurePositions(context.Background(), "rotterdam", readPositions); err != nil {
			log.Print(err) // The positions lapse unless a later report succeeds.
		}
	}
}

func readPositions(context.Context) (client.Positions, error) {
	zones := map[string][]string{"rotterdam-robot-0000": {"storage"}, "rotterdam-robot-0001": {"storage", "packing"}}
	return client.Positions{Positions: zones}, nil
}
