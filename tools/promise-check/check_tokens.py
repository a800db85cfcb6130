"""Checks of token scopes and revocation, against the table in docs/reference/http-api.md."""

OWN_SENDER_OPERATIONS = {"publish", "read_message", "expire_message"}
SITE_READS = {"read_message", "read_other_sender", "read_member"}
PERMITTED_OPERATIONS = {
    "reader": SITE_READS | {"read_other_site", "read_member_of_other_site"},
    "site-reader": SITE_READS,
    "publisher": OWN_SENDER_OPERATIONS,
    "site-publisher": OWN_SENDER_OPERATIONS | {"publish_as_other_sender", "read_other_sender", "expire_other_sender"},
    "locator": {"move"},
}
SUCCESS_CODES = {"publish": 202, "publish_as_other_sender": 202}


def check_scopes(record):
    for event in record.events["token_request"]:
        is_permitted = event["operation"] in PERMITTED_OPERATIONS[event["token_name"]]
        record.coverage["token requests permitted" if is_permitted else "token requests denied"] += 1
        expected_code = SUCCESS_CODES.get(event["operation"], 200) if is_permitted else 403
        record.require(event["code"] == expected_code, "token wrong_answer", event["token_name"], event["operation"],
                       event["gateway"], event["code"], "expected", expected_code, event["body"])


def check_denied_publishes(record):
    digests = {event["sha256"] for event in record.events["token_request"] if event["code"] == 403 and "sha256" in event}
    for name, entries in record.logs.items():
        for entry in entries:
            if entry.get("sha256") in digests:
                record.require(False, "token denied_but_delivered", name, entry)


def check_revocations(record):
    for event in record.events["revoked_token_request"]:
        record.coverage["revoked token refused" + " after a restart" * event["is_after_restart"]] += event["code"] == 401
        record.require(event["code"] == 401, "token accepted_after_revocation", event["token_id"], event["gateway"],
                       event["code"], record.format_interval(event))
