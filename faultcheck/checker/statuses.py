"""A call fails only for a documented cause that the record shows."""

from itertools import pairwise

from ..recorder.statements import STATES
from .record import NO_ANSWER

# These answer 409 in a state that can change between the client's poll and its call.
CONDITIONAL_OPERATIONS = {"cancel", "retract", "delete_sent", "export", "handover", "read_title"}
DECISIONS = {"accept", "reject", "accept_retraction", "reject_retraction"}
CHANGE_FIELDS = {"retracted_by", "corrected_by", "missing_correction", "origin_warning"}
RESTARTS = {"kill", "reboot", "backup", "restore", "wipe", "replace", "upgrade"}
# A process listens before it has opened its device.
STARTUP_DETAIL = "no device is served under this path"
INTERRUPTION_DETAIL = "the upload was interrupted; publish the file again"


def overlaps_fault(record, call, kinds):
    return any(
        fault["kind"] in kinds and call["node"] in fault["nodes"]
        for fault in record.events["fault"]
        if fault["start"] <= call["end"] and call["start"] <= fault["end"]
    )


def is_response_outdated(record, call):
    """A fence cuts a listing short, and a change of one of its notes does so to a note file."""
    if call["operation"] == "list":
        return any(
            previous["incarnation"] != poll["incarnation"]
            for previous, poll in pairwise(record.polls[call["node"]])
            if previous["end"] < call["end"] < poll["end"]
        )
    return call["operation"] == "export" and any(
        version.earliest < call["end"] and call["start"] < version.latest
        for note in record.streams[call["node"], record.notes[call["id"]].first["destination"]]
        for version in note.versions[1:]
    )


def is_revocation_known(record, node, revoked_node, time):
    entry = record.timelines["roster"].get((node, revoked_node))
    return bool(entry and entry.get_item(time).get("revoked"))


def is_reloaded_by_revocation(record, call):
    """A device reloads when a publisher's revocation suspends entries, which ends an upload."""
    polls = record.polls[call["node"]]
    before = [poll for poll in polls if poll["end"] < call["start"]][-1]
    after = next((poll for poll in polls if poll["start"] > call["end"]), before)
    if before["epoch"] == after["epoch"] or call["answer"].get("detail") != INTERRUPTION_DETAIL:
        return False
    return any(
        record.get_revocation_time(cut["node"]) < call["end"]
        and not is_revocation_known(record, call["node"], cut["node"], before["end"])
        for cut in record.events["cut"]
    )


def follows_disk_loss(record, call):
    """Returns whether the client may have chosen the call's item from the lost disk's listing."""
    sends = [c for c in record.list_events("send", node=call["node"]) if c["end"] < call["start"]]
    return bool(record.list_losses(call["node"], sends[-1]["end"] if sends else 0, call["end"]))


def list_items_during(entry, call):
    """Returns the values that `entry` may have had during `call`."""
    later = [
        v.item for v in entry.versions if v.earliest < call["end"] and call["start"] < v.latest
    ]
    return [item for item in [entry.get_item(call["start"]), *later] if item]


def is_repeat_of(repeat, original):
    return repeat.first.get("repeat_of") == original.first["message_id"] or any(
        repeat.first["index"] in version.item.get("repeated_as", [])
        for version in original.list_versions()
    )


def list_hashes(item, states):
    return {a["sha256"] for a in item.get("attachments", []) if a["state"] in states}


def may_lack_attachment(original, hashes, call):
    """Returns whether `original` may have been a note without one of `hashes` during `call`."""
    notes = [item for item in list_items_during(original, call) if "digest" in item]
    # An entry can arrive and get its attachments between two polls.
    is_new = original.latest > call["start"]
    return any(hashes - (set() if is_new else list_hashes(n, {"complete"})) for n in notes)


def has_incomplete_original(record, call):
    """Returns whether the note is a repeat that has or awaits an attachment its original lacks."""
    return any(
        may_lack_attachment(original, list_hashes(item, {"complete", "pending", "missing"}), call)
        for repeat in record.showings[call["id"]]
        if repeat.node == call["node"]
        for original in record.entries
        if original.node == call["node"] and original.first["message_id"] not in (None, call["id"])
        if original.first.get("digest") == repeat.first.get("digest")
        if is_repeat_of(repeat, original)
        for item in list_items_during(repeat, call)
    )


def list_items_around(record, call):
    """Returns the values that the call's entry may have had until the next poll."""
    entries = [entry for entry in record.showings[call["id"]] if entry.node == call["node"]]
    later_polls = (
        poll["end"] for poll in record.polls[call["node"]] if poll["start"] > call["end"]
    )
    interval = call | {"end": next(later_polls, call["end"])}
    return [item for entry in entries for item in list_items_during(entry, interval)]


def has_status_conflict(record, call):
    """Returns whether the note was unreadable, or had an outcome that the request must correct."""
    items, request = list_items_around(record, call), call["request"]
    if call["answer"].get("code") != "status_conflict":
        return "code" not in call["answer"] and any(item["kind"] != "message" for item in items)
    statements = [s for item in items for s in item.get("status", {}).get("statements", [])]
    # A statement can arrive and be corrected between two polls.
    corrected_ids = request.get("replaces", []) + [
        statement["status_id"]
        for entry in record.showings[call["id"]]
        if entry.node == call["node"]
        for statement in entry.get_item(call["start"]).get("status", {}).get("statements", [])
        if "replaced_by" in statement
    ]
    return any(
        STATES.index(statement["state"]) >= STATES.index(request["state"])
        for statement in statements
        if statement["status_id"] not in corrected_ids and "stated_at" not in statement
    )


def replaces_erased_outcome(record, call):
    """Returns whether the request corrects an outcome that its node has lost with its disk."""
    listed_ids = [
        {statement["status_id"] for statement in item.get("status", {}).get("statements", [])}
        for item in list_items_around(record, call)
    ]
    return bool(record.list_losses(call["node"], end=call["end"])) and any(
        set(call["request"].get("replaces", [])) - status_ids for status_ids in listed_ids
    )


def replaces_relayed_outcome(record, call):
    """Only the address that has stated an outcome can correct it."""
    return any(
        "stated_at" in statement and statement["status_id"] in call["request"].get("replaces", [])
        for item in list_items_around(record, call)
        for statement in item.get("status", {}).get("statements", [])
    )


def is_sealed_for_other_handset(record, call):
    """A replaced handset cannot open its successor's note file, nor the successor its."""
    note = record.notes[call["id"]]
    destination = note.first["destination"]
    return record.get_roster_time("replace", destination) < note.latest or bool(
        record.list_losses(destination, end=call["end"], kind="replace")
    )


def may_be_decided(record, call):
    """Returns whether the entry may have stopped waiting for the decision since its poll."""
    return any(
        item["kind"] != "quarantined"
        if call["operation"] in ("accept", "reject")
        else "disputed_by" not in item
        for item in list_items_around(record, call)
    )


def has_coded_cause(record, call):
    node, time, request = call["node"], call["end"], call.get("request")
    match call["answer"].get("code"):
        case "sender_revoked":
            return record.is_withdrawn(node, time)
        case "destination_revoked":
            request = record.notes[call["id"]].first if "id" in call else request
            return record.get_withdrawal_time(request["destination"]) < time
        case "notes_locked":
            return record.get_revocation_time(node) < time
        case "answered_note_missing":
            entries = [e for e in record.showings[request["in_reply_to"]] if e.node == node]
            is_deleted = record.may_be_deleted("delete_entry", request["in_reply_to"], time)
            return is_deleted or not any(entry.get_item(call["start"]) for entry in entries)
        case "referral_changed":
            items = list_items_around(record, call)
            return any(item.keys() & CHANGE_FIELDS or item["kind"] == "deleted" for item in items)
        case "onward_incomplete":
            return bool(record.onward_notes.get(call["id"])) and any(
                list_hashes(item, {"pending"}) for item in list_items_around(record, call)
            )
        case "original_incomplete":
            return call["operation"] == "delete_entry" and has_incomplete_original(record, call)
    return False


def has_cause(record, call):
    node, status, time = call["node"], call["status"], call["end"]
    if status == NO_ANSWER:
        return overlaps_fault(record, call, RESTARTS) or is_response_outdated(record, call)
    if status == 507:
        return overlaps_fault(record, call, {"full_disk"})
    if status == 503 and call["answer"].get("detail") == STARTUP_DETAIL:
        return overlaps_fault(record, call, RESTARTS)
    if status == 503 and call["operation"] == "publish":
        return is_reloaded_by_revocation(record, call)
    if status == 503:
        polls = [poll for poll in record.polls[node] if poll["end"] < call["start"]]
        return not polls[-1]["roster_current"]
    if status == 409 and call["operation"] in CONDITIONAL_OPERATIONS:
        return True
    if status == 409 and call["operation"] in DECISIONS:
        return may_be_decided(record, call) or follows_disk_loss(record, call)
    if status == 409 and call["operation"] == "set_status":
        return has_status_conflict(record, call)
    if status == 409 and call["operation"] == "send_onward" and "code" not in call["answer"]:
        return any(item["kind"] != "message" for item in list_items_around(record, call))
    if status == 400 and call["answer"].get("detail", "").startswith("corrects "):
        return record.is_erased(node, record.notes[call["request"]["corrects"]].latest, time)
    if status == 400 and call["operation"] == "set_status":
        return replaces_erased_outcome(record, call) or replaces_relayed_outcome(record, call)
    if status == 400 and call["operation"] == "handover":
        return record.get_withdrawal_time(call["request"]["device_id"]) < time
    if status == 403 and call["operation"] == "import" and "code" not in call["answer"]:
        return is_sealed_for_other_handset(record, call)
    if status == 403 and call["operation"] in ("publish", "alert"):
        return record.is_withdrawn(node, time)
    if status == 404:
        is_deleted = record.may_be_deleted("delete_entry", call.get("id"), time)
        return is_deleted or follows_disk_loss(record, call)
    return has_coded_cause(record, call)


def find_unexplained_failures(record):
    for call in record.events["call"]:
        if call["status"] // 100 != 2 and not has_cause(record, call):
            yield call["operation"], call["node"], call["end"], call["status"], call["answer"]
