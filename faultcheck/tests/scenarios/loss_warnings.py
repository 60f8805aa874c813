from faultcheck.checker import loss_warnings, outcomes

from ..sample import PHOTO
from . import check_rule


@check_rule(
    loss_warnings.find_false_loss_warnings,
    ("show wipe", "pending"),
    ("show wipe_other", "confirmed"),
    ("wipe show", "pending"),
    ("show wipe_other", "pending"),
    ("show", "unconfirmed"),
)
@check_rule(
    loss_warnings.find_false_loss_warnings, ("show wait", "unconfirmed"), ("show wait", "pending")
)
@check_rule(loss_warnings.find_false_loss_warnings, ("show remove", "pending"))
def warn_sender(sample, values):
    steps, replication = values
    actions = {
        "show": lambda: sample.show_note("m1", "1"),
        "wipe": lambda: sample.lose_disk("m1"),
        "wipe_other": lambda: sample.lose_disk("m2"),
        "remove": lambda: sample.add_event("roster", kind="remove", node="m1"),
        "wait": lambda: setattr(sample, "time", 2100),
    }
    sample.send_note("1", "ward")
    for step in steps.split():
        actions[step]()
    sample.report_state("1", "delivered", replication=replication, loss_suspected=True)


@check_rule(loss_warnings.find_missing_loss_warnings, ("m1", True), ("m1", False))
@check_rule(loss_warnings.find_missing_loss_warnings, ("m2", False))
def wipe_member(sample, values):
    wiped_node, is_warned = values
    sample.send_note("1", "ward")
    sample.show_note("m1", "1")
    sample.lose_disk(wiped_node)
    sample.report_state("1", "delivered", replication="unconfirmed", loss_suspected=is_warned)


@check_rule(loss_warnings.find_missing_loss_warnings, ("ward", "m1", True), ("ward", "m1", False))
@check_rule(loss_warnings.find_missing_loss_warnings, ("b", "b", True), ("b", "b", False))
def wipe_last_holder(sample, values):
    destination, holder, is_warned = values
    sample.send_note("1", destination)
    sample.show_note(holder, "1")
    sample.lose_disk(holder)
    fields = {"replication": "confirmed"} if destination == "ward" else {}
    sample.report_state("1", "delivered", loss_suspected=is_warned, **fields)


@check_rule(outcomes.find_early_missing_attachments, 1, 1000)
def list_missing_attachment(sample, ttl_s):
    sample.send_note("1", ttl_s=ttl_s)
    sample.show_note("b", "1", attachments=[PHOTO | {"state": "missing"}])


@check_rule(loss_warnings.find_missing_loss_warnings, {"retracted_by": "2"}, {})
def retract_lost_note(sample, fields):
    sample.send_note("1", "ward")
    sample.report_state("1", "delivered", replication="unconfirmed", loss_suspected=False, **fields)
