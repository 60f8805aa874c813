from faultcheck.checker import outcomes

from ..sample import PHOTO
from . import check_rule


@check_rule(outcomes.find_false_deliveries, ["m1"], [])
@check_rule(outcomes.find_false_confirmations, ["m1", "m2"], ["m1"])
def confirm_note(sample, members):
    sample.send_note("1", "ward")
    for member in members:
        sample.show_note(member, "1")
    sample.report_state("1", "delivered", replication="confirmed")
    sample.show_note("m2", "1")


@check_rule(
    outcomes.find_false_attachment_deliveries,
    ("complete", "pending"),
    ("pending", "pending"),
    ("complete", "confirmed"),
)
def deliver_attachment(sample, values):
    state, replication = values
    sample.send_note("1", "ward", attachments=[PHOTO | {"state": "delivered"}])
    sample.show_note("m1", "1", attachments=[PHOTO | {"state": state}])
    sample.report_state("1", "delivered", replication=replication)


@check_rule(
    outcomes.find_false_attachment_deliveries,
    ({}, "pending"),
    ({}, "confirmed"),
    ({"digest": "truncated"}, "pending"),
    ({"id": "2"}, "pending"),
    ({"node": "carrier"}, "pending"),
    ({"start": 1000}, "pending"),
)
def deliver_attachment_to_member_without_entry(sample, values):
    overrides, replication = values
    sample.send_note("1", "ward", attachments=[PHOTO | {"state": "saved"}])
    sample.show_note("m1", "1", attachments=[PHOTO | {"state": "pending"}])
    probe = {"node": "m2", "id": "1", "digest": "photo", "start": sample.time + 1}
    attachments = [PHOTO | {"state": "delivered"}]
    sample.report_state("1", "delivered", replication=replication, attachments=attachments)
    sample.add_event("probe", **probe | overrides)


@check_rule(outcomes.find_early_expiries, 5, 1000)
@check_rule(outcomes.find_overstated_ages, 5, 1000)
def expire_note(sample, ttl_s):
    sample.send_note("1", ttl_s=ttl_s)
    sample.report_state("1", "expired_unconfirmed", min_age_s=ttl_s)


@check_rule(outcomes.find_false_failures, "destination_reset", "destination_replaced", "damaged")
def fail_note(sample, reason):
    sample.send_note("1")
    sample.lose_disk("b")
    sample.report_state("1", "undeliverable", reason=reason)


@check_rule(outcomes.find_false_failures, "b", "carrier")
def fail_note_after_known_reset(sample, wiped_node):
    fail_note(sample, "destination_reset")
    sample.send_note("2")
    sample.lose_disk(wiped_node)
    sample.report_state("2", "undeliverable", reason="destination_reset")


@check_rule(outcomes.find_false_failures, ("a", False), ("b", False), ("a", True))
def fail_note_of_replaced_sender(sample, values):
    replaced_node, is_successor = values
    sample.add_event("roster", kind="replace", node=replaced_node)
    if is_successor:
        sample.lose_disk("a", "replace")
    sample.send_note("1")
    sample.report_state("1", "undeliverable", reason="sender_revoked")


@check_rule(outcomes.find_changed_outcomes, "delivered", "saved")
@check_rule(outcomes.find_false_failures, "delivered", "cancelled")
def change_outcome(sample, state):
    expire_note(sample, 5)
    sample.report_state("1", state)


@check_rule(outcomes.find_changed_outcomes, "confirmed", "unconfirmed")
def change_replication(sample, replication):
    confirm_note(sample, ["m1", "m2"])
    sample.report_state("1", "delivered", replication=replication)


@check_rule(outcomes.find_early_expiries, "a", "b")
def end_replication_early(sample, revoked_node):
    sample.send_note("1", "ward")
    sample.add_event("roster", kind="revoke", node=revoked_node)
    sample.report_state("1", "delivered", replication="unconfirmed")


@check_rule(outcomes.find_false_attachment_deliveries, "m2", "m1")
def probe_member_who_listed_pending_attachment(sample, node):
    deliver_attachment_to_member_without_entry(sample, ({"node": node}, "pending"))
