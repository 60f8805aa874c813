"""Promise 2: a note is shown at most once and as it was sent, and content is whole."""

from itertools import combinations

from .revocation import may_be_handled, may_be_restored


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
        calls = record.list_send_calls(note)
        expected = [calls[0]["request"] if calls else note.first]
        if note.first.get("onward") == "referral":
            # Its sender adds each attachment that arrives later, and these travel in any order.
            expected = [
                note.first | {"attachments": list(attachments)}
                for version in note.list_versions()
                for count in range(len(version.item.get("attachments", [])) + 1)
                for attachments in combinations(version.item.get("attachments", []), count)
            ]
        for _, _, item in entry.list_versions(kind="message"):
            if summarize_note(item) not in map(summarize_note, expected):
                yield note, entry, item


def has_release_cause(record, first, second):
    """Only a revocation can quarantine a note that was listed as a message."""
    message_id, time = second.first["message_id"], second.latest
    retracted_id = record.notes[message_id].first.get("retracts")
    is_accepted = bool(
        record.list_effective_calls("accept", message_id, time)
        or record.list_effective_calls("accept_retraction", retracted_id, time)
    )
    if first.list_versions(kind="message"):
        is_revoked = record.get_revocation_time(first.first["sender"]) < time
        is_handled = not retracted_id and may_be_handled(record, message_id, time)
        return is_revoked and (is_accepted or is_handled)
    others = [other for other in record.showings[message_id] if other.node != second.node]
    return is_accepted or any(other.earliest < time for other in others)


def is_successor(record, first, second):
    """Returns whether `second` ends the quarantine of `first`."""
    item = first.get_item(second.latest)
    # A poll reads the page with `first` before the one with `second`.
    for version in first.list_versions(kind="quarantined", accepted_as=second.first["index"]):
        if version.earliest < second.latest < version.latest:
            item = version.item
    # A colleague's rejection can follow an acceptance before the next poll.
    kind = "message" if second.first.get("rejected") else second.first["kind"]
    kinds = {("quarantined", "message"), ("quarantined", "deleted"), ("deleted", "deleted")}
    return (
        (item.get("kind"), kind) in kinds
        and (first.node, item["message_id"]) == (second.node, second.first["message_id"])
        and item["index"] == second.first.get("accepted_from")
        and has_release_cause(record, first, second)
    )


def is_restored_copy(record, first, second):
    """A restored device quarantines a note that its backup held back, and may since have shown."""
    note = record.notes.get(second.first["message_id"])
    return (
        second.first["kind"] == "quarantined"
        and not first.get_item(second.latest)
        and may_be_restored(record, note, second.latest)
    )


def is_accepted_after_restore(record, first, second):
    """A restore erased `first`, and a person then accepted the backup's quarantined entry."""
    note = record.notes[second.first["message_id"]].first
    calls = record.list_effective_calls("accept", note["message_id"], second.latest)
    calls += record.list_effective_calls("accept_retraction", note.get("retracts"), second.latest)
    return (
        not first.get_item(second.latest)
        and any(is_successor(record, e, second) for e in record.showings[note["message_id"]])
        and any(
            record.list_losses(first.node, first.latest, call["start"], kind="restore")
            for call in calls
        )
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
                is_allowed = is_allowed or is_restored_copy(record, first, second)
                is_allowed = is_allowed or is_accepted_after_restore(record, first, second)
            if first.node == second.node and not (
                is_allowed or is_descendant(record, first, second)
            ):
                yield first, second


def find_unmarked_repeats(record):
    """A sender that has lost an idempotency key saves a retry as a new note."""
    previous_entries = {}
    for entry in record.entries:
        # `find_unrequested_onward_notes` counts the notes that share a referral's text.
        if entry.first["kind"] == "message" and not entry.first.keys() & {"retracts", "onward"}:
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
        if "retracted_by" in item and not record.may_be_retracted(message_id):
            yield node, item


def find_wrong_content(record):
    for operation in ("read_attachment", "read_title"):
        for call in record.list_events(operation, status=200):
            if call["answer"]["digest"] != call["sha256"]:
                yield call
