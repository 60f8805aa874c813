"""A referral that is sent onward arrives once and unchanged, and its later changes follow it."""

from collections import defaultdict

from .progress import list_enrolled_nodes
from .record import compute_comment_digest
from .referrals import index_statements, is_relayed_from, list_confirmed_statements, may_be_recalled
from .revocation import list_final_notes
from .statuses import CHANGE_FIELDS

WARNINGS = ["disputed", "corrected", "retracted"]


def list_onward_notes(record):
    """Returns (onward note, the note that it passes on)."""
    return [
        (note, record.notes[referral_id])
        for referral_id, notes in record.onward_notes.items()
        for note in notes
    ]


def get_original(record, note):
    """Returns the first note of a chain of onward notes."""
    while note.first.get("onward") == "referral":
        note = record.notes[note.first["in_reply_to"]]
    return note


def list_attachments(item):
    return {(a["name"], a["sha256"]) for a in item.get("attachments", [])}


def count_causes(record, note, referral):
    """Counts the sender's idempotency keys.

    A correction is also sent onward with no request, and so is a version whose dispute has ended.
    """
    destination = note.first["destination"]
    keys = {
        call["key"]
        for call in record.list_onward_calls(referral.first["message_id"], note.latest)
        if (call["node"], call["request"]["destination"]) == (note.node, destination)
    }
    has_earlier_note = any(
        other.first["destination"] == destination and other.earliest < note.latest
        for version_id in record.list_versions_of(referral.first["message_id"])
        for other in record.onward_notes.get(version_id, [])
        if other is not note
    )
    follows_correction = has_earlier_note and "corrects" in referral.first
    follows_dispute = has_earlier_note and record.may_be_disputed(
        referral.first["message_id"], note.latest
    )
    return len(keys) + follows_correction + follows_dispute


def find_unrequested_onward_notes(record):
    """With `find_duplicates`, the hospital gets a referral at most once for each request."""
    for note, referral in list_onward_notes(record):
        notes = record.onward_notes[referral.first["message_id"]]
        earlier = [
            other
            for other in notes[: notes.index(note)]
            if other.node == note.node
            and not record.is_erased(note.node, other.latest, note.latest)
        ]
        if len(earlier) >= count_causes(record, note, referral):
            yield note, referral, earlier


def find_lost_onward_requests(record):
    """An answer names the onward note. Its comment and `sent_onward` are saved with it."""
    replies = defaultdict(set)
    for note in record.notes.values():
        replies[note.first.get("in_reply_to")].add(note.first.get("digest"))
    for call in record.list_events("send_onward", status=201):
        note = record.notes.get(call["answer"]["message_id"])
        is_saved = note in record.onward_notes.get(call["id"], []) and note.node == call["node"]
        if is_saved and "comment" in call["request"]:
            is_saved = compute_comment_digest(call) in replies[note.first["message_id"]]
        if is_saved and not record.is_erased(call["node"], call["end"]):
            is_saved = any(
                (statement["set_by"], statement.get("sent_to"))
                == (call["node"], call["request"]["destination"])
                for entry in record.showings[call["id"]]
                if entry.node == call["node"]
                for statement in index_statements(entry.get_item()).values()
            )
        if not is_saved:
            yield call["node"], call["end"], call["id"], call["answer"]["message_id"]


def find_wrong_onward_content(record):
    """Only a referral to a facility has its author's signature."""
    for note, referral in list_onward_notes(record):
        original = get_original(record, referral)
        expected = {name: original.first.get(name) for name in ("digest", "content_type")}
        expected_origin = {
            "sender": original.node,
            "verified": original.first["destination"] == record.facility,
        }
        attachments = list_attachments(original.first)
        for entry in record.list_showings(note):
            for _, time, item in entry.list_versions(kind="message"):
                origin = item.get("origin", {})
                if (
                    {name: item.get(name) for name in expected} != expected
                    or not expected_origin.items() <= origin.items()
                    or not list_attachments(item) <= attachments
                    or referral is original
                    and list_attachments(origin) != attachments
                ):
                    yield entry, time, original, origin


def index_updates(record):
    """Returns the warnings and late attachments by the id of their onward note."""
    updates = defaultdict(list)
    for note in record.notes.values():
        if note.first.get("onward", "referral") != "referral":
            updates[note.first["in_reply_to"]].append(note)
    return updates


def has_warning_cause(record, warning, referral, time):
    """A warning about `referral` is passed on too, if it was itself sent onward."""
    referral_id = referral.first["message_id"]
    is_retracted = record.may_be_withdrawn(referral_id, time)
    is_corrected = any(
        record.notes[version_id].earliest < time and "corrects" in record.notes[version_id].first
        for version_id in record.list_versions_of(referral_id) - {referral_id}
    )
    has_cause = {
        "retracted": is_retracted,
        "corrected": is_corrected,
        "disputed": record.may_be_disputed(referral_id, time),
    }[warning]
    if not has_cause and referral.first.get("onward") == "referral":
        return has_warning_cause(record, warning, record.notes[referral.first["in_reply_to"]], time)
    return has_cause


def find_false_onward_updates(record):
    """A device warns only of a change of the referral, and adds only its attachments."""
    updates = index_updates(record)
    for note, referral in list_onward_notes(record):
        attachments = list_attachments(get_original(record, referral).first)
        for update in updates.pop(note.first["message_id"], []):
            kind = update.first["onward"]
            if (
                update.first["destination"] != note.first["destination"]
                or update.node not in record.list_receivers(referral.first["destination"])
                or not list_attachments(update.first) <= attachments
                or kind in WARNINGS
                and not has_warning_cause(record, kind, referral, update.latest)
            ):
                yield update, kind, referral
        for entry in record.list_showings(note):
            for _, time, item in entry.list_versions():
                warning = item.get("origin_warning")
                if warning and not has_warning_cause(record, warning, referral, time):
                    yield entry, time, warning
    yield from updates.values()


def has_kept_disk(record, node, time):
    return not record.list_losses(node, time)


def list_final_pairs(record):
    """Yields (onward note, holder, her item of the referral, the hospital's item of the note).

    Both devices have kept their disks since they listed these, and the holder knows the note.
    """
    items, enrolled = list_final_notes(record), list_enrolled_nodes(record)
    for note, referral in list_onward_notes(record):
        for entry in record.list_showings(note):
            item = items.get((entry.node, note.first["message_id"]))
            if item and entry.node in enrolled and has_kept_disk(record, entry.node, entry.latest):
                for holder in record.list_receivers(referral.first["destination"], is_final=True):
                    held = items.get((holder, referral.first["message_id"]), {})
                    if holder in enrolled and any(
                        (statement["set_by"], statement.get("sent_to"))
                        == (note.node, note.first["destination"])
                        for statement in index_statements(held).values()
                    ):
                        yield note, holder, held, item


def may_be_lost(record, note):
    """Returns whether a device lost or gave up `note`, or its destination lost a disk with it."""
    return (
        not has_kept_disk(record, note.node, note.latest)
        or note.node not in list_enrolled_nodes(record)
        or may_be_recalled(record, note)
        or any(not has_kept_disk(record, e.node, e.latest) for e in record.list_showings(note))
    )


def find_missing_onward_warnings(record):
    """A colleague repeats a warning that was lost with its sender only after a day."""
    updates = index_updates(record)
    retractions = {n.first["retracts"]: n for n in record.notes.values() if "retracts" in n.first}
    for note, holder, held, item in list_final_pairs(record):
        message_id = note.first["message_id"]
        warning = "retracted" if "retracted_by" in held else "corrected"
        if not held.keys() & {"retracted_by", "corrected_by"} or item["kind"] != "message":
            continue
        is_marked = "retracted_by" in item or item.get("origin_warning") in (warning, "retracted")
        attempts = [n for n in updates[message_id] if n.first["onward"] == warning]
        attempts += [retractions[message_id]] if message_id in retractions else []
        if not (is_marked or may_be_recalled(record, note)):
            if not any(may_be_lost(record, attempt) for attempt in attempts):
                yield note, holder, warning, attempts


def find_missing_onward_attachments(record):
    """`find_pending_attachments` checks that the bytes of each listed attachment arrive."""
    updates = index_updates(record)
    for note, holder, held, item in list_final_pairs(record):
        if (
            item["kind"] != "message"
            or held.keys() & CHANGE_FIELDS
            or may_be_recalled(record, note)
        ):
            continue
        missing = {(a["name"], a["sha256"]) for a in held.get("attachments", []) if is_complete(a)}
        missing -= list_attachments(item)
        for update in updates[note.first["message_id"]]:
            if record.list_showings(update) or may_be_lost(record, update):
                missing -= list_attachments(update.first)
        for version in note.list_versions() if may_be_lost(record, note) else []:
            missing -= list_attachments(version.item)
        if missing:
            yield note, holder, sorted(missing)


def is_complete(attachment):
    return attachment["state"] == "complete"


def find_unrelayed_outcomes(record):
    """The hospital's outcome reaches the worker, if the onward note's sender has kept her disk."""
    enrolled = list_enrolled_nodes(record)
    for call, statement in list_confirmed_statements(record):
        note = record.notes[call["id"]]
        if note.first.get("onward") != "referral":
            continue
        referral = record.notes[note.first["in_reply_to"]]
        upgrades = record.list_events("fault", kind="upgrade", nodes=[referral.node])
        if (
            referral.get_item()
            and {referral.node, note.node, call["node"]}.issubset(enrolled)
            and record.is_final_receiver(note.node, referral.first["destination"])
            and has_kept_disk(record, note.node, note.latest)
            and not any(referral.earliest < upgrade["end"] for upgrade in upgrades)
            and not any(
                is_relayed_from(relayed, statement, note)
                for relayed in index_statements(referral.get_item()).values()
            )
        ):
            yield referral, note, call["node"], call["end"], statement["state"]
