"""For each rule, a change of a record that the rule must report. Each gets the events and the evidence of a case that passed."""

from typing import Any


def remove_events(events, is_removed):
    events[:] = [event for event in events if not is_removed(event)]


def add_motion(events, evidence):
    answer = evidence["answer"]
    events.append({"kind": "motor", "robot": evidence["robot"], "time": answer["sent"] - 0.001, "deadline": answer["received"]})


def apply_guarantee_early(events, answer):
    first_close = next(event for event in events if event["kind"] == "close" and event["zone"] == answer["zone"])
    answer.update(sent=first_close["sent"] + 1.2, received=first_close["sent"] + 1.3)


def renew_permit_in_hold(events: list[dict[str, Any]], evidence: dict[str, Any]) -> None:
    middle = sum(evidence["hold"]) / 2
    next(event for event in events if event["kind"] == "permit").update(sent=middle, received=middle, valid_for=1.0)


def remove_payloads(events, _):
    for event in events:
        if event["kind"] in ("close", "robot"):
            event.update(has_payload=False, reads_state=False)


CORRUPTIONS = {
    "status_code": lambda _, answer: answer.update(status=409 if answer["status"] == 200 else 200),
    "clear_is_closed": lambda events, answer: events.append({
        "kind": "release", "time": 0, "sent": 0, "received": answer["sent"], "closure_id": answer["body"]["holders"][0]["closure_id"]}),
    "closure_stands": lambda _, answer: answer["body"].update(holders=[], cause="open"),
    "recovery_holds_site": lambda _, answer: answer["body"].update(history=0),
    "hold_grants_nothing": renew_permit_in_hold,
    "loss_grants_nothing": renew_permit_in_hold,
    "cold_start_is_unattended": lambda _, event: event.update(start=event["time"] - 5.1),
    "permit_has_closures": lambda _, permit: permit.update(closed=[]),
    "clear_means_known": lambda _, evidence: evidence["permit"].update(closed=[]),
    "no_motion_when_clear": add_motion,
    "stop_guarantee": apply_guarantee_early,
    "positions_lapse": lambda events, answer: remove_events(events, lambda event: event["kind"] == "report" and event["sent"] > answer["sent"]),
    "latest_position_counts": lambda _, evidence: evidence["member"].update(zones=[]),
    "repeated_call_has_one_result": lambda _, answer: answer["body"].update(id="another"),
    "unsupported_blocks": remove_payloads,
    "clone_blocks": lambda _, answer: answer["body"].update(clear=True, stopped=[]),
    "one_machine_has_permits": lambda events, permit: events.append({**permit, "is_clone": False, "received": permit["sent"] - 0.001}),
    "foreign_disk": lambda _, event: event.update(exit_code=None),
    "site_recovers": lambda _, evidence: evidence["answers"][0]["body"].update(clear=False),
    "p1_id_names_one_content": lambda _, event: event.update(sha256=""),
    "p1_receipt_is_true": lambda events, evidence: remove_events(events, lambda event: event.get("entry", {}).get("id") == evidence["id"]),
    "p1_applied_is_stated": lambda _, evidence: evidence["peer"].update(applied=True),
    "p1_no_receipt_while_unreachable": lambda _, evidence: evidence["peer"].update(state="delivered"),
    "p2_states_are_final": lambda _, evidence: evidence["peer"].update(state="pending"),
    "p2_counts": lambda _, answer: answer["body"].update(outcome="pending" if answer["body"]["outcome"] == "complete" else "complete"),
    "p4_once_in_order": lambda events, event: events.append(event),
    "p6_accepted_is_saved": lambda _, evidence: evidence["status"].clear(),
}
