package main

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
)

func TestSitesAdvisesAThirdVoter(t *testing.T) {
	for voterCount, isExpected := range map[int]bool{2: true, 3: false} {
		site := &client.Site{Name: "s00", Quorum: true}
		for range voterCount {
			site.Voters = append(site.Voters, client.Voter{Reachable: true})
		}
		if advice := strings.Join(listSiteAdvice(site), ""); strings.Contains(advice, "only 2 voters") != isExpected {
			t.Errorf("the advice for %d voters is %q", voterCount, advice)
		}
	}
}
