"""A revoked handset's notes wait for a person, and its own are locked. No other's do."""

import functools
from itertools import pairwise
from math import inf

from .placeholders import index_placeholders
from .record import may_have_expired

SENDER_STATUSES = {"revoke": "revoked", "retire": "retired"}


def list_final_notes(record):
    """Returns the latest item of each note on each enrolled receiver, by node and id."""
    return {
        (entry.node, message_id): entry.get_item()
        for message_id, entries in record.showings.items()
        for entry in sorted(entries, key=lambda entry: entry.first["index"])
        if entry.get_item() and record.is_final_receiver(entry.node, entry.first["destination"])
    }


def may_be_held_in_backup(record, node, note, time):
    """A backup that is restored without its counter fences at once, with the notes that it held."""
    if all(e["counter"] == "restored" for e in record.list_losses(node, end=time, kind="restore")):
        return False
    (backup,) = record.list_events("disk", node=node, kind="backup")
    held_ids = {
        key for image in record.list_events("image", node=node) for key in image["held_ids"]
    }
    # A note that was readdressed after an earlier loss is stored under an id that no listing names.
    may_be_readdressed = held_ids - record.notes.keys() and record.list_losses(
        node, 0, backup["end"]
    )
    return (
        note.earliest < backup["end"]
        and bool(note.first["message_id"] in held_ids or may_be_readdressed)
        and not is_listed(record.list_showings(note), node, backup["end"])
    )


def is_listed(entries, node, time):
    return any(entry.node == node and entry.get_item(time) for entry in entries)


@functools.cache
def list_late_fences(record, node):
    """Returns the pairs of polls between which `node` fenced with no disk loss, as an image does.

    `find_wrong_fences` checks that each has a cause.
    """
    return [
        (previous, poll)
        for previous, poll in pairwise(record.polls[node])
        if poll["incarnation"] > previous["incarnation"]
        and not record.list_losses(node, previous["end"], poll["end"])
    ]


def list_awaited_notes(record, note):
    """Returns the earlier notes of the stream that the sender had, uncancelled, at its saving."""
    stream = record.streams[note.node, note.first["destination"]]

    def is_stored(time):
        return time < note.latest and not record.is_erased(note.node, time, note.latest)

    return [
        earlier
        for earlier in stream[: stream.index(note)]
        if not record.is_erased(note.node, earlier.latest, note.latest)
        and not is_stored(record.cancellation_times.get(earlier, inf))
    ]


def may_be_held_at_late_fence(record, node, note, time):
    """Before such a fence, `node` had no entry for `note`, nor for one of its predecessors."""
    placeholders = index_placeholders(record)
    return any(
        poll["end"] <= time
        and note.earliest < poll["end"]
        and not is_listed(record.list_showings(note), node, previous["end"])
        and not all(
            is_listed(record.list_showings(n) + placeholders.get(n, []), node, previous["end"])
            for n in list_awaited_notes(record, note)
        )
        for previous, poll in list_late_fences(record, node)
    )


def may_be_restored(record, note, time):
    """Returns whether, by `time`, a receiver may have fenced while it held `note` back."""
    if not note:
        return False
    # A member waits for another copy until the note has expired.
    if note.first["destination"] == record.facility and not may_have_expired(note, time):
        return False
    return any(
        may_be_held_in_backup(record, node, note, time)
        or may_be_held_at_late_fence(record, node, note, time)
        for node in record.list_receivers(note.first["destination"])
    )


def may_be_suspect(record, node, version):
    """A counter can prove that its device has forgotten some revocation."""
    if version.latest >= record.get_revocation_time(version.item["sender"]):
        return True
    has_loss = record.list_losses(node, end=version.latest)
    return bool(has_loss) and version.item["sender_status"] == "unverified"


def find_wrong_quarantines(record):
    for entry in record.entries:
        note = record.notes.get(entry.first["message_id"])
        if entry.first["kind"] != "quarantined" or not may_be_restored(record, note, entry.latest):
            for version in entry.list_versions(kind="quarantined"):
                if not may_be_suspect(record, entry.node, version):
                    yield entry


def may_be_handled(record, message_id, time):
    """Returns whether a node may have marked, answered or forwarded the unquarantined note."""
    calls = record.list_effective_calls("mark", message_id, time)
    # Each state but `handled` marks the note as read.
    statements = record.list_effective_calls("set_status", message_id, time)
    calls += [call for call in statements if call["request"]["state"] != "handled"]
    calls = [call for call in calls if (call["answer"] or {}).get("kind") != "quarantined"]
    calls += [c for c in record.events["send"] if c["request"].get("in_reply_to") == message_id]
    calls += record.posts[message_id] + record.list_onward_calls(message_id, time)
    for call in calls:
        start = call.get("start", call["end"])
        items = [e.get_item(start) for e in record.showings[message_id] if e.node == call["node"]]
        is_quarantined = {item["kind"] for item in items if item} == {"quarantined"}
        if start < time and (not is_quarantined or record.list_losses(call["node"], end=time)):
            return True
    return False


def find_missing_quarantines(record):
    """Only an acceptance makes a retraction valid."""
    for entry in record.entries:
        for _, time, item in entry.list_versions(kind="message", sender_status="revoked"):
            if "retracts" in item:
                is_valid = record.list_effective_calls("accept_retraction", item["retracts"], time)
            else:
                is_valid = record.list_effective_calls(
                    "accept", item["message_id"], time
                ) or may_be_handled(record, item["message_id"], time)
            if not is_valid:
                yield entry, time


def find_wrong_disputes(record):
    for entry in record.entries:
        for version in entry.list_versions():
            item, time = version.item, version.latest

            def has_call(operation):
                return record.list_effective_calls(operation, item["message_id"], time)

            is_applied = "retracted_by" in item and item["sender_status"] == "revoked"
            if (
                (is_applied and not has_call("accept_retraction"))
                or ("rejected_retraction" in item and not has_call("reject_retraction"))
                or ("disputed_by" in item and not record.may_be_retracted(item["message_id"], time))
                or ("disputed_by" in item and not may_be_suspect(record, entry.node, version))
            ):
                yield entry, time


def find_ignored_retractions(record):
    """A quarantined retraction of a revoked handset marks its note."""
    items = list_final_notes(record)
    for (node, _), item in items.items():
        target = items.get((node, item.get("retracts")), {})
        if item["sender_status"] == "revoked" and "digest" in target:
            if not target.keys() & {"retracted_by", "disputed_by", "rejected_retraction"}:
                yield node, target


def find_lost_decisions(record):
    """A decision or a reading stays in force, unless another decision contradicts it."""
    items = list_final_notes(record)
    for operation, opposite, is_in_force in [
        ("accept", "reject", lambda item: item["kind"] == "message"),
        ("reject", "accept", lambda item: item["kind"] == "quarantined" and "rejected" in item),
        ("mark", "reject", lambda item: item["kind"] == "message" or "retracts" in item),
        ("accept_retraction", "reject_retraction", lambda item: "retracted_by" in item),
        ("reject_retraction", "accept_retraction", lambda item: "rejected_retraction" in item),
    ]:
        for call in record.list_events(operation, status=200):
            item = items.get((call["node"], call["id"]), {})
            if (
                "digest" in item
                and not is_in_force(item)
                and (operation != "mark" or call["answer"].get("kind") == "message")
                and not record.list_effective_calls(opposite, call["id"])
                and not record.is_erased(call["node"], call["end"])
            ):
                yield operation, call["node"], call["end"], item


def find_wrong_sender_statuses(record):
    for (node, _), item in list_final_notes(record).items():
        statuses = {
            status
            for kind, status in SENDER_STATUSES.items()
            if record.get_roster_time(kind, item["sender"]) < inf
        }
        if record.get_roster_time("replace", item["sender"]) < inf:
            statuses = {"enrolled", "replaced"}
        if item["sender_status"] not in (statuses or {"enrolled"}):
            yield node, item


def find_wrong_locks(record):
    """Only a lost disk ends a lock."""
    for node, polls in record.polls.items():
        revocation_time = record.get_revocation_time(node)
        for previous, poll in pairwise(polls):
            if poll.get("is_locked"):
                is_wrong = poll["is_readable"] or poll["end"] < revocation_time
            else:
                has_loss = record.list_losses(node, previous["end"], poll["end"])
                is_wrong = previous.get("is_locked") and not has_loss
            if is_wrong:
                yield node, poll["end"]
        if revocation_time < inf and not polls[-1].get("is_locked"):
            yield node, "never locked"
