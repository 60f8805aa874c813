"""Each doctored record lacks one condition of a rule's exception."""

from faultcheck.checker import copies, order, outcomes, progress

from ..sample import PHOTO
from . import check_rule


def create_attachments(state):
    return [PHOTO | {"state": state}]


def reset_destination(sample, is_known):
    sample.lose_disk("b")
    if is_known:
        sample.send_note("0")
        sample.show_note("b", "0", device_incarnation=2)
        sample.report_state("0", "delivered")


def hand_over_notes(sample):
    sample.send_note("1")
    sample.send_note("2")
    answer = {"state": "complete", "taker": {"device_id": "carrier"}}
    sample.add_call("handover", "a", 200, answer=answer)


HEADER = {"sender_index": 0, "incarnation": 1, "destination_index": 1, "fragment": False}
READDRESSING_CASES = [
    (False, {}),
    (True, {}),
    (False, {"fragment": True}),
    (False, {"sender_index": 2}),
    (False, {"incarnation": 2}),
    (False, {"destination_index": 2}),
    (False, {"sequence": 9}),
]


@check_rule(copies.find_missing_sender_copies, *READDRESSING_CASES)
@check_rule(copies.find_missing_handover_copies, *READDRESSING_CASES)
def readdress_notes(sample, values):
    is_reset_known, header_changes = values
    reset_destination(sample, is_reset_known)
    hand_over_notes(sample)
    first, second = (HEADER | {"sequence": sample.notes[key]["sequence"]} for key in "12")
    for headers in ({"1": first, "2": second}, {"new 1": first, "new 2": second | header_changes}):
        disk = {"tokens": dict.fromkeys(headers, 1), "headers": headers}
        sample.add_snapshot(a=disk, carrier=disk)


@check_rule(copies.find_missing_handover_copies, "saved", "delivered")
def delete_handed_notes(sample, state):
    hand_over_notes(sample)
    sample.lose_disk("b")
    sample.add_snapshot()
    sample.report_state("1", state)
    sample.add_poll("a", outbox={"1": None, "2": None})


@check_rule(order.find_overtaken_notes, False, True)
def overtake_deleted_note(sample, is_reset_known):
    reset_destination(sample, is_reset_known)
    sample.send_note("1")
    sample.send_note("2")
    sample.add_poll("a", outbox={"1": None})
    sample.show_note("b", "2")


@check_rule(outcomes.find_false_attachment_deliveries, "complete", "missing")
def deliver_attachment_before_text(sample, state):
    sample.send_note("1", ttl_s=1)
    sample.report_state("1", "expired_unconfirmed", attachments=create_attachments("delivered"))
    sample.show_note("b", "1", attachments=create_attachments(state))


@check_rule(
    outcomes.find_false_attachment_deliveries,
    ("pending", False),
    ("pending", True),
    ("missing", False),
)
@check_rule(outcomes.find_false_attachment_deliveries, ("complete", True))
def deliver_attachment_of_deleted_note(sample, values):
    state, is_isolated = values
    sample.send_note("1")
    sample.show_note("b", "1", attachments=create_attachments(state))
    sample.add_call("delete_entry", "b", 204, id="1", is_isolated=is_isolated)
    sample.add_poll("b", inbox={"1/1": {"kind": "deleted", "message_id": "1"}})
    sample.report_state("1", "delivered", attachments=create_attachments("delivered"))


@check_rule(progress.find_pending_attachments, (1, "pending"), (100, "pending"), (100, "complete"))
def wait_for_expired_attachment(sample, values):
    ttl_s, colleague_state = values
    sample.send_note("1", "ward", ttl_s=ttl_s)
    sample.show_note("m2", "1", attachments=create_attachments(colleague_state))
    sample.show_note("m1", "1", attachments=create_attachments("pending"))
    sample.lose_disk("m2")
    sample.time += 1000
    sample.poll_nodes()


@check_rule(progress.find_pending_attachments, "missing", "pending")
def receive_fragment_after_expiry(sample, state):
    sample.send_note("1", "ward", ttl_s=100)
    for next_state in ("pending", state, "pending"):
        sample.show_note("m1", "1", index=1, attachments=create_attachments(next_state))
        sample.time += 1000


@check_rule(outcomes.find_changed_outcomes, "confirmed", "unconfirmed")
def receive_late_attachment_receipt(sample, replication):
    sample.send_note("1", "ward", attachments=create_attachments("expired_unconfirmed"))
    sample.report_state("1", "delivered", replication="confirmed")
    sample.report_state(
        "1", "delivered", replication=replication, attachments=create_attachments("delivered")
    )


@check_rule(
    progress.find_pending_attachments,
    (["m1", "m2"], True),
    (["m1", "m2"], False),
    (["m1"], True),
    ([], True),
)
def lose_confirmed_attachment(sample, values):
    wiped_nodes, is_warned = values
    sample.send_note("1", "ward")
    for member in ("m1", "m2"):
        sample.show_note(member, "1", attachments=create_attachments("complete"))
    fields = {"replication": "confirmed", "loss_suspected": is_warned}
    sample.report_state("1", "delivered", attachments=create_attachments("delivered"), **fields)
    for node in wiped_nodes:
        sample.lose_disk(node)
    sample.show_note("m1", "1", index=1, attachments=create_attachments("pending"))


@check_rule(progress.find_unresolved_notes, 1000, 5)
def delete_incomplete_note(sample, ttl_s):
    sample.send_note("1", ttl_s=ttl_s)
    sample.show_note("b", "1", "deleted")
    sample.report_state("1", "delivered", attachments=create_attachments("saved"))


@check_rule(
    progress.find_missing_second_receipts,
    (1000, "confirmed", ["m1", "m2"]),
    (60, "confirmed", ["m1", "m2"]),
    (1000, "pending", ["m1", "m2"]),
    (1000, "confirmed", ["m1"]),
)
def lose_second_receipt(sample, values):
    ttl_s, replication, members = values
    sample.send_note("1", "ward", ttl_s=ttl_s)
    sample.save_backup("a")
    for member in members:
        sample.show_note(member, "1")
    sample.report_state("1", "delivered", replication=replication)
    sample.lose_disk("a", "restore")
    sample.report_state("1", "delivered", replication="pending")
