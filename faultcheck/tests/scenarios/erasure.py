from faultcheck.checker import erasure

from ..sample import PHOTO
from . import check_rule


@check_rule(
    erasure.find_unerased_notes,
    {},
    {"markers": ["#1"]},
    {"markers": ["#photo"]},
    {"tokens": {"1": 1}},
)
def delete_sent_note(sample, disk):
    sample.send_note("1", attachments=[PHOTO])
    sample.add_call("delete_sent", "a", 204, id="1")
    sample.add_snapshot(a=disk, b={"markers": ["#1"]})


@check_rule(erasure.find_listed_deleted_notes, {"1": None}, {})
def list_after_deletion(sample, changes):
    delete_sent_note(sample, {})
    sample.add_poll("a", outbox=changes)


@check_rule(
    erasure.find_unerased_notes,
    "fill defer tombstone commit scan free",
    "fill confirm tombstone scan free",
    "fill defer tombstone confirm_other scan free",
    "fill defer tombstone free commit scan",
    "fill defer tombstone free restart scan",
    "fill defer free commit scan",
    "fill defer copy free",
    "defer tombstone scan",
)
@check_rule(
    erasure.find_unerased_notes,
    "fill tombstone free scan commit",
    "fill tombstone free commit scan",
    "tombstone fill scan free",
    "fill free tombstone scan",
)
def delete_on_full_disk(sample, steps):
    fault = {"kind": "full_disk", "nodes": ["b"]}
    answer = {"code": "erasure_pending"}
    actions = {
        "fill": lambda: fault.update(start=sample.time),
        "free": lambda: sample.add_event("fault", **fault),
        "defer": lambda: sample.add_call("delete_entry", "b", 507, id="1", answer=answer),
        "confirm": lambda: sample.add_call("delete_entry", "b", 204, id="1"),
        "confirm_other": lambda: sample.add_call("delete_entry", "b", 204, id="2"),
        "tombstone": lambda: sample.show_note("b", "1", "deleted", index=1),
        "commit": lambda: sample.commit_counts.update(b=1),
        "restart": lambda: sample.epochs.update(b=2),
        "scan": lambda: sample.add_snapshot(b={"markers": ["#1"]}),
        "copy": lambda: sample.add_snapshot(b={"tokens": {"1": 1}}),
    }
    for message_id in "12":
        sample.send_note(message_id)
        sample.show_note("b", message_id)
    for step in steps.split():
        actions[step]()
        sample.poll_nodes()


@check_rule(erasure.find_listed_deleted_notes, {}, {"code": "erasure_pending"})
def list_after_refused_deletion(sample, answer):
    sample.send_note("1")
    sample.add_call("delete_sent", "a", 507, id="1", answer=answer)


@check_rule(erasure.find_unerased_notes, ("m1", []), ("m2", []), ("m1", ["#1"]))
def carry_deleted_note(sample, values):
    removed_member, markers = values
    sample.send_note("1", "ward")
    sample.add_call("delete_entry", "m1", 204, id="1")
    sample.add_event("roster", kind="remove", node=removed_member)
    sample.add_snapshot(m1={"tokens": {"1": 1}, "markers": markers})


@check_rule(erasure.find_unerased_notes, {}, {"1": 1})
def delete_own_note_after_removal(sample, tokens):
    sample.add_event("roster", kind="remove", node="a")
    sample.send_note("1", "ward")
    sample.add_call("delete_sent", "a", 204, id="1")
    sample.add_snapshot(a={"tokens": tokens})
