from faultcheck.checker import roster

from ..sample import NODES
from . import check_rule

WORKER = {"device_id": "w", "village": "north", "revoked": False}
REVOKED = {"revoked": True}


def list_roster(sample, nodes, members=(), **fields):
    for node in nodes:
        sample.add_poll(node, roster={"w": WORKER | fields, "ward": {"members": members}})


@check_rule(roster.find_unequal_rosters, {}, {"village": "south"}, {"members": ["w"]}, REVOKED)
def end_with_rosters(sample, fields):
    list_roster(sample, NODES)
    list_roster(sample, ["m1"], **fields)


@check_rule(roster.find_lost_roster_changes, ("enroll", {}), ("enroll", REVOKED))
@check_rule(roster.find_lost_roster_changes, ("revoke", REVOKED), ("revoke", {}))
@check_rule(
    roster.find_lost_roster_changes, ("retire", REVOKED | {"retired": True}), ("retire", REVOKED)
)
@check_rule(roster.find_lost_roster_changes, ("add", {"members": ["w"]}), ("add", {}))
@check_rule(roster.find_lost_roster_changes, ("remove", {}), ("remove", {"members": ["w"]}))
@check_rule(roster.find_lost_roster_changes, ("edit", {"village": "south"}), ("edit", {}))
def change_roster(sample, values):
    kind, fields = values
    sample.add_event("roster", kind=kind, node="w", fields={"village": "south"})
    list_roster(sample, NODES, **fields)


@check_rule(roster.find_wrong_revocations, "revoke list wipe unlist", "revoke list unlist")
@check_rule(roster.find_wrong_revocations, "revoke list", "list revoke")
def list_revocation(sample, steps):
    actions = {
        "revoke": lambda: sample.add_event("roster", kind="revoke", node="w"),
        "list": lambda: list_roster(sample, ["b"], **REVOKED),
        "unlist": lambda: list_roster(sample, ["b"]),
        "wipe": lambda: sample.lose_disk("b"),
    }
    for step in steps.split():
        actions[step]()


@check_rule(
    roster.find_unauthorized_changes,
    {"ghost": REVOKED},
    {"ghost": WORKER},
    {"idle": REVOKED},
    {"w": {"name": "ghost"}},
)
def use_stolen_laptop(sample, items):
    sample.add_event("theft", enrolled="ghost", revoked="idle", renamed="w")
    for node in NODES:
        sample.add_poll(node, roster={"idle": WORKER, "w": {"name": "Amina"}})
    sample.add_poll("m1", roster=items)


@check_rule(roster.find_unequal_rosters, None, "other")
def end_with_digest(sample, digest):
    sample.add_poll("m1", roster_digest=digest)
