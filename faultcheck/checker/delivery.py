"""Promise 2: a note is shown at most once and as it was sent, and content is whole."""

from itertools import combinations


def summarize_note(item):
    attachments = [(a["name"], a.get("sha256") or a["digest"]) for a in item.get("attachments", [])]
    names = ("digest", "destination", "priority", "in_reply_to", "corrects")
    return [item.get(name) for name in names], attachments


def find_wrong_notes(record):
    for message_id, entries in record.showings.items():
        if message_id not in record.notes:
            yield entries
    for note, entry in record.list_shown_notes():
        receivers = record.list_receivers(note.first["destination"])
        if entry.node not in receivers or entry.first["sender"] != note.node:
            yield note, entry
        calls = record.sends.get(note.first.get("digest"))
        expected = calls[0]["request"] if calls else note.first
        for _, _, item in entry.list_versions(kind="message"):
            if summarize_note(item) != summarize_note(expected):
                yield note, entry, item


def is_successor(record, first, second):
    """Returns whether an acceptance or a colleague's copy lets `second` end a quarantine.

    Only a revocation can quarantine a note that was listed as a message.
    """
    item, message_id = first.get_item(second.latest), second.first["message_id"]
    kinds = {("quarantined", "message"), ("quarantined", "deleted"), ("deleted", "deleted")}
    is_revoked = record.get_revocation_time(first.first["sender"]) < second.latest
    note = record.notes.get(message_id)
    is_accepted = record.list_effective_calls(
        "accept", message_id, second.latest
    ) or record.list_effective_calls(
        "accept_retraction", note and note.first.get("retracts"), second.latest
    )
    has_colleague = any(
        other.node != second.node and other.earliest < second.latest
        for other in record.showings[message_id]
    )
    return (
        (item.get("kind"), second.first["kind"]) in kinds
        and (first.node, item["message_id"]) == (second.node, message_id)
        and item["index"] == second.first.get("accepted_from")
        and (not first.list_versions(kind="message") or is_revoked)
        and (is_accepted or has_colleague)
    )


def is_descendant(record, first, last):
    """Decisions can end a quarantine more than once."""
    return is_successor(record, first, last) or any(
        is_successor(record, first, entry) and is_descendant(record, entry, last)
        for entry in record.showings[first.first["message_id"]]
    )


def find_duplicates(record):
    """A lost disk's note may repeat only on a member, or on an image that has not yet fenced."""
    for entries in record.showings.values():
        for first, second in combinations(entries, 2):
            if first.first["destination"] == record.facility:
                is_allowed = not first.get_item(second.latest)
            else:
                is_allowed = record.is_rolled_back(first.node, first.latest, second)
            if first.node == second.node and not (
                is_allowed or is_descendant(record, first, second)
            ):
                yield first, second


def find_unmarked_repeats(record):
    """A sender that has lost an idempotency key saves a retry as a new note."""
    previous_entries = {}
    for entry in record.entries:
        if entry.first["kind"] == "message" and "retracts" not in entry.first:
            previous = previous_entries.get((entry.node, entry.first["digest"]))
            previous_entries[entry.node, entry.first["digest"]] = entry
            other = previous.get_item(entry.latest) if previous else {}
            if not other or is_successor(record, previous, entry):
                continue
            # A repeat that arrives first has no mark, but its original names it.
            is_linked = other["index"] in entry.first.get("repeated_as", [])
            if "repeat_of" not in entry.first | other and not is_linked:
                yield previous, entry


def find_shown_cancellations(record):
    """Only a backup from before the cancellation, without the later counter, sends the note."""
    for note, time in record.cancellation_times.items():
        for entry in record.list_showings(note) if note else []:
            if not any(
                loss["counter"] != "kept"
                and record.is_erased(note.node, time, loss["end"])
                and not record.is_erased(note.node, note.latest, loss["end"])
                for loss in record.list_losses(note.node, time, entry.latest)
            ):
                yield note, entry


def find_wrong_retraction_marks(record):
    items = {(e.node, e.first["message_id"]): e.get_item() for e in record.entries if e.get_item()}
    for (node, message_id), item in items.items():
        target = items.get((node, item.get("retracts", "")), {})
        if item["kind"] == target.get("kind") == "message" and "retracted_by" not in target:
            yield node, target
        if "retracted_by" in item and not record.list_events("retract", id=message_id):
            yield node, item


def find_wrong_content(record):
    for operation in ("read_attachment", "read_title"):
        for call in record.list_events(operation, status=200):
            if call["answer"]["digest"] != call["sha256"]:
                yield call
