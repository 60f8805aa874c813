from faultcheck.checker import agreement

from ..sample import PHOTO
from . import check_rule


@check_rule(
    agreement.find_unequal_statuses,
    {"received_at": "later"},
    {"kind": "quarantined"},
    {"disputed_by": "2"},
    {"corrected_by": "2"},
    {"forwarded": True},
    {"sender_village": "south"},
    {"attachments": [PHOTO | {"state": "complete"}]},
)
def show_on_two_members(sample, fields):
    sample.send_note("1", "ward")
    sample.show_note("m1", "1")
    sample.show_note("m2", "1", **fields)


@check_rule(agreement.find_wrong_corrections, "33-", "23-", "-3-", "3--", "43-", "331")
def correct_note_twice(sample, correction_ids):
    for message_id, fields in zip("1234", [{}, {"corrects": "1"}, {"corrects": "2"}, {}]):
        sample.send_note(message_id, **fields)
    sample.notes["3"]["corrects"] = "1" if correction_ids[0] == "2" else "2"
    for message_id, correction_id in zip("1234", correction_ids + "-"):
        sample.show_note("b", message_id, corrected_by=correction_id.strip("-"))


@check_rule(agreement.find_outdated_feeds, {}, {"read": True}, {"index": 2}, None)
def follow_feed(sample, fields):
    sample.send_note("1")
    sample.show_note("b", "1")
    item = sample.views["b"]["inbox"]["1/1"]
    sample.add_poll("b", is_feed_current=True, feed={} if fields is None else {"1": item | fields})


@check_rule(agreement.find_outdated_feeds, {}, {"retracted_by": "2"})
def change_entry_without_feed(sample, fields):
    follow_feed(sample, {})
    sample.show_note("b", "1", index=1, **fields)
    sample.add_poll("b", is_feed_current=True)


@check_rule(agreement.find_needless_feed_restarts, "restore", "backup")
def restart_feed(sample, kind):
    sample.add_event("disk", kind=kind, node="b", counter="restored")
    sample.add_poll("b", feed_restart_count=1)


@check_rule(agreement.find_outdated_feeds, ("deleted", "enrolled"), ("deleted", "revoked"))
@check_rule(agreement.find_outdated_feeds, ("message", "enrolled"), ("message", "revoked"))
def revoke_without_feed(sample, values):
    kind, sender_status = values
    sample.send_note("1")
    sample.show_note("b", "1", kind)
    sample.add_poll("b", feed={"1": sample.views["b"]["inbox"]["1/1"]})
    sample.show_note("b", "1", kind, index=1, sender_status=sender_status)
    sample.add_poll("b", is_feed_current=True)


@check_rule(agreement.find_wrong_corrections, {"disputed_correction": "2"}, {})
def quarantine_correction(sample, fields):
    sample.send_note("1")
    sample.send_note("2", corrects="1")
    sample.show_note("b", "1", **fields)
    sample.show_note("b", "2", "quarantined")
