"""Devices end with one roster, which has every change of every valid laptop."""

from itertools import pairwise

from .progress import list_enrolled_nodes


def build_final_roster(record, node):
    timelines = record.timelines["roster"].items()
    return {key: t.get_item() for (owner, key), t in timelines if owner == node and t.get_item()}


def find_unequal_rosters(record):
    for node, other_node in pairwise(list_enrolled_nodes(record)):
        first, second = build_final_roster(record, node), build_final_roster(record, other_node)
        if len({record.polls[name][-1].get("roster_digest") for name in (node, other_node)}) > 1:
            yield node, other_node, "roster_digest"
        for device_id in first.keys() | second.keys():
            if first.get(device_id) != second.get(device_id):
                yield node, other_node, first.get(device_id), second.get(device_id)


def is_change_applied(record, event, roster):
    item = roster.get(event["node"], {})
    match event["kind"]:
        case "enroll" | "replace":
            return item.get("revoked") is False
        case "revoke" | "retire":
            return item.get("revoked") and item.get("retired", False) == (event["kind"] == "retire")
        case "add" | "remove":
            return (event["node"] in roster[record.facility]["members"]) == (event["kind"] == "add")
        case "edit":
            return event["fields"].items() <= item.items()


def find_lost_roster_changes(record):
    """No two changes of a run contradict each other."""
    for node in list_enrolled_nodes(record):
        roster = build_final_roster(record, node)
        for event in record.events["roster"]:
            if not is_change_applied(record, event, roster):
                yield node, event, roster.get(event["node"])


def find_unauthorized_changes(record):
    """Nothing that a delegated key signed after its revocation stays in force."""
    for theft in record.events["theft"]:
        for node in list_enrolled_nodes(record):
            roster = build_final_roster(record, node)
            if (
                roster.get(theft["enrolled"], {}).get("revoked") is False
                or roster[theft["revoked"]]["revoked"]
                or roster[theft["renamed"]]["name"] == theft["enrolled"]
            ):
                yield node, theft


def find_wrong_revocations(record):
    """Only a command withdraws a handset, and only a lost disk undoes a valid one."""
    stolen_ids = {t[field] for t in record.events["theft"] for field in ("enrolled", "revoked")}
    for (node, device_id), entry in record.timelines["roster"].items():
        for version in entry.list_versions(revoked=True) if device_id not in stolen_ids else []:
            if version.latest < record.get_withdrawal_time(device_id):
                yield node, version.latest, version.item
    for entry, previous, version in record.list_changes("roster"):
        if previous.get("revoked") and previous["device_id"] not in stolen_ids:
            if not (version.item or {}).get("revoked"):
                yield entry.node, version.latest, previous
