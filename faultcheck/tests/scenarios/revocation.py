from faultcheck.checker import durability, revocation, statuses

from . import check_rule


@check_rule(revocation.find_missing_quarantines, "quarantined", "message")
def show_revoked_note(sample, kind):
    sample.add_event("roster", kind="revoke", node="a")
    sample.send_note("1")
    sample.show_note("b", "1", kind, sender_status="revoked")


@check_rule(
    revocation.find_missing_quarantines,
    ("send sign show", "quarantined"),
    ("send sign show", "message"),
    ("sign send show", "message"),
)
@check_rule(
    revocation.find_wrong_quarantines,
    ("send sign show", "quarantined"),
    ("send show sign", "quarantined"),
)
def show_note_during_revocation_command(sample, values):
    steps, kind = values
    sample.add_event("roster", kind="revoke", node="a")
    revocation = sample.events[-1]
    actions = {
        "send": lambda: sample.send_note("1"),
        "sign": lambda: revocation.update(signing_time=sample.time + 0.75),
        "show": lambda: sample.show_note("b", "1", kind, sender_status="revoked"),
    }
    for step in steps.split():
        actions[step]()


@check_rule(revocation.find_wrong_quarantines, {"node": "m2"})
@check_rule(revocation.find_wrong_quarantines, {"destination": "m1"})
@check_rule(
    revocation.find_wrong_quarantines,
    {},
    {"ttl_s": 1000},
    {"destination": "m1", "restored_node": "m2"},
    {"restored_node": "carrier"},
    {"held_ids": ["2"]},
    {"steps": "send backup quarantine"},
    {"steps": "send backup wipe quarantine"},
    {"steps": "backup send restore quarantine"},
    {"steps": "send backup quarantine restore"},
    {"steps": "send show backup restore quarantine"},
    {"steps": "send backup restore show quarantine"},
)
def quarantine_restored_note(sample, values):
    node, restored_node = values.get("node", "m1"), values.get("restored_node", "m1")
    destination, ttl_s = values.get("destination", "ward"), values.get("ttl_s", 1)
    actions = {
        "send": lambda: sample.send_note("1", destination, ttl_s=ttl_s),
        "backup": lambda: sample.save_backup(restored_node, values.get("held_ids", ["1"])),
        "restore": lambda: sample.lose_disk(restored_node, "restore"),
        "wipe": lambda: sample.lose_disk(restored_node),
        "show": lambda: sample.show_note(node, "1", index=1),
        "quarantine": lambda: sample.show_note(node, "1", "quarantined", index=1),
    }
    for step in values.get("steps", "send backup restore quarantine").split():
        actions[step]()


@check_rule(revocation.find_wrong_quarantines, "send1 send2 backup restore fence quarantine")
@check_rule(revocation.find_wrong_quarantines, "backup send1 send2 show1 restore fence quarantine")
@check_rule(
    revocation.find_wrong_quarantines,
    "backup restore send1 send2 fence quarantine",
    "send1 send2 backup restore quarantine",
    "backup restore send1 send2 quarantine fence",
    "backup restore send1 fence send2 quarantine",
    "backup restore send2 fence quarantine",
    "send2 backup restore fence quarantine",
    "backup restore send1 send2 show1 fence quarantine",
    "backup restore send1 send2 gap1 fence quarantine",
    "backup restore send1 send2 show2 fence quarantine",
    "backup restore send1 send2 wipe quarantine",
    "backup restore send1 cancel1 send2 fence quarantine",
    "backup restore send1 wipe_sender send2 fence quarantine",
)
def quarantine_note_on_image(sample, steps):
    """An image fences when it meets a peer, and quarantines only the notes that then wait."""

    def fence_image():
        sample.incarnations["b"] += 1
        sample.add_poll("b")

    actions = {
        "send1": lambda: sample.send_note("1"),
        "send2": lambda: sample.send_note("2"),
        "backup": lambda: sample.save_backup("b"),
        "restore": lambda: sample.lose_disk("b", "restore", "restored"),
        "wipe": lambda: sample.lose_disk("b"),
        "wipe_sender": lambda: sample.lose_disk("a"),
        "cancel1": lambda: sample.add_call("cancel", "a", 200, id="1"),
        "fence": fence_image,
        "show1": lambda: sample.show_note("b", "1"),
        "gap1": lambda: sample.show_note("b", "1", "gap"),
        "show2": lambda: sample.show_note("b", "2"),
        "quarantine": lambda: sample.show_note("b", "2", "quarantined"),
    }
    for step in steps.split():
        actions[step]()


@check_rule(revocation.find_wrong_quarantines, "revoke", "retire", "replace")
def quarantine_withdrawn_sender(sample, kind):
    sample.send_note("1")
    sample.add_event("roster", kind=kind, node="a")
    sample.show_note("b", "1", "quarantined")


@check_rule(revocation.find_missing_quarantines, "show mark revoke", "show revoke")
@check_rule(revocation.find_missing_quarantines, "show seen revoke", "show handled revoke")
@check_rule(revocation.find_missing_quarantines, "show post revoke", "revoke quarantine post")
@check_rule(
    revocation.find_missing_quarantines, "revoke quarantine accept", "revoke quarantine mark"
)
def release_revoked_note(sample, steps):
    handled = {"state": "handled"}
    actions = {
        "show": lambda: sample.show_note("b", "1", index=1),
        "quarantine": lambda: sample.show_note("b", "1", "quarantined", index=1),
        "revoke": lambda: sample.add_event("roster", kind="revoke", node="a"),
        "mark": lambda: sample.add_call("mark", "b", 200, id="1"),
        "accept": lambda: sample.add_call("accept", "b", 200, id="1"),
        "post": lambda: sample.post_note("b", "1"),
        "seen": lambda: sample.add_call("set_status", "b", 200, id="1", request={"state": "seen"}),
        "handled": lambda: sample.add_call("set_status", "b", 200, id="1", request=handled),
    }
    sample.send_note("1")
    for step in steps.split():
        actions[step]()
    sample.show_note("b", "1", index=1, sender_status="revoked")


def retract_revoked_note(sample, decision, fields, kind="quarantined"):
    sample.send_note("1")
    sample.add_call("retract", "a", 200, id="1")
    sample.send_note("2", retracts="1")
    sample.add_event("roster", kind="revoke", node="a")
    if decision:
        sample.add_call(f"{decision}_retraction", "b", 200, id="1")
    sample.show_note("b", "1", "quarantined", sender_status="revoked", **fields)
    sample.show_note("b", "2", kind, sender_status="revoked")


@check_rule(revocation.find_missing_quarantines, "accept", "reject", None)
def apply_revoked_retraction(sample, decision):
    retract_revoked_note(sample, decision, {"retracted_by": "2"}, "message")


@check_rule(revocation.find_wrong_disputes, (None, "disputed_by"), (None, "retracted_by"))
@check_rule(revocation.find_wrong_disputes, ("accept", "retracted_by"), ("reject", "retracted_by"))
@check_rule(
    revocation.find_wrong_disputes, ("reject", "rejected_retraction"), (None, "rejected_retraction")
)
@check_rule(revocation.find_ignored_retractions, (None, "disputed_by"), (None, "late"))
@check_rule(revocation.find_lost_decisions, ("accept", "retracted_by"), ("accept", "disputed_by"))
@check_rule(
    revocation.find_lost_decisions, ("reject", "rejected_retraction"), ("reject", "retracted_by")
)
def decide_dispute(sample, values):
    decision, field = values
    retract_revoked_note(sample, decision, {field: "2"})


@check_rule(revocation.find_wrong_disputes, "revoke", "retire")
def dispute_retraction(sample, kind):
    sample.send_note("1")
    sample.add_call("retract", "a", 200, id="1")
    sample.add_event("roster", kind=kind, node="a")
    sample.show_note("b", "1", disputed_by="2")


@check_rule(revocation.find_lost_decisions, ("accept", "message"), ("accept", "quarantined"))
@check_rule(revocation.find_lost_decisions, ("mark", "message"), ("mark", "quarantined"))
@check_rule(revocation.find_lost_decisions, ("accept", "message"), ("reject", "message"))
def handle_note(sample, values):
    operation, kind = values
    sample.send_note("1")
    sample.add_call(operation, "b", 200, id="1", answer={"kind": "message"})
    sample.show_note("b", "1", kind)


@check_rule(revocation.find_wrong_sender_statuses, ("retire", "retired"), ("retire", "revoked"))
@check_rule(revocation.find_wrong_sender_statuses, ("revoke", "revoked"), ("revoke", "enrolled"))
@check_rule(revocation.find_wrong_sender_statuses, ("move", "enrolled"), ("move", "unverified"))
def show_sender_status(sample, values):
    kind, status = values
    sample.send_note("1")
    sample.add_event("roster", kind=kind, node="a")
    sample.show_note("b", "1", sender_status=status)


@check_rule(
    revocation.find_wrong_locks,
    "revoke lock wipe lock",
    "revoke",
    "retire lock",
    "lock revoke lock",
    "revoke leak",
    "revoke lock unlock lock",
)
def lock_handset(sample, steps):
    actions = {
        "revoke": lambda: sample.add_event("roster", kind="revoke", node="b"),
        "retire": lambda: sample.add_event("roster", kind="retire", node="b"),
        "lock": lambda: sample.add_poll("b", is_locked=True, is_readable=False),
        "leak": lambda: sample.add_poll("b", is_locked=True, is_readable=True),
        "unlock": lambda: sample.add_poll("b"),
        "wipe": lambda: sample.lose_disk("b"),
    }
    for step in steps.split():
        actions[step]()


@check_rule(durability.find_changed_entries, 204, 409)
def omit_entry_from_export(sample, deletion_status):
    sample.send_note("1")
    sample.show_note("b", "1")
    sample.add_call("delete_entry", "b", deletion_status, id="1")
    sample.add_poll("b", is_locked=True, inbox={"1/1": None})


@check_rule(statuses.find_unexplained_failures, "revoke", "retire")
def refuse_locked_call(sample, kind):
    sample.add_event("roster", kind=kind, node="b")
    sample.add_call("mark", "b", 403, answer={"code": "notes_locked"})


@check_rule(statuses.find_unexplained_failures, "retracted_by", "disputed_by")
def refuse_rejection(sample, field):
    retract_revoked_note(sample, None, {field: "2"})
    sample.add_call("reject_retraction", "b", 409, id="1")


@check_rule(statuses.find_unexplained_failures, "b", "carrier")
def refuse_retired_taker(sample, retired_node):
    sample.add_event("roster", kind="retire", node=retired_node)
    sample.add_call("handover", "a", 400, request={"device_id": "b"})
