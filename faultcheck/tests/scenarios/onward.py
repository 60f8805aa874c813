"""Worker "a" refers to the facility, and its member "m1" sends that onward to hospital "b"."""

from faultcheck.checker import delivery, durability, erasure, forwarding, onward, referrals
from faultcheck.checker import statuses
from faultcheck.checker.record import compute_comment_digest

from ..sample import PHOTO
from . import check_rule
from .referrals import ARRIVED, create_status, update_entry

ORIGIN = {"sender": "a", "verified": True, "attachments": [PHOTO]}
COMPLETE_PHOTO = PHOTO | {"state": "complete"}
OTHER_PHOTO = PHOTO | {"sha256": "other"}
SENT_ONWARD = {"status_id": "9", "state": "sent_onward", "set_by": "m1", "sent_to": "b"}
RELAYED = ARRIVED | {"status_id": "6", "stated_at": "b"}
COMMENT = {"destination": "b", "comment": "Diazepam given"}


def receive_referral(sample):
    sample.send_note("1", "ward", attachments=[PHOTO])
    for member in ("m1", "m2"):
        sample.show_note(member, "1", attachments=[COMPLETE_PHOTO])


def request_onward(sample, status=201, key="k", message_id="2", request=None):
    fields = {"request": request or {"destination": "b"}, "answer": {"message_id": message_id}}
    sample.add_call("send_onward", "m1", status, id="1", key=key, **fields)


def save_note(sample, node, message_id, **fields):
    """Lists a note for the hospital that no `send` call has requested."""
    note = sample.notes["1"] | {"message_id": message_id, "destination": "b", "attachments": []}
    sample.notes[message_id] = note | {"digest": message_id} | fields
    sample.add_poll(node, outbox={message_id: sample.notes[message_id] | {"state": "saved"}})


def save_onward_note(sample, message_id="2", node="m1", **fields):
    content = {"digest": "1", "in_reply_to": "1", "attachments": [PHOTO], "origin": ORIGIN}
    save_note(sample, node, message_id, onward="referral", **content | fields)


def send_onward(sample, **fields):
    receive_referral(sample)
    request_onward(sample)
    save_onward_note(sample, **fields)
    update_entry(sample, "m1", **create_status(SENT_ONWARD))
    sample.show_note("b", "2", sender="m1")


def state_outcome(sample, node="b", message_id="2", **fields):
    request = {"state": "arrived", "instructions": "Rest"} | fields
    answer = create_status(ARRIVED)
    sample.add_call("set_status", node, 200, id=message_id, request=request, answer=answer)


@check_rule(
    onward.find_unrequested_onward_notes,
    "request save retry",
    "save",
    "refusal save",
    "request colleague_save",
    "request save retry save",
)
@check_rule(onward.find_unrequested_onward_notes, "request save new_request save")
@check_rule(onward.find_unrequested_onward_notes, "request save wipe retry save")
def repeat_onward_request(sample, steps):
    actions = {
        "request": lambda: request_onward(sample),
        "retry": lambda: request_onward(sample),
        "new_request": lambda: request_onward(sample, key="other"),
        "refusal": lambda: request_onward(sample, 507),
        "save": lambda: save_onward_note(sample, str(len(sample.notes) + 1)),
        "colleague_save": lambda: save_onward_note(sample, node="m2"),
        "wipe": lambda: sample.lose_disk("m1"),
    }
    receive_referral(sample)
    for step in steps.split():
        actions[step]()


@check_rule(onward.find_unrequested_onward_notes, ("1", 1), (None, 1), ("1", 2))
def send_correction_onward(sample, values):
    corrected_id, note_count = values
    send_onward(sample)
    sample.send_note("3", "ward", **{"corrects": corrected_id} if corrected_id else {})
    for index in range(note_count):
        save_onward_note(sample, str(4 + index), digest="3", in_reply_to="3")


@check_rule(
    onward.find_lost_onward_requests,
    "note comment status",
    "comment status",
    "note status",
    "note comment",
)
def confirm_onward_request(sample, parts):
    receive_referral(sample)
    request_onward(sample, request=COMMENT)
    if "note" in parts:
        save_onward_note(sample)
    if "comment" in parts:
        digest = compute_comment_digest({"request": COMMENT})
        save_note(sample, "m1", "3", in_reply_to="2", digest=digest)
    if "status" in parts:
        update_entry(sample, "m1", **create_status(SENT_ONWARD))


@check_rule(durability.find_wrong_outbox_content, (201, "m1"), (507, "m1"), (201, "m2"))
def list_comment(sample, values):
    receive_referral(sample)
    request_onward(sample, values[0], request=COMMENT)
    save_note(sample, values[1], "3", digest=compute_comment_digest({"request": COMMENT}))


@check_rule(
    onward.find_wrong_onward_content,
    {},
    {"digest": "other"},
    {"content_type": "text/xml"},
    {"attachments": [OTHER_PHOTO]},
    {"origin": {}},
    {"origin": ORIGIN | {"sender": "m1"}},
    {"origin": ORIGIN | {"verified": False}},
    {"origin": ORIGIN | {"attachments": []}},
)
def show_onward_note(sample, fields):
    send_onward(sample, **fields)


@check_rule(delivery.find_wrong_notes, [PHOTO], [OTHER_PHOTO], [PHOTO, PHOTO])
def add_late_attachment(sample, attachments):
    send_onward(sample, attachments=[])
    sample.add_poll("m1", outbox={"2": sample.notes["2"] | {"attachments": [PHOTO]}})
    update_entry(sample, "b", attachments=attachments)


@check_rule(forwarding.find_wrong_posts, "photo", "other")
def post_late_attachment(sample, digest):
    add_late_attachment(sample, [PHOTO])
    sample.post_note("b", "2", kind="attachment", sender="m1", name="photo", digest=digest)


def change_referral(sample, change):
    if change == "retracted":
        sample.add_call("retract", "a", 200, id="1")
        update_entry(sample, "m1", retracted_by="3")
    elif change == "corrected":
        sample.send_note("3", "ward", corrects="1")
        update_entry(sample, "m1", corrected_by="3")


@check_rule(
    onward.find_false_onward_updates,
    ("retracted", {"onward": "retracted"}),
    (None, {"onward": "retracted"}),
    ("corrected", {"onward": "retracted"}),
    ("retracted", {"onward": "corrected"}),
    ("retracted", {"onward": "disputed"}),
    ("retracted", {"onward": "retracted", "destination": "a"}),
    ("retracted", {"onward": "retracted", "in_reply_to": "1"}),
)
@check_rule(onward.find_false_onward_updates, ("corrected", {"onward": "corrected"}))
@check_rule(
    onward.find_false_onward_updates,
    (None, {"onward": "attachments", "attachments": [PHOTO]}),
    (None, {"onward": "attachments", "attachments": [OTHER_PHOTO]}),
)
def send_update(sample, values):
    send_onward(sample)
    change_referral(sample, values[0])
    save_note(sample, "m2", "4", **{"in_reply_to": "2"} | values[1])


RETRACTION = {"retracted_by": "4"}
RETRACTION_WARNING = {"origin_warning": "retracted"}
CORRECTION_WARNING = {"origin_warning": "corrected"}


@check_rule(delivery.find_wrong_retraction_marks, ("retracted", RETRACTION), (None, RETRACTION))
@check_rule(
    onward.find_false_onward_updates, ("retracted", RETRACTION_WARNING), (None, RETRACTION_WARNING)
)
@check_rule(onward.find_missing_onward_warnings, ("retracted", RETRACTION), ("retracted", {}))
@check_rule(
    onward.find_missing_onward_warnings,
    ("retracted", RETRACTION_WARNING),
    ("retracted", CORRECTION_WARNING),
)
@check_rule(
    onward.find_missing_onward_warnings, ("corrected", CORRECTION_WARNING), ("corrected", {})
)
def mark_onward_note(sample, values):
    send_onward(sample)
    change_referral(sample, values[0])
    update_entry(sample, "b", **values[1])


@check_rule(onward.find_missing_onward_warnings, "m2", "a")
def lose_warning(sample, wiped_node):
    send_update(sample, ("retracted", {"onward": "retracted"}))
    sample.lose_disk(wiped_node)


@check_rule(onward.find_missing_onward_attachments, "add", "", "reply")
@check_rule(onward.find_missing_onward_attachments, "reply show")
@check_rule(onward.find_missing_onward_attachments, "reply wipe")
def pass_on_late_attachment(sample, steps):
    content = {"onward": "attachments", "in_reply_to": "2", "attachments": [PHOTO]}
    actions = {
        "add": lambda: update_entry(sample, "b", attachments=[PHOTO]),
        "reply": lambda: save_note(sample, "m2", "3", **content),
        "show": lambda: sample.show_note("b", "3", sender="m2"),
        "wipe": lambda: sample.lose_disk("m2"),
    }
    send_onward(sample, attachments=[])
    for step in steps.split():
        actions[step]()


@check_rule(
    referrals.find_unstated_statuses,
    RELAYED,
    ARRIVED,
    RELAYED | {"stated_at": "carrier"},
    RELAYED | {"state": "completed"},
    RELAYED | {"set_by": "m1"},
    RELAYED | {"instructions": "Run"},
    RELAYED | {"replaced_by": "7"},
)
@check_rule(
    referrals.find_unstated_statuses,
    SENT_ONWARD,
    SENT_ONWARD | {"set_by": "m2"},
    SENT_ONWARD | {"sent_to": "carrier"},
    SENT_ONWARD | {"replaced_by": "2"},
)
@check_rule(onward.find_unrelayed_outcomes, RELAYED, SENT_ONWARD, RELAYED | {"state": "accepted"})
def relay_outcome(sample, statement):
    send_onward(sample)
    state_outcome(sample)
    sample.report_state("1", "delivered", **create_status(statement))


@check_rule(referrals.find_unstated_statuses, ("b", "2", "5"), ("m1", "1", "6"))
def correct_relayed_outcome(sample, values):
    node, message_id, status_id = values
    relay_outcome(sample, RELAYED)
    state_outcome(sample, node, message_id, state="seen", replaces=[status_id])
    if node == "b":
        update_entry(sample, "b", **create_status(ARRIVED | {"replaced_by": "2"}))
    sample.report_state("1", "delivered", **create_status(RELAYED | {"replaced_by": "7"}))


@check_rule(referrals.find_unstated_statuses, "2", "1")
def undo_sent_onward(sample, retracted_id):
    send_onward(sample)
    sample.add_call("retract", "m1", 200, id=retracted_id)
    sample.report_state("1", "delivered", **create_status(SENT_ONWARD | {"replaced_by": "2"}))


@check_rule(referrals.find_unstated_statuses, "retract follow dispute", "retract follow")
@check_rule(referrals.find_unstated_statuses, "retract follow dispute", "retract dispute")
@check_rule(referrals.find_unstated_statuses, "retract follow dispute", "follow dispute")
def dispute_passed_on_retraction(sample, steps):
    actions = {
        "retract": lambda: sample.add_call("retract", "a", 200, id="1"),
        "follow": lambda: sample.add_poll("m1", outbox={"2": sample.notes["2"] | RETRACTION}),
        "dispute": lambda: update_entry(sample, "m1", disputed_by="3", sender_status="revoked"),
    }
    send_onward(sample)
    for step in steps.split():
        actions[step]()
    sample.report_state("1", "delivered", **create_status(SENT_ONWARD | {"replaced_by": "2"}))


@check_rule(referrals.find_false_status_deliveries, RELAYED, SENT_ONWARD)
def confirm_outcome_by_colleague(sample, statement):
    send_onward(sample)
    update_entry(sample, "m2", **create_status(statement))
    update_entry(sample, "b", **create_status(ARRIVED | {"delivered": True}))


@check_rule(erasure.find_unerased_notes, ("m1", "1", "#1"), ("b", "2", "#1"), ("a", "1", "#1"))
@check_rule(erasure.find_unerased_notes, ("m1", "2", "Rest"), ("a", "1", "Rest"))
def delete_one_of_two_copies(sample, values):
    node, message_id, marker = values
    send_onward(sample)
    state_outcome(sample)
    sample.add_call("delete_entry", node, 204, id=message_id)
    sample.add_snapshot(**{node: {"markers": [marker]}})


@check_rule(erasure.find_unerased_notes, ("reply show", "#photo"), ("", "#photo"))
@check_rule(erasure.find_unerased_notes, ("reply show", "#photo"), ("reply show", "#1"))
def delete_onward_note_beside_reply(sample, values):
    pass_on_late_attachment(sample, values[0])
    sample.add_call("delete_entry", "b", 204, id="2")
    sample.add_snapshot(b={"markers": [values[1]]})


@check_rule(statuses.find_unexplained_failures, "retracted", None)
def refuse_changed_referral(sample, change):
    receive_referral(sample)
    change_referral(sample, change)
    sample.add_call("send_onward", "m1", 409, id="1", answer={"code": "referral_changed"})


@check_rule(statuses.find_unexplained_failures, (400, RELAYED), (400, ARRIVED | {"status_id": "6"}))
@check_rule(statuses.find_unexplained_failures, (409, ARRIVED), (409, RELAYED))
def refuse_status_beside_relayed_outcome(sample, values):
    status, statement = values
    receive_referral(sample)
    update_entry(sample, "m1", **create_status(statement))
    request = {"state": "accepted", "replaces": ["6"] if status == 400 else []}
    answer = {"code": "status_conflict"} if status == 409 else {}
    sample.add_call("set_status", "m1", status, id="1", request=request, answer=answer)


@check_rule(statuses.find_unexplained_failures, "pending", "complete")
def refuse_deletion_before_attachment(sample, state):
    send_onward(sample)
    update_entry(sample, "m1", attachments=[PHOTO | {"state": state}])
    sample.add_call("delete_entry", "m1", 409, id="1", answer={"code": "onward_incomplete"})


@check_rule(forwarding.find_wrong_posts, None, "1")
def post_empty_body(sample, sent_digest):
    """A passed-on retraction has no reason if the worker's retraction was deleted."""
    sample.send_note("1", digest=sent_digest)
    sample.post_note("b", "1")
    del sample.events[-1]["payload"]["digest"]
