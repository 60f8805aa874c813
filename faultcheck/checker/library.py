"""A revoked publisher's changes apply up to its cut, and labels are those of the filled version."""

from collections import defaultdict

from .progress import list_enrolled_nodes
from .revocation import list_final_notes
from .scopes import is_in_scope

LIVE_STATES = {"available", "partial", "complete", "saved", "active"}


def list_publications(record, node):
    """Yields (call, view, key, label) for each title and alert that `node` confirmed."""
    for call in record.list_events("publish", node=node, status=201):
        yield call, "files", call["answer"]["sha256"], call["answer"]["name"]
    for call in record.list_events("alert", node=node, status=201):
        yield call, "alerts", call["answer"]["alert_id"], call["request"]["text"]


def is_live(record, view, node, key, time=float("inf")):
    timeline = record.timelines[view].get((node, key))
    item = timeline.get_item(time) if timeline else {}
    return item.get("file_state", item.get("state")) in LIVE_STATES


def find_wrong_cuts(record):
    """Each device ends with exactly those changes in its scope that the operator kept."""
    for cut in record.events["cut"]:
        for call, view, key, label in list_publications(record, cut["node"]):
            for node in list_enrolled_nodes(record):
                if label in cut["labels"] and view == "files":
                    if not is_in_scope(record, call, node):
                        continue
                if is_live(record, view, node, key) != (label in cut["labels"]):
                    yield node, view, label


def find_unsuspended_changes(record):
    """Until the operator's cut, a device that knows a revocation lists no change made after it."""
    for cut in record.events["cut"]:
        for call, view, key, label in list_publications(record, cut["node"]):
            if call["start"] < record.get_revocation_time(cut["node"]):
                continue
            for node in list_enrolled_nodes(record):
                entry = record.timelines["roster"].get((node, cut["node"]))
                for poll in record.polls[node] if entry else []:
                    time = poll["end"]
                    is_known = entry.get_item(time).get("revoked") and time < cut["start"]
                    if is_known and is_live(record, view, node, key, time):
                        yield node, time, view, label
                        break


def find_wrong_labels(record):
    versions = {event["digest"]: event["version"] for event in record.events["submission"]}
    for call in record.list_events("read_answers", status=200):
        version, answer = versions[record.notes[call["id"]].first["digest"]], call["answer"]
        expected = f"Label {version}" if answer["form_available"] else "1"
        if [item["value"] for item in answer["answers"]] != [expected]:
            yield call["node"], call["id"], version, answer


def find_uncopied_labels(record):
    """At the end, all members have the labels of a submission if one has."""
    items, nodes_by_result = list_final_notes(record), defaultdict(lambda: defaultdict(list))
    for call in record.list_events("read_answers", status=200, is_final=True):
        if items.get((call["node"], call["id"]), {}).get("destination") == record.facility:
            nodes_by_result[call["id"]][call["answer"]["form_available"]].append(call["node"])
    for message_id, nodes in nodes_by_result.items():
        if len(nodes) > 1:
            yield message_id, dict(nodes)
