package api

// metricHelp has the HELP text of each of the product's metrics, by its name without the prefix "kernwick_".
var metricHelp = map[string]string{
	"info":              "1, with the gateway's site as a label.",
	"build_info":        "1, with the gateway's software version as a label.",
	"ready":             "1 once the gateway has joined its site.",
	"staleness_seconds": "Time since the gateway was last current with its site's ledger.",
	"sites":             "Sites whose roster the gateway has.",
	"duplicate_names":   "Member names that several sites have.",

	"ledger_quorum":          "1 if the ledger of the gateway's site has answered.",
	"ledger_phase":           "1 for the phase that the ledger is in, and 0 for the others.",
	"ledger_term":            "Raft term of the ledger.",
	"ledger_voters":          "Voters of the ledger.",
	"ledger_active_voters":   "Voters that are reachable, caught up and have a working disk.",
	"ledger_max_lag_entries": "Largest number of log entries that a voter lacks.",

	"members":              "Members of the site.",
	"connected_members":    "Members of the site that are connected to a relay.",
	"members_by_version":   "Members by the software version with which they last started.",
	"address_mismatches":   "Relays and gateways that do not send from their stored address.",
	"removed_on_site":      "Removed robots that are not declared off site, and so block every zone.",
	"unknown_positions":    "Robots without a position.",
	"lapsed_positions":     "Robots whose position has lapsed.",
	"positions_stale":      "1 if the site's positions are stale.",
	"immobilized_members":  "Robots that are declared immobilized.",
	"duplicate_identities": "Members whose key several machines use.",
	"unbound_keys":         "Robots whose key is bound to no machine.",

	"zone_closed":           "1 while the zone has a holder.",
	"zone_clear":            "1 while the zone is clear at the level delivered.",
	"zone_blocking_members": "Robots that keep the zone from being clear.",
	"zone_stopped_members":  "Robots that count for the zone only by their stop guarantee.",

	"capacity_used_ratio":                "Share of a configured limit that is in use.",
	"pending_messages":                   "Messages of the site's senders whose outcome is pending.",
	"oldest_pending_message_age_seconds": "Time since the acceptance of the oldest pending message.",
	"completion_median_seconds":          "Median time from acceptance to completion in the last minute.",
	"completion_p99_seconds":             "99th percentile of the time from acceptance to completion in the last minute.",

	"audit_bytes":          "Size of the leader's audit log.",
	"audit_failing":        "1 if the last write to the leader's audit log failed.",
	"audit_truncated":      "1 if max_audit_size deletes events early.",
	"disk_available_bytes": "Free space on the file system of the data directory.",
	"disk_size_bytes":      "Size of the file system of the data directory.",

	"certificate_expiry_timestamp_seconds": "Unix time at which a certificate expires.",
	"expiring_peer_certificates":           "Connected peers whose certificate expires within 30 days.",

	"links":                            "Open links.",
	"closed_links_total":               "Links that have closed.",
	"sent_bytes_total":                 "UDP bytes sent.",
	"received_bytes_total":             "UDP bytes received.",
	"sent_datagrams_total":             "Datagrams sent.",
	"lost_datagrams_total":             "Sent datagrams that were declared lost.",
	"dropped_datagrams_total":          "Received datagrams that were discarded.",
	"payload_bytes_total":              "Payload bytes received, with duplicates.",
	"distinct_payload_bytes_total":     "Payload bytes received, without duplicates.",
	"wan_payload_bytes_total":          "Payload bytes received from other sites, with duplicates.",
	"distinct_wan_payload_bytes_total": "Payload bytes received from other sites, without duplicates.",
	"receipt_frames_total":             "Receipt frames received.",

	"http_requests_total":           "HTTP requests that have been answered.",
	"http_request_duration_seconds": "Duration of HTTP requests.",
	"http_open_streams":             "Open event streams.",
	"http_upload_bytes":             "Memory that uploads in progress use.",
}
