from faultcheck.checker import statuses

from . import check_rule


@check_rule(statuses.find_unexplained_failures, (0, "kill"), (0, "pause"), (500, "kill"))
@check_rule(statuses.find_unexplained_failures, (507, "full_disk"), (507, "kill"), (503, "kill"))
@check_rule(statuses.find_unexplained_failures, (200, "kill"), (404, "kill"), (409, "kill"))
def fail_call(sample, values):
    status, fault_kind = values
    sample.add_call("mark", "a", status, id="1")
    sample.add_event("fault", kind=fault_kind, nodes=["a"], start=0)


@check_rule(statuses.find_unexplained_failures, "a", "b")
def refuse_revoked_sender(sample, revoked_node):
    sample.add_event("roster", kind="revoke", node=revoked_node)
    sample.add_call("retract", "a", 403, answer={"code": "sender_revoked"})


@check_rule(statuses.find_unexplained_failures, 2, 1)
def cut_listing(sample, incarnation):
    sample.add_call("list", "a", 0)
    sample.add_poll("a", incarnation=incarnation)
