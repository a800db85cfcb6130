package record

import (
	"slices"
	"strings"
)

// Rule is one testable consequence of a promise. README.md defines each.
type Rule string

func parseRules(text string) (names []Rule) {
	for name := range strings.FieldsSeq(text) {
		names = append(names, Rule(name))
	}
	return names
}

var (
	messageRules = parseRules(`receipt_readable receipt_reachable payload_intact applied_stated frozen_targets final_states outcome settled
		once_in_order issued_order no_omission only_targets accepted_saved idempotent_key safety_admitted no_exit`)
	// zoneRules are those of the profiles with robots.
	zoneRules = parseRules("clear_closed clear_confirmed clear_answer closure_stands stop_guarantee zone_state stale_release status_code applied_final")
	// siteRules are those of the two profiles with FailingSite.
	siteRules = parseRules(`staleness ready_complete stale_without_ledger no_motion no_entry positions_lapse latest_position one_result
		recovery_holds hold_grants_nothing loss_grants_nothing cold_start clone_detected clone_blocks one_machine foreign_disk clear_at_last`)

	// RulesByProfile has the rules for which a run with all its faults must have a case. Every rule applies to every record.
	RulesByProfile = map[Profile][]Rule{
		ProfileLoad: slices.Concat(messageRules, zoneRules, parseRules(`receipt_on_disk zone_targets resend_targets refusal_reason no_early_expiry transfer
			justified_gap isolation rejected_absent recovery socket_queue applied_count if_latest clear_positions clear_message immobilized`)),
		ProfileProbe: slices.Concat(messageRules, parseRules(`rejected_absent socket_queue applied_reported staleness ready_complete ready_registered
			gated_clearance gated_receipt gated_ready token_scope token_revoked token_revoked_at_start sender_limit bad_input`)),
		ProfileSite: slices.Concat(messageRules, zoneRules, siteRules, parseRules("unsupported_blocks")),
		ProfileOperations: slices.Concat(messageRules, zoneRules, siteRules, parseRules(`lookahead parked_no_lease parked_listed stale_ticket joined_no_lease join_refused
			artifact_intact artifact_assigned artifact_current artifact_at_last rollout_waves event_order event_complete event_outcome`)),
	}

	// timedRules have a limit of a few seconds, or need spare CPU. A busy machine can violate them, and no other rule.
	timedRules = parseRules("isolation safety_admitted recovery cold_start clone_detected token_revoked_at_start")
)

// listAllRules returns each rule once.
func listAllRules() (names []Rule) {
	for _, name := range slices.Concat(RulesByProfile[ProfileLoad], RulesByProfile[ProfileProbe], RulesByProfile[ProfileSite], RulesByProfile[ProfileOperations]) {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}
