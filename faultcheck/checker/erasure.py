"""A deleted note leaves the listings and the disk."""

from itertools import pairwise
from math import inf


def list_markers(record, message_id):
    """Returns the markers of a note's text and attachments, unless another note has them too."""
    digest = record.notes[message_id].first.get("digest")
    is_unique = sum(note.first.get("digest") == digest for note in record.notes.values()) == 1
    requests = [call["request"] for call in record.sends.get(digest, []) if is_unique]
    return {part["marker"] for r in requests for part in [r, *r.get("attachments", [])]}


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
        markers = list_markers(record, message_id)
        for snapshot in record.events["snapshot"]:
            if snapshot["end"] > time and not record.is_erased(node, time, snapshot["end"]):
                disk = snapshot["disks"][node]
                is_due = snapshot["end"] > erasure_time
                if is_due and markers.intersection(disk["markers"]) or message_id in disk["tokens"]:
                    yield node, record.notes[message_id], time, snapshot["end"]


def find_listed_deleted_notes(record):
    for call in list_deletion_calls(record):
        for timeline in [record.notes[call["id"]], *record.showings.get(call["id"], [])]:
            if timeline.node == call["node"] and "digest" in timeline.get_item():
                if not record.is_erased(call["node"], call["end"]):
                    yield timeline, call["end"]
