// Command robot is a robot application that embeds a Kernwick node. It tracks the
// closed zones, and prints whenever the robot may move or must stop.
//
//	robot --config /var/lib/kernwick/node.yaml --zone z01
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"
)

func main() {
	config := robotConfig{output: os.Stdout}
	flag.StringVar(&config.nodeConfigPath, "config", "node.yaml", "the node's node.yaml")
	flag.StringVar(&config.zone, "zone", "", "the zone that the robot is in")
	flag.DurationVar(&config.maxStaleness, "max-staleness", 2*time.Second, "the staleness at which the robot stops")
	flag.Parse()
	if config.zone == "" {
		log.Fatal("--zone is required")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runRobot(ctx, config)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}
