"""A deleted note leaves the listings and the disk."""

from itertools import pairwise
from math import inf

MARKER_LENGTH = 8


def is_party(record, node, note):
    return node == note.node or node in record.list_receivers(note.first["destination"])


def list_instruction_markers(record, node, note):
    """Includes those relayed from the onward notes of `note` that `node` cannot have."""
    message_id = note.first["message_id"]
    statements = [call["request"] for call in record.list_events("set_status", id=message_id)]
    markers = {s["instructions"][:MARKER_LENGTH] for s in statements if "instructions" in s}
    for onward_note in record.onward_notes.get(message_id, []):
        if not is_party(record, node, onward_note):
            markers |= list_instruction_markers(record, node, onward_note)
    return markers


def list_markers(record, node, message_id):
    """Returns the markers of a note's content and instructions, unless `node` can have them twice.

    A retry and an onward note repeat a content, and a referral gets its onward note's instructions.
    """
    note = record.notes[message_id]
    digest = note.first.get("digest")
    copies = [n for n in record.notes.values() if n.first.get("digest") == digest and n is not note]
    others = [other for other in copies if is_party(record, node, other)]
    requests = [call["request"] for call in record.sends.get(digest, []) if not others]
    # A late attachment of an onward note can travel in a reply, which is an entry of its own.
    replied_hashes = {
        attachment["sha256"]
        for reply in record.notes.values()
        if reply.first.get("onward") == "attachments" and is_party(record, node, reply)
        for attachment in reply.first["attachments"]
    }
    parts = [part for request in requests for part in [request, *request.get("attachments", [])]]
    markers = {part["marker"] for part in parts if part["digest"] not in replied_hashes}
    has_referral = note.first.get("onward") == "referral" and any(
        note.first["message_id"] in record.list_onward_ids(other.first["message_id"])
        for other in others
    )
    return markers if has_referral else markers | list_instruction_markers(record, node, note)


def list_deletion_calls(record):
    """A deletion that gets `erasure_pending` has deleted its item too."""
    refusals = record.list_events("call", status=507)
    return record.list_events("call", status=204) + [
        call for call in refusals if call["answer"].get("code") == "erasure_pending"
    ]


def compute_erasure_time(record, node, earliest, latest):
    """Returns when a deletion in the interval, which got no 204, must have been erased.

    On a full disk that is the next confirmed erasure, or the first commit or start with space.
    """
    for fault in record.list_events("fault", kind="full_disk", nodes=[node]):
        if fault["start"] <= latest and earliest <= fault["end"]:
            calls = record.list_events("call", status=204, node=node)
            times = [call["end"] for call in calls if call["start"] > latest] + [
                poll["end"]
                for previous, poll in pairwise(record.polls[node])
                if previous["start"] > fault["end"]
                if any(previous[name] != poll[name] for name in ("commit_count", "epoch"))
            ]
            return max(latest, min(times, default=inf))
    return latest


def list_deletions(record):
    """Yields (node, message_id, deletion time, erasure time) for each call and listed tombstone."""
    for call in list_deletion_calls(record):
        node, time = call["node"], call["end"]
        if call["status"] == 204:
            yield node, call["id"], time, time
        else:
            yield node, call["id"], time, compute_erasure_time(record, node, call["start"], time)
    for entry in record.entries:
        for earliest, latest, _ in entry.list_versions(kind="deleted"):
            erasure_time = compute_erasure_time(record, entry.node, earliest, latest)
            yield entry.node, entry.first["message_id"], latest, erasure_time


def find_unerased_notes(record):
    for node, message_id, time, erasure_time in list_deletions(record):
        markers = list_markers(record, node, message_id)
        for snapshot in record.events["snapshot"]:
            if snapshot["end"] > time and not record.is_erased(node, time, snapshot["end"]):
                disk = snapshot["disks"][node]
                is_due = snapshot["end"] > erasure_time
                # A removed member carries the facility's sealed notes as any other device does.
                is_carrier = record.get_roster_time("remove", node) < snapshot["end"]
                is_carrier &= record.notes[message_id].first["destination"] == record.facility
                is_carrier &= record.notes[message_id].node != node
                has_copy = message_id in disk["tokens"] and not is_carrier
                if is_due and markers.intersection(disk["markers"]) or has_copy:
                    yield node, record.notes[message_id], time, snapshot["end"]


def find_listed_deleted_notes(record):
    for call in list_deletion_calls(record):
        for timeline in [record.notes[call["id"]], *record.showings.get(call["id"], [])]:
            if timeline.node == call["node"] and "digest" in timeline.get_item():
                if not record.is_erased(call["node"], call["end"]):
                    yield timeline, call["end"]
