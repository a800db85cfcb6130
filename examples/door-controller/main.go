//go:build linux

// Command door-controller closes a zone to robots, and unlocks its door only while
// every robot in the zone is confirmed to have applied the closure.
//
//	door-controller --site rotterdam --zone inbound --holder door-1
//
// It reads KERNWICK_API, KERNWICK_TOKEN and KERNWICK_CA. A line on standard input
// stands for the button that staff press once they have left, and releases the
// zone. Any other end of the program leaves the zone closed.
//
// Its output stands for the commands to the lock: "locked: REASON", or "unlocked until T"
// with T in milliseconds of CLOCK_BOOTTIME. The lock must close against entry by itself
// at T, because this process can hang. Kernwick is not a certified safety interlock.
package main

import (
	"bufio"
	"context"
	"crypto/x509"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/kernwick/kernwick/client"
)

func main() {
	if err := runCommand(); err != nil {
		log.Fatal(err)
	}
}

func runCommand() (err error) {
	var controller door
	flag.StringVar(&controller.site, "site", "", "the door's site")
	flag.StringVar(&controller.zone, "zone", "", "the zone behind the door")
	flag.StringVar(&controller.holder, "holder", "", "the door's name, which no other door may use")
	flag.Parse()
	if controller.site == "" || controller.zone == "" || controller.holder == "" {
		return fmt.Errorf("--site %q, --zone %q and --holder %q are all required", controller.site, controller.zone, controller.holder)
	}
	if controller.gateways, err = createClient(); err != nil {
		return err
	}
	defer controller.gateways.Close()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	staffLeft := make(chan struct{})
	go func() {
		if bufio.NewScanner(os.Stdin).Scan() {
			close(staffLeft)
		}
	}()
	return controller.admitStaff(ctx, staffLeft)
}

func createClient() (*client.Client, error) {
	config := client.Config{Addresses: strings.Split(os.Getenv("KERNWICK_API"), ","), Token: os.Getenv("KERNWICK_TOKEN")}
	if path := os.Getenv("KERNWICK_CA"); path != "" {
		certificates, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("KERNWICK_CA: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("KERNWICK_CA %q holds no PEM certificate", path)
		}
	}
	return client.New(config)
}
