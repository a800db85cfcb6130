// Package ledgertest has the rosters, requests and assertions that the tests of the ledger's packages share.
package ledgertest
