"""Promise 4: the copies of a note or title, in snapshots of all disks."""

import functools
from collections import Counter, defaultdict
from math import inf

from .order import may_address_earlier_incarnation, may_have_failed
from .record import may_have_expired


def is_saved_after(record, note, time):
    """Returns whether the sender had saved `note` by `time`, and listed it as saved afterwards."""
    poll = next((poll for poll in record.polls[note.node] if poll["start"] > time), None)
    if not poll or record.list_losses(note.node, time, poll["end"]):
        return False
    return note.latest < time and note.get_item(poll["end"]).get("state") == "saved"


@functools.cache
def infer_roster(record):
    """Returns the ids by roster index, from the copies of known notes in all snapshots."""
    names = {}
    for snapshot in record.events["snapshot"]:
        for disk in snapshot["disks"].values():
            for message_id in disk["headers"].keys() & record.notes.keys():
                header, note = disk["headers"][message_id], record.notes[message_id]
                names[header["sender_index"]] = note.node
                names[header["destination_index"]] = note.first["destination"]
    return names


def is_header_of(record, header, note):
    names = infer_roster(record)
    return (
        not header["fragment"]
        and names.get(header["sender_index"]) == note.node
        and names.get(header["destination_index"]) == note.first["destination"]
        and note.list_versions(incarnation=header["incarnation"], sequence=header["sequence"])
    )


def list_missing_copies(record, snapshot, node, notes):
    """A readdressed note has an id that no listing names, and the header of its outbox entry."""
    disk, time = snapshot["disks"][node], snapshot["end"]
    headers = [header for key, header in disk["headers"].items() if key not in record.notes]
    return [
        note
        for note in notes
        if note.first["message_id"] not in disk["tokens"]
        and not (
            record.list_losses(note.first["destination"], end=time)
            and may_address_earlier_incarnation(record, note, time)
            and any(is_header_of(record, header, note) for header in headers)
        )
    ]


def find_excess_copies(record):
    """Counts attachment fragments too. An image revives its tokens, which can then spread."""
    for snapshot in record.events["snapshot"]:
        counts = Counter()
        for node, disk in snapshot["disks"].items():
            poll_times = [p["end"] for p in record.polls[node] if p["end"] < snapshot["end"]]
            # Until its node has opened it, a restored directory is only the operator's backup.
            if not record.list_losses(node, max(poll_times, default=0), snapshot["end"]):
                counts.update({key: max(1, count) for key, count in disk["tokens"].items()})
        for image in record.events["image"]:
            for _ in record.list_losses(image["node"], end=snapshot["end"], counter="restored"):
                counts.subtract(image["tokens"])
        for message_id, count in counts.items():
            if count > record.settings["copy_limit"]:
                yield snapshot["end"], message_id, count


def find_missing_sender_copies(record):
    for snapshot in record.events["snapshot"]:
        saved = [n for n in record.notes.values() if is_saved_after(record, n, snapshot["end"])]
        for node in snapshot["disks"]:
            notes = [note for note in saved if note.node == node]
            for note in list_missing_copies(record, snapshot, node, notes):
                yield snapshot["end"], note


def list_handed_notes(record):
    """Yields (note, taker, start, end) for each urgent note of a complete handover."""
    start_times = {}
    for call in record.list_events("call", status=200):
        if call["operation"] == "handover":
            start_times[call["node"]] = call["start"]
        if call["operation"].endswith("handover") and call["answer"]["state"] == "complete":
            start = start_times[call["node"]]
            for note in record.notes.values():
                is_selected = (note.node, note.first["priority"]) == (call["node"], "urgent")
                if (
                    is_selected
                    and note.latest < start
                    and is_saved_after(record, note, call["end"])
                ):
                    yield note, call["answer"]["taker"]["device_id"], start, call["end"]


def find_missing_handover_copies(record):
    """The taker keeps a copy until the note is shown, expires or becomes undeliverable."""
    handed_notes = list(list_handed_notes(record))
    for snapshot in record.events["snapshot"]:
        time = snapshot["end"]
        end_times_by_taker = defaultdict(dict)
        for note, taker, start, end in handed_notes:
            if not (
                time < end
                or record.list_showings(note, time)
                or may_have_expired(note, time)
                or record.list_losses(taker, start, time)
                or may_have_failed(record, note, inf)
            ):
                end_times_by_taker[taker][note] = end
        for taker, end_times in end_times_by_taker.items():
            for note in list_missing_copies(record, snapshot, taker, end_times):
                yield note, taker, end_times[note], time


def find_lost_titles(record):
    for call in record.list_events("publish", status=201):
        for snapshot in record.events["snapshot"]:
            time = snapshot["end"]
            if time > call["end"] and not record.is_erased(call["node"], call["end"], time):
                if call["request"]["digest"] not in snapshot["disks"][call["node"]]["titles"]:
                    yield time, call
