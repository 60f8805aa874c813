"""A webhook gets every valid note, in each sender's order, with equal bytes under each key."""

from collections import defaultdict
from math import inf

from .order import is_listed_before, list_predecessors
from .revocation import list_final_notes
from .statuses import RESTARTS, list_items_during

KILLED_STATUS = -9
# The kind of notice that each field of an entry requires.
NOTICE_KINDS = {"corrects": "correction", "repeat_of": "repeat"}


def list_posts(record, message_id, kind, **fields):
    posts = record.posts[message_id]
    return [p for p in posts if p["payload"]["kind"] == kind and fields.items() <= p.items()]


def is_valid(item):
    return bool(item) and item["kind"] == "message" and "disputed_by" not in item


def find_changed_posts(record):
    """A key has one content, and a note has one key."""
    hashes, keys = defaultdict(set), defaultdict(set)
    for post in record.events["post"]:
        payload = post["payload"]
        hashes[post["key"]].add(post["sha256"])
        if payload["kind"] == "message" and not payload.get("deleted"):
            keys[payload["message_id"]].add(post["key"])
    yield from (key for key, values in (hashes | keys).items() if len(values) > 1)


def find_wrong_posts(record):
    for post in record.events["post"]:
        payload = post["payload"]
        if payload["kind"] in ("message", "attachment") and not payload.get("deleted"):
            note = record.notes.get(payload["message_id"])
            sent = note.first if note else {}
            # An onward note gains the attachments that reach its sender later.
            items = [v.item for v in note.list_versions()] if "onward" in sent else [sent]
            digests = {a["name"]: a["sha256"] for i in items for a in i.get("attachments", [])}
            expected = (digests | {None: sent.get("digest")}).get(payload.get("name"))
            if not note or payload["sender"] != note.node or payload.get("digest") != expected:
                yield post


def find_posts_of_withheld_notes(record):
    """A forwarder reads a note again before each attempt, so after its previous post."""
    previous_times = defaultdict(int)
    for post in record.events["post"]:
        node, payload = post["node"], post["payload"]
        interval = {"start": previous_times[node], "end": post["end"]}
        previous_times[node] = post["end"]
        if payload["kind"] == "message" and not payload.get("deleted"):
            entries = [e for e in record.showings[payload["message_id"]] if e.node == node]
            items = [item for entry in entries for item in list_items_during(entry, interval)]
            # An entry can be valid before its first poll, and between two.
            if items and not any(map(is_valid, items)):
                if all(entry.latest < interval["start"] for entry in entries):
                    yield post


def find_reordered_posts(record):
    """An earlier note that its inbox listed first is posted first, unless it is withheld."""
    for note, entry in record.list_shown_notes():
        posts = list_posts(record, note.first["message_id"], "message", node=entry.node)
        for earlier in list_predecessors(record, note) if posts else []:
            time, earlier_id = posts[0]["end"], earlier.first["message_id"]
            accepted = list_posts(record, earlier_id, "message", node=entry.node, status=200)
            if entry.earliest < time and not any(post["end"] < time for post in accepted):
                for other in record.list_showings(earlier, time):
                    items = [version.item for version in other.versions if version.earliest < time]
                    if is_listed_before(other, entry) and all(map(is_valid, items)):
                        yield entry, time, other


def find_skipped_posts(record):
    for (node, message_id), item in list_final_notes(record).items():
        if node in record.settings["forwarders"] and is_valid(item):
            expected = {("message", None)}
            expected |= {(kind, None) for field, kind in NOTICE_KINDS.items() if field in item}
            attachments = item.get("attachments", [])
            expected |= {("attachment", a["name"]) for a in attachments if a["state"] == "complete"}
            missing = expected - {
                (post["payload"]["kind"], post["payload"].get("name"))
                for post in record.posts[message_id]
                if (post["node"], post["status"]) == (node, 200)
            }
            is_waiting = any(a["state"] == "pending" for a in attachments)
            if missing or "set_aside" in item or not (item.get("forwarded") or is_waiting):
                yield node, message_id, missing, item.get("forwarded"), item.get("set_aside")


def find_outdated_decisions(record):
    """The decision with the highest number equals the inbox's. Only a rejection needs one."""
    for (node, message_id), item in list_final_notes(record).items():
        retraction_id = item.get("retracted_by") or item.get("rejected_retraction")
        if node in record.settings["forwarders"] and is_valid(item) and retraction_id:
            posts = list_posts(record, message_id, "retraction_decision", status=200)
            decisions = [
                p["payload"] for p in posts if p["payload"]["retraction_id"] == retraction_id
            ]
            latest = max(
                decisions, key=lambda payload: payload["number"], default={"accepted": True}
            )
            if latest["accepted"] != ("retracted_by" in item):
                yield node, item, latest


def find_false_forwarded_marks(record):
    for entry in record.entries:
        versions = entry.list_versions(forwarded=True)
        if versions and entry.first["message_id"]:
            posts = list_posts(record, entry.first["message_id"], "message", status=200)
            if min((post["end"] for post in posts), default=inf) > versions[0].latest:
                yield entry, versions[0].latest


def find_unexplained_exits(record):
    """A forwarder exits if its node does not answer at its start, or has a new token."""
    for event in record.events["exit"]:
        if event["status"] != KILLED_STATUS and not any(
            event["node"] in fault["nodes"]
            and fault["start"] < event["end"]
            and (fault["kind"] == "replace" and event["start"] < fault["end"])
            | (fault["kind"] in RESTARTS and fault["start"] < event["start"] < fault["end"])
            for fault in record.events["fault"]
        ):
            yield event
