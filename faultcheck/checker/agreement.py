"""Members, and the clients of the change feed, end with equal and true statuses."""

from collections import defaultdict
from itertools import pairwise

from .revocation import list_final_notes

SHARED_FIELDS = """
    kind digest read answered forwarded retracts retracted_by disputed_by rejected_retraction
    rejected corrects corrected_by disputed_correction missing_correction repeat_of
    onward origin_warning
    sender_name sender_village sender_status
""".split()


def summarize_status(item):
    """The time alone changes a `pending` attachment to `missing`."""
    attachments = [a["name"] for a in item.get("attachments", []) if a["state"] == "complete"]
    statements = item.get("status", {}).get("statements", [])
    return {name: item.get(name) for name in SHARED_FIELDS} | {
        "attachments": attachments,
        "statements": sorted(statements, key=lambda statement: statement["status_id"]),
    }


def list_differences(first, second):
    first, second = summarize_status(first), summarize_status(second)
    return [(name, first[name], second[name]) for name in first if first[name] != second[name]]


def find_unequal_statuses(record):
    """`find_unreplicated_notes` checks that each member has the note."""
    copies = defaultdict(list)
    for (node, message_id), item in list_final_notes(record).items():
        if item["destination"] == record.facility:
            copies[message_id].append((node, item))
    for message_id, items in copies.items():
        for (node, item), (other_node, other_item) in pairwise(items):
            if differences := list_differences(item, other_item):
                yield message_id, node, other_node, differences


def find_wrong_corrections(record):
    """A note names the latest valid correction that its inbox has."""
    items = list_final_notes(record)
    for (node, message_id), item in items.items():
        original = items.get((node, item.get("corrects")), {})
        if item["kind"] == "message" and "digest" in original:
            latest = record.notes.get(original.get("corrected_by"))
            if not latest or latest.latest < record.notes[message_id].earliest:
                yield node, message_id, original
        if item["kind"] == "quarantined" and "rejected" not in item and "digest" in original:
            if not original.keys() & {"disputed_correction", "corrected_by"}:
                yield node, message_id, original
        if correction_id := item.get("corrected_by"):
            correction = items.get((node, correction_id), {})
            if (
                correction.get("kind") not in ("message", "deleted")
                or correction_id not in record.list_versions_of(message_id) - {message_id}
                or record.notes[correction_id].latest < record.notes[message_id].earliest
            ):
                yield node, item


def omit_author_names(item):
    """The API's schema says that renaming a statement's author is no change in the feed."""
    statements = item.get("status", {}).get("statements", [])
    return item | {"status": {"statements": [s | {"set_by_name": None} for s in statements]}}


def find_outdated_feeds(record):
    """The feed's copy equals a listing during which the feed listed no change."""
    for node, polls in record.polls.items():
        inbox, feed, changed_ids = {}, {}, set()
        for poll in polls:
            changed_items = [*poll["inbox"].values(), *map(inbox.get, poll["inbox"])]
            changed_ids.update(poll["feed"], (i["message_id"] for i in changed_items if i))
            inbox |= poll["inbox"]
            feed |= poll["feed"]
            if poll.get("is_feed_current"):
                items = sorted(filter(None, inbox.values()), key=lambda item: item["index"])
                listed = {item["message_id"]: item for item in items}
                for message_id in changed_ids - {None}:
                    item, copy = listed.get(message_id, {}), feed.get(message_id) or {}
                    item, copy = omit_author_names(item), omit_author_names(copy)
                    if list_differences(item, copy) or item.get("index") != copy.get("index"):
                        yield node, poll["end"], message_id, list_differences(item, copy)
                changed_ids.clear()


def find_needless_feed_restarts(record):
    for node, polls in record.polls.items():
        for earlier, (previous, poll) in zip(polls[:1] + polls, pairwise(polls)):
            if poll["feed_restart_count"] > previous["feed_restart_count"]:
                # A poll reads the feed before the incarnation, so a fence can lie between the two.
                has_fence = earlier["incarnation"] != poll["incarnation"]
                # Each step of a fenced device's recovery of the roster restarts the feed too.
                has_fence |= not (earlier["roster_current"] and previous["roster_current"])
                # A locked handset does not serve the feed.
                start = 0 if previous.get("is_locked") else previous["start"]
                if not has_fence and not record.list_losses(node, start, poll["end"]):
                    yield node, poll["end"]
