"""Matches gap and elsewhere entries with the notes that they stand for."""

import functools
from collections import defaultdict

# The epoch of an `elsewhere` entry for notes whose epochs the sender no longer states.
UNKNOWN_EPOCH = 0


@functools.cache
def get_following_note(record, entry):
    """Returns the note of the same stream whose arrival appended the `elsewhere` `entry`."""
    candidates = [
        (other.latest, other.first["index"], note)
        for note in record.streams[entry.first["sender"], entry.first["destination"]]
        for other in record.list_showings(note)
        if other.node == entry.node
        and other.latest >= entry.latest
        and other.first["index"] > entry.first["index"]
    ]
    return min(candidates, key=lambda candidate: candidate[:2])[2] if candidates else None


def is_covered(record, entry, note):
    """Returns whether a gap or elsewhere `entry` stands for `note`, which is in its stream."""
    item = entry.first
    sequences = {version.item["sequence"] for version in note.list_versions()}
    if item["incarnation"] != note.first["incarnation"] or not any(
        item["sequence"] <= sequence <= item["last_sequence"] for sequence in sequences
    ):
        return False
    is_epoch_unknown = (item["kind"], item["epoch"]) == ("elsewhere", UNKNOWN_EPOCH)
    if is_epoch_unknown and (following := get_following_note(record, entry)):
        # The entry stands for the notes that the sender had when it saved `following`.
        return note.earliest < following.latest and not record.is_erased(
            note.node, note.latest, following.latest
        )
    # An image or a replacement reuses sequences, so the entry's epoch must have had the note.
    times = [poll["end"] for poll in record.polls[note.node] if poll["epoch"] == item["epoch"]]
    for other in record.streams[note.node, item["destination"]] if not times else []:
        # A fence can end an epoch before its first poll.
        times += [
            other.latest for e in record.list_showings(other) if e.first["epoch"] == item["epoch"]
        ]
    if times and record.list_losses(note.node, *sorted((times[-1], note.latest))):
        return note.latest < times[-1] and not record.is_erased(note.node, note.latest, times[-1])
    if not times and record.list_losses(note.node, note.latest, entry.latest):
        # No poll saw the entry's epoch. It is a later one if `note` was shown under another.
        if any(shown.first["epoch"] != item["epoch"] for shown in record.list_showings(note)):
            return not record.is_erased(note.node, note.latest, entry.latest)
    return note.earliest < entry.latest


@functools.cache
def index_placeholders(record):
    """Returns the gap and elsewhere entries by the note that they stand for."""
    placeholders = defaultdict(list)
    for entry in record.entries:
        if entry.first["kind"] in ("gap", "elsewhere"):
            for note in record.streams[entry.first["sender"], entry.first["destination"]]:
                if is_covered(record, entry, note):
                    placeholders[note].append(entry)
    return dict(placeholders)
