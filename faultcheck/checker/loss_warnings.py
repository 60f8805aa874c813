"""A sender is warned of a delivered note if its holders are lost, and not otherwise."""

from math import inf

from .revocation import list_final_notes

MAX_GRACE_PERIOD_S = 3 * 86400


def may_be_lost(record, node, held_time, time):
    """A restored image fences later than its restore, with the notes that it has since got."""
    if min(record.get_withdrawal_time(node), record.get_roster_time("remove", node)) < time:
        return True
    polls = record.polls[node]
    first = max((poll["incarnation"] for poll in polls if poll["end"] <= held_time), default=0)
    last = next((poll for poll in polls if poll["start"] > time), polls[-1])
    return last["incarnation"] > first or record.get_roster_time("replace", node) < time


def find_false_loss_warnings(record):
    for note, (_, time, item) in record.list_note_versions(loss_suspected=True):
        holders = [(entry.node, entry.earliest) for entry in record.list_showings(note, time)]
        if item.get("attachments") and "replication" in item:
            # A member can hold an attachment without its note.
            holders += [(node, note.earliest) for node in record.list_receivers(record.facility)]
        wait_s = item["ttl_s"] + min(item["ttl_s"], MAX_GRACE_PERIOD_S)
        is_overdue = item.get("replication") == "unconfirmed" and note.earliest + wait_s <= time
        has_loss = any(may_be_lost(record, *holder, time) for holder in holders)
        if not (is_overdue or has_loss):
            yield note, time, item.get("replication")


def lacks_due_warning(record, note):
    """A sender that still gets news, and has neither retracted nor lost `note`, has no warning."""
    item = note.get_item()
    return (
        item.get("state") == "delivered"
        and record.get_withdrawal_time(note.node) == inf
        and "retracted_by" not in item
        and not item.get("loss_suspected")
    )


def find_missing_loss_warnings(record):
    """A delivered note that no receiver has is warned of. A retired device keeps its own notes."""
    held_ids = {message_id for _, message_id in list_final_notes(record)}
    for message_id, note in record.notes.items():
        is_kept = record.get_roster_time("retire", note.first["destination"]) < inf and any(
            entry.get_item() for entry in record.list_showings(note)
        )
        if message_id not in held_ids and not is_kept and lacks_due_warning(record, note):
            yield note, note.get_item().get("replication")
