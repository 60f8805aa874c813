from faultcheck.checker import forwarding

from ..sample import PHOTO
from . import check_rule


@check_rule(forwarding.find_changed_posts, {}, {"sha256": "other"}, {"key": "other"})
@check_rule(forwarding.find_wrong_posts, {}, {"digest": "2"}, {"sender": "b"})
@check_rule(
    forwarding.find_wrong_posts,
    {"kind": "attachment", "name": "photo", "digest": "photo"},
    {"kind": "attachment", "name": "photo", "digest": "truncated"},
)
def post_twice(sample, fields):
    sample.send_note("1", "ward", attachments=[PHOTO])
    sample.post_note("m1", "1")
    sample.post_note("m2", "1", **fields)


@check_rule(
    forwarding.find_posts_of_withheld_notes,
    {},
    {"kind": "quarantined"},
    {"kind": "deleted"},
    {"disputed_by": "3"},
)
def post_after_change(sample, fields):
    sample.send_note("1")
    sample.send_note("2")
    sample.show_note("b", "1")
    sample.show_note("b", "1", index=1, **fields)
    sample.post_note("b", "2")
    sample.post_note("b", "1")


@check_rule(
    forwarding.find_reordered_posts, "1:503 1:200 2:200", "2:200 1:200", "1:500 2:200 1:200"
)
@check_rule(forwarding.find_skipped_posts, "1:200 2:200", "2:200", "1:200 2:503")
def post_two_notes(sample, posts):
    for message_id in "12":
        sample.send_note(message_id)
        sample.show_note("b", message_id, forwarded=True)
    for post in posts.split():
        message_id, status = post.split(":")
        sample.post_note("b", message_id, int(status))


@check_rule(
    forwarding.find_skipped_posts,
    {},
    {"attachments": [PHOTO | {"state": "complete"}]},
    {"corrects": "0"},
    {"forwarded": False},
    {"set_aside": {}},
)
def show_posted_note(sample, fields):
    sample.send_note("1")
    sample.post_note("b", "1")
    sample.show_note("b", "1", **{"forwarded": True} | fields)


@check_rule(forwarding.find_false_forwarded_marks, 200, 503)
def mark_forwarded(sample, status):
    sample.send_note("1")
    sample.post_note("b", "1", status)
    sample.show_note("b", "1", forwarded=True)


@check_rule(forwarding.find_unexplained_exits, "replace", "restore", "kill")
def exit_during_fault(sample, kind):
    start = sample.time + 1
    sample.add_event("exit", node="b", status=1, start=0)
    sample.add_event("fault", kind=kind, nodes=["b"], start=start)


@check_rule(
    forwarding.find_outdated_decisions,
    ("rejected_retraction", [False]),
    ("rejected_retraction", []),
    ("rejected_retraction", [False, True]),
)
@check_rule(
    forwarding.find_outdated_decisions, ("retracted_by", [False, True]), ("retracted_by", [False])
)
def post_decisions(sample, values):
    field, decisions = values
    sample.send_note("1")
    for number, is_accepted in enumerate(decisions):
        fields = {"retraction_id": "2", "number": number, "accepted": is_accepted}
        sample.post_note("b", "1", kind="retraction_decision", **fields)
    sample.show_note("b", "1", **{field: "2"})
