"""Promise 3: notes are shown in send order, and a skipped one has a true entry in its position."""

import functools
from itertools import pairwise

from .delivery import is_successor
from .placeholders import index_placeholders
from .record import may_have_expired


@functools.cache
def list_predecessors(record, note):
    """Returns the uncancelled notes of the stream that the sender had when it saved `note`."""
    stream = record.streams[note.node, note.first["destination"]]
    return [
        earlier
        for earlier in stream[: stream.index(note)]
        if earlier not in record.cancellation_times
        and not record.is_erased(note.node, earlier.latest, note.latest)
    ]


@functools.cache
def compute_known_incarnation(record, note):
    """Returns the lowest incarnation of its destination that `note` can have addressed."""
    incarnations = sorted(
        {p["incarnation"] for p in record.polls.get(note.first["destination"], [])}
    )
    known = incarnations[:1]
    for earlier in list_predecessors(record, note):
        item = earlier.get_item(note.earliest)
        if item.get("state") == "delivered":
            known += [e.first["device_incarnation"] for e in record.list_showings(earlier)[:1]]
        elif item.get("reason") == "destination_reset":
            addressed = compute_known_incarnation(record, earlier)
            known += [incarnation for incarnation in incarnations if incarnation > addressed][:1]
    return max(known, default=0)


def may_address_earlier_incarnation(record, note, time):
    """Returns whether the destination's incarnation at `time` can be later than that of `note`."""
    polls = record.polls.get(note.first["destination"], [])
    incarnations = {
        poll["incarnation"] for previous, poll in pairwise(polls) if previous["start"] < time
    }
    return max(incarnations, default=0) > compute_known_incarnation(record, note)


def may_have_failed(record, note, time):
    """A deletion or restore can remove a note before a poll has seen it as undeliverable."""
    items = [item for earliest, _, item in note.versions if earliest < time]
    return any(item and item["state"] == "undeliverable" for item in items) or (
        None in items
        and not note.list_versions(state="delivered")
        and bool(record.list_losses(note.first["destination"], end=time))
        and may_address_earlier_incarnation(record, note, time)
    )


def is_listed_before(other, entry):
    is_earlier = other.node == entry.node and other.first["index"] < entry.first["index"]
    return is_earlier and bool(other.get_item(entry.latest))


def find_overtaken_notes(record):
    """At a note's first showing, each predecessor was shown, had expired or was undeliverable."""
    for note in record.notes.values():
        if entries := record.list_showings(note):
            time = min(entry.latest for entry in entries)
            for earlier in list_predecessors(record, note):
                has_failed = may_have_failed(record, earlier, time)
                is_shown = record.list_showings(earlier, time)
                if not (is_shown or has_failed or may_have_expired(earlier, time)):
                    yield note, entries, earlier


def find_unmarked_skips(record):
    """A predecessor has an earlier entry in the same inbox, unless it addressed a lost disk."""
    placeholders = index_placeholders(record)
    for note, entry in record.list_shown_notes():
        was_reset = record.list_losses(note.first["destination"], end=entry.latest)
        for earlier in list_predecessors(record, note):
            others = record.list_showings(earlier) + placeholders.get(earlier, [])
            if any(is_listed_before(other, entry) for other in others):
                continue
            outcomes = [v for v in earlier.versions if not v.item or v.item["state"] != "saved"]
            if not (was_reset and any(version.earliest < entry.latest for version in outcomes)):
                yield entry, earlier


def find_unmarked_reordering(record):
    for note, entry in record.list_shown_notes():
        for earlier in list_predecessors(record, note):
            for late_entry in record.list_showings(earlier):
                if not is_listed_before(entry, late_entry):
                    continue
                item = late_entry.first
                is_marked = item["destination"] == record.facility and item.get("out_of_order")
                if (
                    item["kind"] == "message"
                    and not is_marked
                    # A successor takes the order of its quarantined entry; see find_duplicates.
                    and not any(
                        is_successor(record, first, late_entry)
                        for first in record.list_showings(earlier)
                    )
                ):
                    yield entry, late_entry


def find_early_gaps(record):
    """An image that has not yet fenced may show a gap for a note that its device once had."""
    for note, entries in index_placeholders(record).items():
        for entry in entries:
            if entry.first["kind"] == "gap" and not may_have_expired(note, entry.latest):
                showings = [e for e in record.list_showings(note) if e.node == entry.node]
                if not any(record.is_rolled_back(e.node, e.latest, entry) for e in showings):
                    yield note, entry


def find_false_elsewhere_entries(record):
    """A member had the note or its gap."""
    for note, entries in index_placeholders(record).items():
        proofs = record.list_showings(note) + [e for e in entries if e.first["kind"] == "gap"]
        for entry in entries:
            if not any(proof.earliest < entry.latest for proof in proofs):
                yield note, entry
