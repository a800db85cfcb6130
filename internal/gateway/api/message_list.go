package api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// siteCursor is the position of a listing in one site's ledger.
type siteCursor struct {
	site string
	// before is protocol.ListQuery.Before.
	before uint64
}

// siteListing is the part of one site's page that the merge has not yet taken.
type siteListing struct {
	site string
	protocol.MessageList
}

// listMessages merges the pages of the sites concerned, newest first. Its cursor
// has the position in each site that has further messages.
func (x *exchange) listMessages() error {
	filter := protocol.ListQuery{
		Sender:  parseParameter(&x.query, "sender", "", message.ParseSender),
		Peer:    x.query.getText("peer"),
		Outcome: parseOptional(&x.query, "outcome", protocol.ParseOutcome),
		Limit:   cmp.Or(x.query.getInteger("limit", protocol.MaxListLimit), protocol.DefaultListLimit),
	}
	cursors, err := x.selectCursors(filter.Sender)
	if err != nil {
		return err
	}
	timeout := fanOutTimeout
	if len(cursors) == 1 {
		timeout = ledgerTimeout
	}
	results := fanOut(cursors, func(cursor siteCursor) (*protocol.Response, error) {
		siteFilter := filter
		siteFilter.Before = cursor.before
		return x.callLedger(cursor.site, &protocol.Request{Operation: &siteFilter}, timeout)
	})
	if err := x.verifyUnknownPeer(filter.Peer, results); err != nil {
		return err
	}
	page := client.MessagePage{Messages: []client.Status{}}
	var listings []*siteListing
	for i, result := range results {
		switch {
		case result.err == nil:
			listings = append(listings, &siteListing{cursors[i].site, *result.value.List})
		case isUnavailable(result.err) && len(cursors) > 1:
			page.UnreachableSites = append(page.UnreachableSites, cursors[i].site)
		default:
			return result.err
		}
	}
	var peers []protocol.Peer
	var peerResults []*client.Peer
	for range filter.Limit {
		if status := takeNewest(listings); status != nil && x.claims.AllowsSender(status.ID.Sender) && (status.Peer == nil || x.claims.AllowsSite(status.Peer.Site)) {
			result := convert.Status(status, protocol.LevelDelivered)
			if status.Peer != nil {
				result.Peer = &client.Peer{}
				peers, peerResults = append(peers, *status.Peer), append(peerResults, result.Peer)
			}
			page.Messages = append(page.Messages, *result)
		}
	}
	presence := x.fetchPresence(peers)
	for i, result := range peerResults {
		*result = convert.Peer(&peers[i], presence[peers[i].Site])
	}
	page.Next = formatCursors(listings)
	return writeJSON(x, http.StatusOK, page)
}

// verifyUnknownPeer checks the rejections of peer in results against current rosters.
// If the member exists, it marks each ledger that has not yet imported it as unavailable.
func (x *exchange) verifyUnknownPeer(peer string, results []siteResult[*protocol.Response]) error {
	rejectsPeer := func(result siteResult[*protocol.Response]) bool {
		return client.GetStatusCode(result.err) == http.StatusUnprocessableEntity && x.convertError(result.err).Parameter == "peer"
	}
	if !slices.ContainsFunc(results, rejectsPeer) {
		return nil
	}
	siteName, name, isQualified := strings.Cut(peer, "/")
	sites := x.listPermittedRosters()
	if !isQualified {
		name = peer
	} else if home := roster.FindSite(siteName, sites); home != nil {
		sites = []*roster.Roster{home}
	}
	refreshErr := x.refreshRosters(sites)
	if !slices.ContainsFunc(x.listPermittedRosters(), func(home *roster.Roster) bool {
		_, isFound := home.FindLatest(name)
		return isFound && (!isQualified || home.Site == siteName)
	}) {
		return refreshErr
	}
	for i := range results {
		if rejectsPeer(results[i]) {
			results[i].err = newProblem(http.StatusServiceUnavailable, "peer", peer, "is not yet known to the sender's ledger")
		}
	}
	return nil
}

func (x *exchange) selectCursors(sender message.Sender) ([]siteCursor, error) {
	site := x.query.getText("site")
	cursors := parseOptional(&x.query, "after", parseCursors)
	err := x.query.err
	switch {
	case err != nil:
	case sender != "" && site != "" && site != sender.Site():
		err = newProblem(http.StatusUnprocessableEntity, "site", site, "is not the site of sender %s", sender)
	case sender != "":
		site, err = sender.Site(), x.authorizeSender(sender, "sender", string(sender), http.StatusUnprocessableEntity)
	case site != "":
		_, err = x.authorizeSite(site, "site", site, http.StatusUnprocessableEntity)
	}
	if err != nil {
		return nil, err
	}
	var selected []siteCursor
	for _, candidate := range x.listPermittedRosters() {
		cursor, isListed := siteCursor{site: candidate.Site}, true
		if cursors != nil {
			cursor.before, isListed = (*cursors)[cursor.site]
		}
		if isListed && (site == "" || site == cursor.site) {
			selected = append(selected, cursor)
		}
	}
	return selected, nil
}

// takeNewest removes and returns the latest message of all listings, or nil.
func takeNewest(listings []*siteListing) *protocol.Status {
	var newest *siteListing
	for _, listing := range listings {
		if len(listing.Messages) > 0 && (newest == nil || listing.Messages[0].AcceptedAt.After(newest.Messages[0].AcceptedAt)) {
			newest = listing
		}
	}
	if newest == nil {
		return nil
	}
	status := &newest.Messages[0]
	newest.Messages = newest.Messages[1:]
	return status
}

func formatCursors(listings []*siteListing) string {
	var fields []string
	for _, listing := range listings {
		if len(listing.Messages) > 0 {
			fields = append(fields, listing.site, strconv.FormatUint(listing.Messages[0].Number+1, 10))
		} else if listing.Next != 0 {
			fields = append(fields, listing.site, strconv.FormatUint(listing.Next, 10))
		}
	}
	return strings.Join(fields, "~")
}

// parseCursors returns protocol.ListQuery.Before by site.
func parseCursors(text string) (map[string]uint64, error) {
	cursors := map[string]uint64{}
	for rest, hasMore := text, true; hasMore; {
		var site, number string
		site, rest, _ = strings.Cut(rest, "~")
		number, rest, hasMore = strings.Cut(rest, "~")
		before, err := strconv.ParseUint(number, 10, 64)
		if err != nil || len(cursors) >= protocol.MaxSiteCount {
			return nil, fmt.Errorf(`after %q is not the "next" of a previous page`, text)
		}
		cursors[site] = before
	}
	return cursors, nil
}
