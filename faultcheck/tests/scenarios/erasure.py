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
