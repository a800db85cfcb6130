package main

import (
	"context"
	"crypto/ecdh"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// changeVoters repeatedly makes 3 random connected gateways the voters of site.
func (l *load) changeVoters(ctx context.Context, site string) {
	api := l.newClient(site)
	for l.continueAfter(ctx, 15*time.Second+rand.N(20*time.Second)) {
		list, err := api.ListMembers(ctx, "class=gateway,site="+site)
		if err != nil {
			continue
		}
		var voters []string
		for _, gateway := range list.Members {
			if gateway.Connection == client.Connected {
				voters = slices.Insert(voters, rand.IntN(len(voters)+1), gateway.Name)
			}
		}
		if len(voters) >= 3 {
			start := record.GetTime()
			err = api.SetVoters(ctx, site, voters[:3])
			log.Printf("set voters %v: error %v", voters[:3], err)
			l.writeEvent(record.Event{Fault: &record.Fault{Interval: record.EndInterval(start), Action: record.ActionSetVoters}})
		}
	}
}

// transferMembers imports pairs of devices that never start, publishes to them, and transfers them to the other site.
func (l *load) transferMembers(ctx context.Context) {
	api := l.newClient("")
	var names []string
	for index := 1; l.continueAfter(ctx, 5*time.Second); index++ {
		p := newPublish("north/imported", index)
		p.Targets = []string{fmt.Sprintf("north-x%d", index), fmt.Sprintf("north-y%d", index)}
		var batch []client.Enrollment
		for _, name := range p.Targets {
			key, err := ecdh.X25519().GenerateKey(nil)
			exitOnError(err)
			batch = append(batch, client.Enrollment{Name: name, Class: record.ClassScanner, PublicKey: key.PublicKey().Bytes()})
		}
		retryCall(ctx, func() error {
			_, err := api.EnrollMembers(ctx, "north", batch)
			return err
		})
		l.publishOnce(ctx, api, p)
		sleepFor(ctx, 4*time.Second) // The ledger moves the message to its disk.
		for _, name := range p.Targets {
			retryCall(ctx, func() error {
				_, err := api.TransferMember(ctx, "north/"+name, client.Transfer{Site: "south", OffSite: true})
				return err
			})
		}
		names = append(names, p.Targets...)
	}
	var list *client.MemberList
	retryCall(ctx, func() (err error) {
		list, err = api.ListMembers(ctx, "class=scanner")
		return err
	})
	for _, name := range names {
		result := record.Transfer{Name: name, Destination: "south"}
		for _, m := range list.Members {
			if m.Name == name {
				result.ActiveSites = append(result.ActiveSites, m.Site)
			}
		}
		l.writeEvent(record.Event{Transfer: &result})
	}
}
