"""A note's status shows only what somebody has stated, loses nothing, and reaches its sender."""

import functools
from collections import defaultdict
from math import inf

from ..recorder.statements import OUTCOMES, STATES
from .progress import list_enrolled_nodes
from .record import NO_ANSWER
from .revocation import list_final_notes


def index_statements(item):
    return {s["status_id"]: s for s in (item or {}).get("status", {}).get("statements", [])}


def list_statuses(record):
    """Yields (timeline, time, item) for each inbox or outbox version that has a status."""
    for timeline in [*record.entries, *record.notes.values()]:
        for _, time, item in timeline.list_versions():
            if "status" in item:
                yield timeline, time, item


@functools.cache
def index_status_calls(record):
    """Returns the calls that may have taken effect, by message id."""
    calls = defaultdict(list)
    for call in record.events["set_status"]:
        if call["status"] in (200, NO_ANSWER):
            calls[call["id"]].append(call)
    return calls


def list_status_calls(record, message_id, time=inf):
    return [call for call in index_status_calls(record)[message_id] if call["start"] < time]


def is_outcome_of(call, statement):
    """A replaced or deleted statement has lost its instructions."""
    request = call["request"]
    return (
        (call["node"], request["state"]) == (statement["set_by"], statement["state"])
        and request.get("follow_up_date") == statement.get("follow_up_date")
        and statement.get("instructions") in (None, request.get("instructions"))
    )


@functools.cache
def index_handling_times(record):
    """Returns the earliest start of a call that marks, answers, forwards or deletes each note."""
    events = [(c["id"], c["start"]) for n in ("mark", "delete_entry") for c in record.events[n]]
    events += [(c["request"].get("in_reply_to"), c["start"]) for c in record.events["send"]]
    events += [(p["payload"].get("message_id"), p["end"]) for p in record.events["post"]]
    return dict(sorted(events, key=lambda event: -event[1]))


def list_onward_notes_by(record, referral_id, time):
    return [note for note in record.onward_notes.get(referral_id, []) if note.earliest < time]


def is_relayed_from(relayed, statement, onward_note):
    """A relayed statement has an id of its own, and names the last address that it came from."""
    address = statement.get("stated_at", onward_note.first["destination"])
    return relayed.get("stated_at") == address and all(
        relayed.get(name) == statement.get(name) for name in ("state", "set_by", "sent_to")
    )


def has_author(record, message_id, statement, time):
    onward_notes = list_onward_notes_by(record, message_id, time)
    if "stated_at" in statement:
        own = {name: statement[name] for name in statement.keys() - {"stated_at"}}
        return any(
            has_author(
                record,
                note.first["message_id"],
                own if note.first["destination"] == statement["stated_at"] else statement,
                time,
            )
            for note in onward_notes
        )
    own_notes = [note for note in onward_notes if note.node == statement["set_by"]]
    if "sent_to" in statement:
        destinations = [note.first["destination"] for note in own_notes]
        return statement["state"] == "sent_onward" and statement["sent_to"] in destinations
    calls = list_status_calls(record, message_id, time)
    if statement["state"] in OUTCOMES:
        return any(is_outcome_of(call, statement) for call in calls)
    if statement["state"] == "seen":
        return bool(own_notes) or any(
            call["node"] == statement["set_by"] and call["request"]["state"] != "handled"
            for call in calls
        )
    is_urgent = record.notes[message_id].first["priority"] == "urgent"
    return bool(calls) or is_urgent and index_handling_times(record).get(message_id, inf) < time


def has_correction(record, message_id, statement, time):
    """Only its own address corrects a relayed statement. Recalling an onward note undoes it too."""
    onward_notes = list_onward_notes_by(record, message_id, time)
    if "stated_at" in statement:
        return any(
            is_relayed_from(statement, other, note)
            and "replaced_by" in other
            and has_correction(record, note.first["message_id"], other, time)
            for note in onward_notes
            for entry in record.list_showings(note)
            for version in entry.list_versions()
            for other in index_statements(version.item).values()
        )
    calls = list_status_calls(record, message_id, time)
    return any(statement["status_id"] in c["request"].get("replaces", []) for c in calls) or any(
        (note.node, note.first["destination"]) == (statement["set_by"], statement.get("sent_to"))
        and (may_be_recalled(record, note, time) or has_retracted_itself(record, note, time))
        for note in onward_notes
    )


def has_retracted_itself(record, note, time):
    """An onward note stays retracted if a revocation then disputes its referral's retraction."""
    return (
        any(v.earliest < time and "retracted_by" in v.item for v in note.list_versions())
        and record.may_be_retracted(note.first["in_reply_to"], time)
        and any(
            version.earliest < time and "retracted_by" not in version.item
            for entry in record.showings[note.first["in_reply_to"]]
            for version in entry.list_versions()
            if version.item["sender_status"] in ("revoked", "unverified")
        )
    )


def may_be_recalled(record, note, time=inf):
    """Returns whether a person cancelled or retracted `note` itself by `time`."""
    return any(
        record.list_effective_calls(operation, note.first["message_id"], time)
        for operation in ("cancel", "retract")
    )


def find_unstated_statuses(record):
    for timeline, time, item in list_statuses(record):
        for statement in index_statements(item).values():
            arguments = record, item["message_id"], statement, time
            is_wrongly_replaced = "replaced_by" in statement and not has_correction(*arguments)
            if is_wrongly_replaced or not has_author(*arguments):
                yield timeline, time, statement


def find_wrong_states(record):
    """`state` is the highest valid statement. Only an urgent note that has arrived is `unseen`."""
    for timeline, time, item in list_statuses(record):
        states = [s["state"] for s in index_statements(item).values() if "replaced_by" not in s]
        is_correct = item["status"]["state"] == max(states, key=STATES.index, default="unseen")
        if not states:
            is_correct &= item["priority"] == "urgent" and item.get("state") == "delivered"
        if not is_correct:
            yield timeline, time, item["status"]


def is_deleted(item):
    return item.get("deleted") or item.get("kind") == "deleted"


def is_subsumed(statement, item):
    """Returns whether `item` has all that `statement` said, or has replaced or deleted it."""
    current = index_statements(item).get(statement["status_id"])
    if not current or current["state"] != statement["state"]:
        return False
    if "replaced_by" in current or "replaced_by" in statement:
        return "replaced_by" in current
    return (
        is_deleted(item)
        or statement.get("instructions") in (None, current.get("instructions"))
        and statement.get("follow_up_date") == current.get("follow_up_date")
    )


def find_regressed_statuses(record):
    """An entry that a person's acceptance continues passes its status on to its successor."""
    for view in ("inbox", "outbox"):
        for timeline, previous, (_, time, item) in record.list_changes(view):
            if item and "accepted_as" not in item:
                for statement in index_statements(previous).values():
                    if not is_subsumed(statement, item):
                        yield timeline, time, statement


def list_confirmed_statements(record):
    """Yields (call, statement) for each confirmed statement whose author has kept her disk."""
    for call in record.list_events("set_status", status=200):
        if not record.is_erased(call["node"], call["end"]):
            for statement in index_statements(call["answer"]).values():
                if statement["set_by"] == call["node"] and is_outcome_of(call, statement):
                    yield call, statement


def find_lost_statuses(record):
    items = list_final_notes(record)
    for call in record.list_events("set_status", status=200):
        request, statements = call["request"], index_statements(call["answer"])
        matches = [s for s in statements.values() if s["state"] == request["state"]]
        if request["state"] in OUTCOMES:
            expected = request.get("instructions")
            matches = [
                s for s in matches if "replaced_by" in s or s.get("instructions") == expected
            ]
        is_corrected = all("replaced_by" in statements[key] for key in request.get("replaces", []))
        if not (matches and is_corrected):
            yield call["node"], call["id"], call["end"], request["state"]
    for call, statement in list_confirmed_statements(record):
        item = items.get((call["node"], call["id"]))
        if item and not is_subsumed(statement, item):
            yield call["node"], call["id"], call["end"], statement["status_id"]


def has_reported_erasure(record, note, statement):
    """A deletion can erase the instructions that a sender who has lost her disk needs again."""
    current = index_statements(note.get_item()).get(statement["status_id"], {})
    return (
        current.get("instructions_erased")
        and record.may_be_deleted("delete_entry", note.first["message_id"])
        and record.list_losses(note.node)
    )


def find_undelivered_statuses(record):
    """At the end a sender has each statement of an enrolled author, unless 0.5.0 wrote the note."""
    enrolled = list_enrolled_nodes(record)
    for call, statement in list_confirmed_statements(record):
        note = record.notes[call["id"]]
        upgrades = record.list_events("fault", kind="upgrade", nodes=[note.node])
        if (
            note.get_item()
            and {note.node, call["node"]}.issubset(enrolled)
            and not any(note.earliest < upgrade["end"] for upgrade in upgrades)
            and not is_subsumed(statement, note.get_item())
            and not has_reported_erasure(record, note, statement)
        ):
            yield note, call["node"], call["end"], statement["status_id"], statement["state"]


def has_reached_sender(record, note, statement, time):
    """Any member who has the referral can take an outcome of its onward note."""
    is_onward = note.first.get("onward") == "referral"
    return any(
        version.earliest < time and statement["status_id"] in index_statements(version.item)
        for version in note.versions
    ) or any(
        version.earliest < time and is_relayed_from(relayed, statement, note)
        for entry in (record.showings[note.first["in_reply_to"]] if is_onward else [])
        for version in entry.versions
        for relayed in index_statements(version.item).values()
    )


def find_false_status_deliveries(record):
    """An outcome is `delivered` only once the note's sender has listed it."""
    for timeline, time, item in list_statuses(record):
        note = record.notes[item["message_id"]]
        for status_id, statement in index_statements(item).items():
            if statement.get("delivered") and not has_reached_sender(record, note, statement, time):
                yield timeline, time, status_id


def find_listed_deleted_instructions(record):
    for timeline, time, item in list_statuses(record):
        for status_id, statement in index_statements(item).items():
            if "instructions" in statement and (is_deleted(item) or "replaced_by" in statement):
                yield timeline, time, status_id
