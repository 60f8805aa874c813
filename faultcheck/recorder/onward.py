"""Sends received referrals onward, and retracts or corrects them afterwards."""

from .markers import MARKER_RUN_BYTES, create_body
from .topology import ONWARD_DESTINATIONS


def is_sent_onward(entry):
    statements = entry.get("status", {}).get("statements", [])
    return any("sent_to" in s and "replaced_by" not in s for s in statements)


def choose_referral(random, entries):
    """Returns None or an entry. Half of the choices prefer one whose attachment is pending."""
    entries = [
        entry
        for entry in entries
        if entry["kind"] == "message" and not is_sent_onward(entry)
        if entry.get("onward", "referral") == "referral" and "retracts" not in entry
        if ONWARD_DESTINATIONS.get(entry["destination"]) not in (None, entry["sender"])
    ][-40:]
    with_attachments = [entry for entry in entries if entry.get("attachments")]
    incomplete = [
        entry
        for entry in with_attachments
        if any(attachment["state"] == "pending" for attachment in entry["attachments"])
    ]
    if random.random() < 0.5:
        entries = incomplete or with_attachments or entries
    return random.choice(entries) if entries else None


def draw_onward_request(random, entry):
    request = {"destination": ONWARD_DESTINATIONS[entry["destination"]]}
    if random.random() < 0.3:
        request["comment"] = create_body(random, MARKER_RUN_BYTES).decode()
    return request
