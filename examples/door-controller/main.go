// Command door-controller closes a zone to robots, and unlocks its door only while
// every robot in the zone is confirmed to have applied the closure.
//
//	door-controller --sender rotterdam/door-1 --zone inbound
//
// It reads KERNWICK_API, KERNWICK_TOKEN and KERNWICK_CA. A line on standard input
// stands for the button that staff press once they have left, and reopens the
// zone. Any other end of the program leaves the zone closed.
//
// Kernwick is not a certified safety interlock.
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
	controller := door{output: os.Stdout}
	flag.StringVar(&controller.sender, "sender", "", "this door's sender, as SITE/door-NAME")
	flag.StringVar(&controller.zone, "zone", "", "the zone behind the door")
	flag.Parse()
	if controller.sender == "" || controller.zone == "" {
		return fmt.Errorf("--sender %q and --zone %q are both required", controller.sender, controller.zone)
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
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("KERNWICK_CA %q holds no PEM certificate", path)
		}
	}
	return client.New(config)
}
