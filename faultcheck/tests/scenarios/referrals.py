from faultcheck.checker import agreement, erasure, referrals, statuses

from . import check_rule

ARRIVED = {"status_id": "5", "state": "arrived", "set_by": "b", "instructions": "Rest"}
SEEN = {"status_id": "2", "state": "seen", "set_by": "b"}
HANDLED = {"status_id": "1", "state": "handled", "set_by": "b"}
REPLACED = {"status_id": "5", "state": "arrived", "set_by": "b", "replaced_by": "2"}


def create_status(*statements, state="arrived"):
    return {"status": {"state": state, "statements": list(statements)}}


def update_entry(sample, node, **fields):
    ((key, item),) = sample.views[node]["inbox"].items()
    sample.add_poll(node, inbox={key: item | fields})


def state_arrival(sample, status=200, statements=(ARRIVED,), **fields):
    request = {"state": "arrived", "instructions": "Rest"} | fields
    answer = create_status(*statements)
    sample.add_call("set_status", "b", status, id="1", request=request, answer=answer)


def deliver_note(sample, **fields):
    sample.send_note("1", **fields)
    sample.show_note("b", "1")


@check_rule(
    referrals.find_unstated_statuses,
    (200, ARRIVED),
    (507, ARRIVED),
    (200, ARRIVED | {"state": "completed"}),
    (200, ARRIVED | {"set_by": "m1"}),
    (200, ARRIVED | {"instructions": "Run"}),
    (200, ARRIVED | {"follow_up_date": "2031-03-10"}),
    (200, REPLACED),
)
@check_rule(referrals.find_unstated_statuses, (0, SEEN), (409, SEEN))
def list_statement(sample, values):
    deliver_note(sample)
    state_arrival(sample, values[0])
    sample.report_state("1", "delivered", **create_status(values[1]))


@check_rule(
    referrals.find_unstated_statuses,
    ("urgent", "mark", HANDLED),
    ("routine", "mark", HANDLED),
    ("urgent", "read_answers", HANDLED),
    ("urgent", "mark", SEEN),
)
def imply_statement(sample, values):
    priority, operation, statement = values
    deliver_note(sample, priority=priority)
    sample.add_call(operation, "b", 200, id="1")
    update_entry(sample, "b", **create_status(statement))


@check_rule(referrals.find_wrong_states, ("arrived", SEEN, ARRIVED), ("seen", SEEN, ARRIVED))
@check_rule(referrals.find_wrong_states, ("seen", SEEN, REPLACED), ("arrived", SEEN, REPLACED))
@check_rule(referrals.find_wrong_states, ("unseen",), ("unseen", HANDLED), ("seen",))
def resolve_state(sample, values):
    deliver_note(sample)
    sample.report_state("1", "delivered", **create_status(*values[1:], state=values[0]))


@check_rule(referrals.find_wrong_states, ("urgent", "delivered"), ("routine", "delivered"))
@check_rule(referrals.find_wrong_states, ("urgent", "delivered"), ("urgent", "saved"))
def report_unseen_note(sample, values):
    deliver_note(sample, priority=values[0])
    sample.report_state("1", values[1], **create_status(state="unseen"))


@check_rule(
    referrals.find_regressed_statuses,
    (ARRIVED, REPLACED),
    (ARRIVED, SEEN),
    (REPLACED, ARRIVED),
    (ARRIVED, ARRIVED | {"instructions": None}),
)
def change_statement(sample, statements):
    deliver_note(sample)
    for statement in statements:
        sample.report_state("1", "delivered", **create_status(statement))


@check_rule(referrals.find_lost_statuses, (ARRIVED, ARRIVED), (ARRIVED, SEEN), (SEEN, SEEN))
def confirm_statement(sample, statements):
    deliver_note(sample)
    state_arrival(sample, statements=statements[:1])
    update_entry(sample, "b", **create_status(statements[1]))


@check_rule(referrals.find_lost_statuses, REPLACED, ARRIVED)
def confirm_correction(sample, statement):
    deliver_note(sample)
    state_arrival(sample, 200, [SEEN, statement], state="seen", replaces=["5"])
    update_entry(sample, "b", **create_status(SEEN, statement))


@check_rule(referrals.find_undelivered_statuses, (ARRIVED, False), (SEEN, False))
@check_rule(referrals.find_undelivered_statuses, (SEEN, True))
def return_statement(sample, values):
    statement, is_wiped = values
    deliver_note(sample)
    state_arrival(sample)
    if is_wiped:
        sample.lose_disk("b")
    sample.report_state("1", "delivered", **create_status(statement))


@check_rule(
    referrals.find_undelivered_statuses,
    "delete wipe report",
    "delete wipe",
    "delete report",
    "wipe report",
)
def return_erased_instructions(sample, steps):
    deliver_note(sample)
    state_arrival(sample)
    if "delete" in steps:
        sample.add_call("delete_entry", "b", 204, id="1")
    if "wipe" in steps:
        sample.lose_disk("a")
    statement = ARRIVED | {"instructions": None, "instructions_erased": "report" in steps}
    sample.report_state("1", "delivered", **create_status(statement))


@check_rule(agreement.find_outdated_feeds, ARRIVED | {"set_by_name": "Grace"}, REPLACED)
def copy_statement_from_feed(sample, statement):
    deliver_note(sample)
    update_entry(sample, "b", **create_status(ARRIVED))
    (item,) = sample.views["b"]["inbox"].values()
    sample.add_poll("b", feed={"1": item | create_status(statement)}, is_feed_current=True)


@check_rule(referrals.find_false_status_deliveries, ARRIVED, SEEN)
def report_delivered_statement(sample, statement):
    deliver_note(sample)
    sample.report_state("1", "delivered", **create_status(statement))
    update_entry(sample, "b", **create_status(ARRIVED | {"delivered": True}))


@check_rule(referrals.find_listed_deleted_instructions, (False, ARRIVED), (True, ARRIVED))
@check_rule(
    referrals.find_listed_deleted_instructions, (False, REPLACED), (False, ARRIVED | REPLACED)
)
def list_instructions(sample, values):
    deliver_note(sample)
    sample.report_state("1", "delivered", deleted=values[0], **create_status(values[1]))


@check_rule(erasure.find_unerased_notes, "#another", "#instruc")
def erase_instructions(sample, marker):
    deliver_note(sample)
    state_arrival(sample, instructions="#instruc#instruc")
    sample.add_call("delete_entry", "b", 204, id="1")
    sample.add_snapshot(b={"markers": [marker]})


@check_rule(agreement.find_unequal_statuses, ARRIVED, REPLACED, SEEN)
def share_statement(sample, statement):
    sample.send_note("1", "ward")
    sample.show_note("m1", "1", **create_status(ARRIVED))
    sample.show_note("m2", "1", **create_status(statement))


@check_rule(statuses.find_unexplained_failures, (ARRIVED, []), (SEEN, []), (REPLACED, []))
@check_rule(statuses.find_unexplained_failures, (ARRIVED, []), (ARRIVED, ["5"]))
def refuse_statement(sample, values):
    deliver_note(sample)
    update_entry(sample, "b", **create_status(values[0]))
    request, answer = {"state": "accepted", "replaces": values[1]}, {"code": "status_conflict"}
    sample.add_call("set_status", "b", 409, id="1", request=request, answer=answer)


@check_rule(statuses.find_unexplained_failures, (True, SEEN), (True, ARRIVED), (False, SEEN))
def correct_erased_statement(sample, values):
    sample.send_note("1")
    if values[0]:
        sample.lose_disk("b")
    sample.show_note("b", "1", **create_status(values[1]))
    sample.add_call("set_status", "b", 400, id="1", request={"state": "seen", "replaces": ["5"]})
