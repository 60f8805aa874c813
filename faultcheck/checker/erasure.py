"""A deleted note leaves the listings and the disk."""


def list_markers(record, message_id):
    """Returns the markers of a note's text and attachments, unless another note has them too."""
    digest = record.notes[message_id].first.get("digest")
    is_unique = sum(note.first.get("digest") == digest for note in record.notes.values()) == 1
    requests = [call["request"] for call in record.sends.get(digest, []) if is_unique]
    return {part["marker"] for r in requests for part in [r, *r.get("attachments", [])]}


def list_deletions(record):
    """Returns (node, message_id, time) for each confirmed deletion and each listed tombstone."""
    calls = record.list_events("call", status=204)
    return [(call["node"], call["id"], call["end"]) for call in calls] + [
        (entry.node, entry.first["message_id"], version.latest)
        for entry in record.entries
        for version in entry.list_versions(kind="deleted")
    ]


def find_unerased_notes(record):
    for node, message_id, time in list_deletions(record):
        markers = list_markers(record, message_id)
        for snapshot in record.events["snapshot"]:
            if snapshot["end"] > time and not record.is_erased(node, time, snapshot["end"]):
                disk = snapshot["disks"][node]
                if markers.intersection(disk["markers"]) or message_id in disk["tokens"]:
                    yield node, record.notes[message_id], time, snapshot["end"]


def find_listed_deleted_notes(record):
    for call in record.list_events("call", status=204):
        for timeline in [record.notes[call["id"]], *record.showings.get(call["id"], [])]:
            if timeline.node == call["node"] and "digest" in timeline.get_item():
                if not record.is_erased(call["node"], call["end"]):
                    yield timeline, call["end"]
