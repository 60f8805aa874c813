from faultcheck.checker import delivery, revocation

from ..sample import PHOTO
from . import check_rule


@check_rule(delivery.find_wrong_notes, {}, {"digest": "2"}, {"sender": "b"}, {"attachments": []})
@check_rule(delivery.find_wrong_notes, {}, {"node": "m1"}, {"in_reply_to": "2"}, {"corrects": "2"})
@check_rule(delivery.find_wrong_retraction_marks, {}, {"retracted_by": "2"})
@check_rule(revocation.find_wrong_quarantines, {}, {"kind": "quarantined"})
def show_note(sample, fields):
    sample.send_note("1", attachments=[PHOTO])
    sample.show_note(**{"node": "b", "message_id": "1"} | fields)


@check_rule(delivery.find_duplicates, "m1", "m2")
def repeat_on_member(sample, wiped_node):
    sample.send_note("1", "ward")
    sample.show_note("m1", "1")
    sample.lose_disk(wiped_node)
    sample.show_note("m1", "1")


@check_rule(delivery.find_duplicates, (1, 1), (1, 2), (2, 1))
def repeat_during_the_poll_of_a_fence(sample, values):
    fenced_poll_count, entry_incarnation = values
    sample.save_backup("b")
    sample.send_note("1")
    sample.show_note("b", "1")
    (item,) = sample.views["b"]["inbox"].values()
    sample.lose_disk("b", "restore", "restored")
    sample.incarnations["b"] = 2
    for _ in range(fenced_poll_count):
        sample.add_poll("b")
    sample.add_poll("b", inbox={"2/1": item | {"device_incarnation": entry_incarnation}})


@check_rule(delivery.find_duplicates, ("restored", 1), ("restored", 2), ("kept", 2), ("lost", 2))
def repeat_after_restore(sample, values):
    counter, incarnation = values
    sample.save_backup("b")
    sample.send_note("1")
    sample.show_note("b", "1")
    sample.lose_disk("b", "restore", counter)
    sample.incarnations["b"] = incarnation
    sample.show_note("b", "1")


@check_rule(delivery.find_unmarked_repeats, [1], [], [3])
def show_original_after_deleted_repeat(sample, repeat_indexes):
    sample.send_note("1", "ward")
    sample.lose_disk("a")
    sample.send_note("2", "ward", digest="1")
    sample.show_note("m1", "2")
    sample.show_note("m1", "2", "deleted", index=1)
    sample.show_note("m1", "1", repeated_as=repeat_indexes)


@check_rule(delivery.find_unmarked_repeats, [1], [], [3])
def show_original_after_repeat(sample, repeat_indexes):
    sample.send_note("1", "ward")
    sample.lose_disk("a")
    sample.send_note("2", "ward", digest="1")
    sample.show_note("m1", "2")
    sample.show_note("m1", "1", repeated_as=repeat_indexes)


@check_rule(
    delivery.find_duplicates,
    {},
    {"index": 9},
    {"kinds": ["message"]},
    {"kinds": ["message", "quarantined"]},
    {"kinds": ["deleted"]},
    {"successor_kind": "quarantined"},
    {"colleagues": []},
)
@check_rule(
    delivery.find_duplicates,
    {"kinds": ["message", "quarantined"], "colleagues": [], "steps": "revoke accept"},
    {"kinds": ["message", "quarantined"], "colleagues": [], "steps": "revoke"},
    {"kinds": ["message", "quarantined"], "colleagues": [], "steps": "accept"},
    {"kinds": ["message"], "colleagues": [], "steps": "revoke accept"},
    {"kinds": ["message", "quarantined"], "steps": "revoke"},
)
def show_successor(sample, values):
    sample.send_note("1", "ward")
    for kind in values.get("kinds", ["quarantined"]):
        sample.show_note("m1", "1", kind, index=1)
    if "revoke" in values.get("steps", ""):
        sample.add_event("roster", kind="revoke", node="a")
    if "accept" in values.get("steps", ""):
        sample.add_call("accept", "m1", 200, id="1")
    for colleague in values.get("colleagues", ["m2"]):
        sample.show_note(colleague, "1")
    kind = values.get("successor_kind", "message")
    sample.show_note("m1", "1", kind, index=2, accepted_from=values.get("index", 1))


@check_rule(delivery.find_unmarked_repeats, {"repeat_of": "1"}, {})
def show_retry(sample, fields):
    sample.send_note("1")
    sample.lose_disk("a")
    sample.send_note("2", digest="1")
    sample.show_note("b", "1")
    sample.show_note("b", "2", **fields)


@check_rule(
    delivery.find_shown_cancellations, ("restore", "lost"), ("restore", "kept"), ("wipe", "lost")
)
def show_cancelled_note(sample, loss):
    sample.send_note("1")
    sample.save_backup("a")
    sample.report_state("1", "cancelled")
    sample.lose_disk("a", *loss)
    sample.show_note("b", "1")


@check_rule(delivery.find_wrong_retraction_marks, {"retracted_by": "2"}, {})
def retract_note(sample, fields):
    sample.send_note("1")
    sample.add_call("retract", "a", 200, id="1")
    sample.send_note("2", retracts="1")
    sample.show_note("b", "1", **fields)
    sample.show_note("b", "2")


@check_rule(delivery.find_wrong_content, "photo", "truncated")
def read_attachment(sample, digest):
    sample.add_call("read_attachment", "b", 200, sha256="photo", answer={"digest": digest})


@check_rule(
    delivery.find_duplicates,
    ("send backup", "quarantined"),
    ("send backup", "message"),
    ("backup send", "quarantined"),
    ("send empty_backup", "quarantined"),
)
def restore_held_back_note(sample, values):
    steps, kind = values
    actions = {
        "send": lambda: sample.send_note("1"),
        "backup": lambda: sample.save_backup("b", ["1"]),
        "empty_backup": lambda: sample.save_backup("b"),
    }
    for step in steps.split():
        actions[step]()
    sample.show_note("b", "1")
    sample.lose_disk("b", "restore")
    sample.show_note("b", "1", kind)


@check_rule(delivery.find_duplicates, "restore accept", "restore", "accept restore")
def accept_restored_copy(sample, steps):
    actions = {
        "restore": lambda: restore_held_back_note(sample, ("send backup", "quarantined")),
        "accept": lambda: sample.add_call("accept", "b", 200, id="1"),
    }
    for step in steps.split():
        actions[step]()
    sample.show_note("b", "1", accepted_from=2)


@check_rule(delivery.find_duplicates, (0, 2), (1, 2), (0, 3))
def show_successor_between_two_pages(sample, values):
    outdated_poll_count, successor_index = values
    sample.send_note("1", "ward")
    sample.show_note("m1", "1")
    ((key, item),) = sample.views["m1"]["inbox"].items()
    sample.add_event("roster", kind="revoke", node="a")
    sample.add_call("accept", "m2", 200, id="1")
    sample.show_note("m1", "1", accepted_from=1)
    for _ in range(outdated_poll_count):
        sample.add_poll("m1")
    fields = {"kind": "quarantined", "accepted_as": successor_index}
    sample.add_poll("m1", inbox={key: item | fields})
