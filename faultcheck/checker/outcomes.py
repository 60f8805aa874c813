"""Promise 5: each state and age that a device reports is true."""

from .order import may_address_earlier_incarnation
from .record import get_attachment_state, may_have_expired


def find_false_deliveries(record):
    for note, version in record.list_note_versions(state="delivered"):
        if not record.list_showings(note, version.latest):
            yield note, version.latest


def find_false_confirmations(record):
    for note, version in record.list_note_versions(replication="confirmed"):
        if len({entry.node for entry in record.list_showings(note, version.latest)}) < 2:
            yield note, version.latest
    # The facility always has several members.
    yield from record.list_note_versions(replication="single_member")


def may_have_attachment(record, entry, name, time):
    """An attachment can arrive between a poll and a deletion, unless its node is isolated."""
    state = "pending"
    for earliest, latest, item in entry.list_versions():
        if earliest >= time:
            break
        if item["kind"] != "deleted":
            state = get_attachment_state(item, name)
        elif state == "pending":
            fields = {"node": entry.node, "id": item["message_id"], "is_isolated": True}
            calls = record.list_events("delete_entry", status=204, **fields)
            is_isolated = any(earliest < call["end"] and call["start"] < latest for call in calls)
            state = "deleted" if is_isolated else "complete"
        if state == "complete":
            return True
    return False


def is_probe_outdated(record, note, name, probe, time):
    """Returns whether a poll between `time` and `probe` listed attachment `name` as incomplete."""
    return any(
        get_attachment_state(item, name) != "complete"
        for poll in record.polls[probe["node"]]
        if time < poll["start"] < probe["end"]
        for entry in record.list_showings(note)
        if entry.node == probe["node"]
        if (item := entry.get_item(poll["end"])).get("attachments")
    )


def list_probed_holders(record, note, attachment, time):
    """Returns the members that returned all of `attachment` to a probe requested by `time`."""
    probes = record.list_events("probe", id=note.first["message_id"], digest=attachment["sha256"])
    receivers = record.list_receivers(note.first["destination"])
    name = attachment["name"]
    nodes = {
        probe["node"]
        for probe in probes
        if probe["start"] <= time and not is_probe_outdated(record, note, name, probe, time)
    }
    return nodes.intersection(receivers) - {note.node}


def find_false_attachment_deliveries(record):
    """No inbox lists an attachment before its text is shown, or after its deletion."""
    for note, version in record.list_note_versions():
        showings = record.list_showings(note)
        time = version.latest
        if version.item["state"] != "delivered":
            if not showings:
                continue
            time = max(time, min(entry.latest for entry in showings))
        for attachment in version.item.get("attachments", []):
            name = attachment["name"]
            holders = {e.node for e in showings if may_have_attachment(record, e, name, time)}
            holders |= list_probed_holders(record, note, attachment, version.latest)
            required_count = 2 if version.item.get("replication") == "confirmed" else 1
            if attachment["state"] == "delivered" and len(holders) < required_count:
                yield note, version.latest, name


def find_early_expiries(record):
    expiries = record.list_note_versions(state="expired_unconfirmed")
    for note, version in expiries + record.list_note_versions(replication="unconfirmed"):
        # A withdrawn handset gets no more receipts, so it reports its pending notes at once.
        is_reported = "replication" in version.item or "reason" in version.item
        is_ended = is_reported and record.is_withdrawn(note.node, version.latest)
        if not is_ended and not may_have_expired(note, version.latest):
            yield note, version.latest, version.item["state"]


def find_early_missing_attachments(record):
    for note, entry in record.list_shown_notes():
        for _, time, item in entry.list_versions():
            states = [attachment["state"] for attachment in item.get("attachments", [])]
            if "missing" in states and not may_have_expired(note, time):
                yield note, entry, time


def has_failure_cause(record, note, version):
    party, _, cause = version.item["reason"].partition("_")
    if party == "sender":
        # A replaced handset also reports sender_revoked. A note that may arrive is unconfirmed.
        is_withdrawn = cause == "revoked" and record.is_withdrawn(note.node, version.latest)
        return is_withdrawn and not record.list_showings(note)
    if cause != "reset":
        # A retired destination also counts as revoked.
        kinds = {"revoked": ["revoke", "retire"], "replaced": ["replace"]}.get(cause, [])
        destination = note.first["destination"]
        return any(record.get_roster_time(kind, destination) < version.latest for kind in kinds)
    return may_address_earlier_incarnation(record, note, version.latest)


def find_false_failures(record):
    for note, version in record.list_note_versions(state="undeliverable"):
        if not has_failure_cause(record, note, version):
            yield note, version.latest, version.item["reason"]
    for note, version in record.list_note_versions(state="cancelled"):
        if not record.list_events("cancel", id=note.first["message_id"]):
            yield note, version.latest


def find_changed_outcomes(record):
    """Only a late receipt changes an outcome."""
    for note, previous, (_, time, item) in record.list_changes("outbox"):
        if not item:
            continue
        if previous.get("state") != "saved" and item["state"] not in (
            previous.get("state"),
            "delivered",
        ):
            yield note, time, previous.get("state"), item["state"]
        if previous.get("replication") == "confirmed" != item.get("replication"):
            yield note, time, item.get("replication")


def find_overstated_ages(record):
    for note, version in record.list_note_versions():
        if version.item["min_age_s"] > version.latest - note.earliest:
            yield note, version.latest, version.item["min_age_s"]
    for note, entry in record.list_shown_notes():
        if entry.first.get("min_delay_s", 0) > entry.latest - note.earliest:
            yield note, entry, entry.first.get("min_delay_s")
