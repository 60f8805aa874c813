from faultcheck.checker import statuses

from ..sample import PHOTO
from . import check_rule


@check_rule(statuses.find_unexplained_failures, (0, "kill"), (0, "pause"), (500, "kill"))
@check_rule(statuses.find_unexplained_failures, (507, "full_disk"), (507, "kill"), (503, "kill"))
@check_rule(statuses.find_unexplained_failures, (200, "kill"), (404, "kill"), (409, "kill"))
def fail_call(sample, values):
    status, fault_kind = values
    sample.add_call("mark", "a", status, id="1")
    sample.add_event("fault", kind=fault_kind, nodes=["a"], start=0)


@check_rule(statuses.find_unexplained_failures, ("kill", "a"), ("kill", "b"), ("pause", "a"))
def call_starting_node(sample, values):
    fault_kind, node = values
    sample.add_call("mark", "a", 503, id="1", answer={"detail": statuses.STARTUP_DETAIL})
    sample.add_event("fault", kind=fault_kind, nodes=[node], start=0)


@check_rule(statuses.find_unexplained_failures, "a", "b")
def refuse_revoked_sender(sample, revoked_node):
    sample.add_event("roster", kind="revoke", node=revoked_node)
    sample.add_call("retract", "a", 403, answer={"code": "sender_revoked"})


@check_rule(statuses.find_unexplained_failures, "a", "b")
def refuse_revoked_publisher(sample, revoked_node):
    sample.add_event("roster", kind="revoke", node=revoked_node)
    sample.add_call("publish", "a", 403)


@check_rule(statuses.find_unexplained_failures, {}, {"original_state": "complete"}, {"digest": "2"})
@check_rule(
    statuses.find_unexplained_failures, {"repeat_states": ["pending"]}, {"repeat_states": []}
)
@check_rule(
    statuses.find_unexplained_failures,
    {"original_state": "missing", "repeat_states": ["missing"]},
    {"original_state": "missing", "repeat_states": ["damaged"]},
)
@check_rule(
    statuses.find_unexplained_failures,
    {"repeat_states": ["pending"]},
    {"repeat_states": ["pending"], "deleted_id": "1"},
)
def reject_deletion_of_repeat(sample, overrides):
    values = {
        "digest": "1",
        "original_state": "pending",
        "repeat_states": ["complete"],
        "deleted_id": "2",
    }
    values |= overrides
    sample.send_note("1")
    sample.send_note("2", digest=values["digest"])
    sample.show_note("b", "1", attachments=[PHOTO | {"state": values["original_state"]}])
    attachments = [PHOTO | {"state": state} for state in values["repeat_states"]]
    sample.show_note("b", "2", repeat_of="1", attachments=attachments)
    answer = {"code": "original_incomplete"}
    sample.add_call("delete_entry", "b", 409, id=values["deleted_id"], answer=answer)


def create_attachments(states):
    return [PHOTO | {"sha256": str(index), "state": state} for index, state in enumerate(states)]


@check_rule(
    statuses.find_unexplained_failures,
    ("complete missing", "complete complete"),
    ("complete missing", "complete damaged"),
    ("complete pending", "complete"),
    ("complete complete", "complete pending"),
)
@check_rule(statuses.find_unexplained_failures, ("complete", "complete complete"))
@check_rule(statuses.find_unexplained_failures, ("", "complete"), ("", ""))
def reject_deletion_with_several_attachments(sample, states):
    original, repeat = (create_attachments(names.split()) for names in states)
    sample.send_note("1")
    sample.send_note("2", digest="1")
    sample.show_note("b", "1", attachments=original)
    sample.show_note("b", "2", repeat_of="1", attachments=repeat)
    sample.add_call("delete_entry", "b", 409, id="2", answer={"code": "original_incomplete"})


@check_rule(statuses.find_unexplained_failures, {}, {"1/1": {"kind": "deleted", "message_id": "1"}})
def reject_deletion_after_deletion_of_original(sample, changes):
    reject_deletion_with_several_attachments(sample, ("pending", "complete"))
    sample.add_poll("b", inbox=changes)
    sample.add_call("delete_entry", "b", 409, id="2", answer={"code": "original_incomplete"})


@check_rule(statuses.find_unexplained_failures, [1], [])
def reject_deletion_of_unmarked_repeat(sample, repeat_indexes):
    sample.send_note("1")
    sample.send_note("2", digest="1")
    sample.show_note("m1", "2", attachments=[PHOTO | {"state": "complete"}])
    attachments = [PHOTO | {"state": "pending"}]
    sample.show_note("m1", "1", repeated_as=repeat_indexes, attachments=attachments)
    sample.add_call("delete_entry", "m1", 409, id="2", answer={"code": "original_incomplete"})


@check_rule(statuses.find_unexplained_failures, 2, 1)
def cut_listing(sample, incarnation):
    sample.add_call("list", "a", 0)
    sample.add_poll("a", incarnation=incarnation)


@check_rule(statuses.find_unexplained_failures, "a", "b")
def refuse_correction(sample, wiped_node):
    sample.send_note("1")
    sample.lose_disk(wiped_node)
    request, answer = {"digest": "2", "corrects": "1"}, {"detail": "corrects 1 is unknown"}
    sample.add_call("send", "a", 400, request=request, answer=answer)


@check_rule(statuses.find_unexplained_failures, ("revoke", 2), ("revoke", 1), ("retire", 2))
def interrupt_upload(sample, values, detail=statuses.INTERRUPTION_DETAIL):
    kind, epoch = values
    sample.add_event("roster", kind=kind, node="b")
    sample.add_call("publish", "a", 503, answer={"detail": detail})
    sample.add_poll("a", epoch=epoch)
    sample.add_event("cut", node="b", labels=[])


@check_rule(statuses.find_unexplained_failures, statuses.INTERRUPTION_DETAIL, "another error")
def fail_upload_during_reload(sample, detail):
    interrupt_upload(sample, ("revoke", 2), detail)


@check_rule(statuses.find_unexplained_failures, False, True)
def interrupt_upload_after_revocation(sample, is_revocation_known):
    sample.add_poll("a", roster={"b": {"revoked": is_revocation_known}})
    interrupt_upload(sample, ("revoke", 2))


@check_rule(statuses.find_unexplained_failures, "replace send", "send replace", "send")
def import_on_replaced_handset(sample, steps):
    actions = {
        "replace": lambda: sample.add_event("roster", kind="replace", node="b"),
        "send": lambda: sample.send_note("1"),
    }
    for step in steps.split():
        actions[step]()
    sample.add_call("import", "b", 403, id="1")
