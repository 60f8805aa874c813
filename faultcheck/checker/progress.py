"""After the faults, with every link up, everything arrives or is reported."""

from itertools import pairwise
from math import inf

from ..recorder.topology import LINKS
from .loss_warnings import lacks_due_warning
from .record import get_attachment_state, may_have_expired

# Two linked members with no fault for this long have copied each other's notes.
REPLICATION_TIMEOUT_S = 30


def list_final_items(record, view):
    timelines = record.timelines[view].values()
    return [(timeline, timeline.get_item()) for timeline in timelines if timeline.get_item()]


def list_enrolled_nodes(record):
    return [node for node in record.polls if record.get_withdrawal_time(node) == inf]


def list_attachment_states(item):
    return [attachment["state"] for attachment in item.get("attachments", [])]


def find_unresolved_notes(record):
    """Once a destination has deleted a note, its missing attachments wait for their expiry."""
    for note, item in list_final_items(record, "outbox"):
        is_deleted = any(e.get_item().get("kind") == "deleted" for e in record.list_showings(note))
        is_expired = note.latest + note.first["ttl_s"] < record.polls[note.node][-1]["start"]
        is_ended = (is_deleted and not is_expired) or item["state"] == "cancelled"
        if item["state"] == "saved" or "saved" in list_attachment_states(item) and not is_ended:
            yield note, item["state"], list_attachment_states(item)


def may_await_lost_receipt(record, note):
    """A restored sender asks for a lost second receipt only after a third of the lifetime."""
    confirmations = note.list_versions(replication="confirmed")
    holders = {entry.node for entry in record.list_showings(note) if entry.get_item()}
    return (
        any(record.list_losses(note.node, version.latest) for version in confirmations)
        and holders.issuperset(record.list_receivers(record.facility, is_final=True))
        and record.polls[note.node][-1]["start"] < note.latest + note.first["ttl_s"] / 3
    )


def find_missing_second_receipts(record):
    for note, item in list_final_items(record, "outbox"):
        if item.get("replication") == "pending" and "saved" not in list_attachment_states(item):
            if not may_await_lost_receipt(record, note):
                yield note


def summarize_state(item):
    return "deleted" if item["kind"] == "deleted" else "read" if item["read"] else "unread"


def list_unavailable_intervals(record, holder, member):
    """Returns the (start, end) intervals in which `member` may be unable to copy from `holder`."""
    targets = [holder, member, [holder, member], [member, holder]]
    intervals = [
        (fault["start"], fault["end"])
        for fault in record.events["fault"]
        if fault["kind"] != "clock_step" and any(target in fault["nodes"] for target in targets)
    ]
    for node in (holder, member):
        intervals.append((record.get_roster_time("remove", node), inf))
        intervals.append((record.get_withdrawal_time(node), inf))
        if node not in record.settings["members"]:
            intervals.append((0, record.get_roster_time("add", node)))
        for loss in record.list_losses(node, kind="replace"):
            intervals.append((record.get_roster_time("replace", node), loss["end"]))
    return intervals


def has_missed_copy(record, entry, entries):
    """Returns whether a member linked to `entry.node` lacked its note for REPLICATION_TIMEOUT_S."""

    def get_end(held):
        return next((version.earliest for version in held.versions if not version.item), inf)

    for member in record.list_receivers(record.facility):
        if (entry.node, member) in LINKS or (member, entry.node) in LINKS:
            intervals = list_unavailable_intervals(record, entry.node, member)
            intervals += [(e.earliest, get_end(e)) for e in entries if e.node == member]
            intervals.append((min(get_end(entry), record.polls[member][-1]["start"]), inf))
            available_time = entry.latest
            for start, end in sorted(intervals):
                if start - available_time > REPLICATION_TIMEOUT_S:
                    return True
                available_time = max(available_time, end)
                if available_time == inf:
                    break
    return False


def has_lost_all_entries(record, note):
    """Two members had `note`, and each lost that disk or left before another could copy it."""
    members = record.list_receivers(record.facility, is_final=True)
    entries = record.list_showings(note)
    if any(has_missed_copy(record, entry, entries) for entry in entries):
        return False
    return len({entry.node for entry in entries}) >= 2 and all(
        entry.node not in members or record.is_erased(entry.node, entry.latest) for entry in entries
    )


def find_unreplicated_notes(record):
    """All members have each note in the same state, if one has it or it is confirmed.

    A confirmed note may be on no member only if its holders are lost and its sender is warned.
    """
    members = record.list_receivers(record.facility, is_final=True)
    for note in record.notes.values():
        if note.first["destination"] == record.facility:
            entries = [e for e in record.list_showings(note) if e.node in members and e.get_item()]
            entries = [entry for entry in entries if "accepted_as" not in entry.get_item()]
            states = {summarize_state(entry.get_item()) for entry in entries}
            is_replicated = len(entries) == len(members) and len(states) == 1
            if (entries or note.list_versions(replication="confirmed")) and not is_replicated:
                is_reported = not lacks_due_warning(record, note)
                if entries or not (is_reported and has_lost_all_entries(record, note)):
                    yield note, states, record.list_showings(note)


def has_lost_all_holders(record, note, name):
    """Returns whether each member that had attachment `name` whole has lost its disk or left."""
    members = record.list_receivers(record.facility, is_final=True)
    return all(
        entry.node not in members or record.list_losses(entry.node, version.latest)
        for entry in record.list_showings(note)
        for version in entry.list_versions(kind="message")
        if get_attachment_state(version.item, name) == "complete"
    )


def has_late_fragment(note, entry):
    """A fragment that arrives after the lifetime completes an attachment or revives one."""
    return any(
        (old, new) in {("pending", "complete"), ("missing", "pending"), ("missing", "complete")}
        for previous, version in pairwise(entry.list_versions())
        if may_have_expired(note, version.latest)
        for old, new in zip(*map(list_attachment_states, (previous.item, version.item)))
    )


def may_wait_past_expiry(note, entry):
    """The member got the note or a fragment after its lifetime."""
    return may_have_expired(note, entry.latest) or has_late_fragment(note, entry)


def may_stay_pending(record, note, entry, name):
    """Nobody can supply the attachment. A member then waits beyond the note's lifetime."""
    receivers = record.list_receivers(note.first["destination"], is_final=True)
    items = [entry.get_item() for entry in record.list_showings(note) if entry.node in receivers]
    attachments = [attachment for item in items for attachment in item.get("attachments", [])]
    if any(a["name"] == name and "content_path" in a for a in attachments):
        return False
    # Both disks of a second receipt are lost. Another rule checks that they had the attachment.
    for version in note.list_versions(replication="confirmed"):
        if get_attachment_state(version.item, name) == "delivered":
            return has_lost_all_holders(record, note, name) and not lacks_due_warning(record, note)
    if may_have_expired(note, record.events["poll"][-1]["end"]):
        is_shared = note.first["destination"] == record.facility
        return is_shared and may_wait_past_expiry(note, entry)
    return note.node not in list_enrolled_nodes(record) or record.is_erased(note.node, note.latest)


def find_pending_attachments(record):
    enrolled = list_enrolled_nodes(record)
    for note, entry in record.list_shown_notes():
        receivers = record.list_receivers(note.first["destination"], is_final=True)
        is_continued = "accepted_as" in entry.get_item()
        if entry.node in receivers and entry.node in enrolled and not is_continued:
            for attachment in entry.get_item().get("attachments", []):
                name, is_pending = attachment["name"], attachment["state"] == "pending"
                if is_pending and not may_stay_pending(record, note, entry, name):
                    yield note, entry, name


def find_open_requests(record):
    enrolled = list_enrolled_nodes(record)
    titles = [(t.node, item) for t, item in list_final_items(record, "files") if t.node in enrolled]
    available = {item["sha256"] for _, item in titles if "content_path" in item}
    for node, item in titles:
        if item["request_state"] == "open" and item["sha256"] in available:
            yield node, item


def find_missing_alerts(record):
    """Each alert addresses every device. `find_wrong_cuts` checks those that a cut excludes."""
    for call in record.list_events("alert", status=201):
        cuts = record.list_events("cut", node=call["node"])
        if cuts and call["request"]["text"] not in cuts[-1]["labels"]:
            continue
        for node in list_enrolled_nodes(record):
            alert = record.timelines["alerts"].get((node, call["answer"]["alert_id"]))
            is_listed = alert and alert.get_item().get("text") == call["request"]["text"]
            if not is_listed and not record.is_erased(call["node"], call["end"]):
                yield node, call
