"""Promise 1: what a device has confirmed survives, unless its disk is lost."""

from itertools import pairwise

from .record import NO_ANSWER, compute_comment_digest


def find_lost_notes(record):
    for call in record.list_events("send", status=201):
        if call["answer"]["message_id"] not in record.notes:
            yield call
    for message_id, note in record.notes.items():
        for _, time, item in note.versions:
            is_deleted = record.may_be_deleted("delete_sent", message_id, time)
            if not (item or is_deleted or record.is_erased(note.node, note.latest, time)):
                yield note, time


def find_wrong_outbox_content(record):
    """Each listed note has the text of a request that was not refused."""
    comments = {
        (call["node"], compute_comment_digest(call))
        for call in record.events["send_onward"]
        if call["status"] in (201, NO_ANSWER) and "comment" in call["request"]
    }
    for note, version in record.list_note_versions():
        calls = record.sends.get(version.item.get("digest"), [])
        is_accepted = any(call["status"] in (201, NO_ANSWER) for call in calls)
        is_accepted |= (note.node, version.item.get("digest")) in comments
        # The rules in `onward` check the content of a note with that field.
        is_generated = version.item.keys() & {"retracts", "onward"}
        if not (is_accepted or is_generated or version.item.get("deleted")):
            yield note, version


def find_broken_idempotency(record):
    for calls in record.sends.values():
        for first, repeat in pairwise(call for call in calls if call["status"] != NO_ANSWER):
            is_erased = record.is_erased(first["node"], first["end"], repeat["end"])
            if first["status"] == 201 and not is_erased and repeat["answer"] != first["answer"]:
                yield first, repeat


def find_changed_entries(record):
    fields = ("message_id", "sender", "sequence", "digest")
    for entry in record.entries:
        for _, time, item in entry.versions:
            if not item:
                is_allowed = record.is_erased(entry.node, entry.latest, time)
            elif item["kind"] == "deleted":
                is_allowed = record.may_be_deleted("delete_entry", item["message_id"], time)
            else:
                is_allowed = all(item.get(name) == entry.first.get(name) for name in fields)
            if not is_allowed:
                yield entry, time, item


def find_lost_marks(record):
    for call in record.list_events("mark", status=200):
        items = [e.get_item() for e in record.showings[call["id"]] if e.node == call["node"]]
        is_marked = any(item.get("read") or item.get("kind") == "deleted" for item in items)
        if not is_marked and not record.is_erased(call["node"], call["end"]):
            yield call["node"], call["id"], call["end"]


def is_backup_current(record, loss, last_poll):
    """Returns whether `loss` restored a backup after which its node had committed nothing."""
    if loss["kind"] != "restore":
        return False
    (backup,) = record.list_events("disk", node=loss["node"], kind="backup")
    polls = [poll for poll in record.polls[loss["node"]] if poll["end"] < backup["end"]]
    return polls[-1]["commit_count"] == last_poll["commit_count"]


def find_wrong_fences(record):
    """A store that disagrees with its counter fences at once, and an intact one never does."""
    for node, polls in record.polls.items():
        for previous, poll in pairwise(polls):
            losses = record.list_losses(node, previous["end"], poll["end"])
            if losses:
                is_detectable = losses[-1]["counter"] == "kept"
                is_detectable &= not is_backup_current(record, losses[-1], previous)
                is_wrong = is_detectable and poll["incarnation"] <= previous["incarnation"]
            else:
                earlier = record.list_losses(node, end=poll["end"])
                has_counter = all(loss["counter"] == "kept" for loss in earlier)
                is_wrong = has_counter and poll["incarnation"] != previous["incarnation"]
            if is_wrong:
                yield node, poll["end"], previous["incarnation"], poll["incarnation"]
