from faultcheck.checker import progress

from ..sample import PHOTO
from . import check_rule


@check_rule(
    progress.find_unresolved_notes,
    {},
    {"state": "saved"},
    {"attachments": [PHOTO | {"state": "saved"}]},
)
@check_rule(progress.find_missing_second_receipts, {}, {"replication": "pending"})
@check_rule(progress.find_unreplicated_notes, {}, {"replication": "confirmed"})
def end_note(sample, fields):
    sample.send_note("1", "ward")
    sample.report_state("1", **{"state": "delivered"} | fields)


@check_rule(
    progress.find_unreplicated_notes, {}, {"read": True}, {"kind": "deleted"}, {"node": "b"}
)
def copy_to_colleague(sample, fields):
    sample.send_note("1", "ward")
    sample.show_note("m1", "1")
    sample.show_note(**{"node": "m2", "message_id": "1"} | fields)


@check_rule(
    progress.find_unreplicated_notes,
    "show:m1 show:m2 wipe:m1 wipe:m2",
    "show:m1 show:m2 wipe:m1 wipe:m2 unwarn:a",
    "show:m1 show:m2 wipe:m1",
    "show:m1 show:m2 wipe:m1 unlist:m2",
    "show:m1 wipe:m1 wipe:m2",
    "show:m1 show:m2 wipe:m1 wipe:m2 show:m1",
)
@check_rule(
    progress.find_unreplicated_notes,
    "show:m1 show:m2 remove:m1 wipe:m2",
    "show:m1 show:m2 remove:m1 unlist:m2",
)
@check_rule(
    progress.find_unreplicated_notes,
    "backup:m1 show:m1 show:m2 restore:m1 wipe:m2",
    "show:m1 show:m2 backup:m1 restore:m1 wipe:m2",
)
def lose_holders_of_confirmed_note(sample, steps):
    actions = {
        "show": lambda node: sample.show_note(node, "1"),
        "unlist": lambda node: sample.add_poll(node, inbox={"1/1": None}),
        "remove": lambda node: sample.add_event("roster", kind="remove", node=node),
        "backup": sample.save_backup,
        "restore": lambda node: sample.lose_disk(node, "restore"),
        "wipe": sample.lose_disk,
        "unwarn": lambda _: sample.report_state("1", "delivered", replication="confirmed"),
    }
    end_note(sample, {"replication": "confirmed", "loss_suspected": True})
    for step in steps.split():
        action, node = step.split(":")
        actions[action](node)


@check_rule(progress.find_pending_attachments, "a", "carrier")
def wait_for_attachment(sample, wiped_node):
    sample.send_note("1")
    sample.show_note("b", "1", attachments=[PHOTO | {"state": "pending"}])
    sample.lose_disk(wiped_node)


@check_rule(progress.find_open_requests, "complete", "open")
def request_title(sample, state):
    title = {"sha256": "title", "request_state": "none"}
    sample.add_poll("a", files={"title": title | {"content_path": "/title"}})
    sample.add_poll("b", files={"title": title | {"request_state": state}})


@check_rule(progress.find_missing_alerts, None, "b")
def send_alert(sample, missed_node):
    sample.add_call("alert", "a", 201, request={"text": "Cholera"}, answer={"alert_id": "1"})
    for node in sample.views.keys() - {missed_node}:
        sample.add_poll(node, alerts={"1": {"text": "Cholera"}})


@check_rule(progress.find_missing_alerts, [], ["Cholera"])
def cut_missed_alert(sample, kept_labels):
    send_alert(sample, "b")
    sample.add_event("cut", node="a", labels=kept_labels)


@check_rule(progress.find_unreplicated_notes, 10, 100)
def lose_second_holder_after_delay(sample, delay_s):
    lose_holders_of_confirmed_note(sample, "show:m1 show:m2 wipe:m1")
    sample.time += delay_s
    sample.poll_nodes()
    sample.lose_disk("m2")
    sample.poll_nodes()
