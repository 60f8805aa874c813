from faultcheck.checker import library

from . import check_rule


def publish_changes(sample):
    sample.add_call("publish", "a", 201, answer={"sha256": "title", "name": "dosage.pdf"})
    sample.add_call("alert", "a", 201, request={"text": "Cholera"}, answer={"alert_id": "1"})


def list_changes(sample, node, has_title, has_alert):
    files = {"title": {"file_state": "available"} if has_title else None}
    sample.add_poll(node, files=files, alerts={"1": {"state": "active"} if has_alert else None})


@check_rule(library.find_wrong_cuts, (True, False), (False, False), (True, True))
def keep_title(sample, values):
    publish_changes(sample)
    sample.add_event("roster", kind="revoke", node="a")
    sample.add_event("cut", node="a", labels=["dosage.pdf"])
    for node in ("carrier", "m1", "m2"):
        list_changes(sample, node, True, False)
    list_changes(sample, "b", *values)


@check_rule(library.find_unsuspended_changes, "revoke publish list hear_and_suspend cut")
@check_rule(library.find_unsuspended_changes, "revoke publish hear cut list")
@check_rule(
    library.find_unsuspended_changes,
    "publish revoke hear list cut",
    "revoke publish hear list cut",
    "revoke publish list hear cut",
)
def publish_around_revocation(sample, steps):
    roster = {"a": {"revoked": True}}
    actions = {
        "publish": lambda: publish_changes(sample),
        "revoke": lambda: sample.add_event("roster", kind="revoke", node="a"),
        "hear": lambda: sample.add_poll("b", roster=roster),
        "hear_and_suspend": lambda: sample.add_poll("b", roster=roster, alerts={"1": None}),
        "list": lambda: list_changes(sample, "b", False, True),
        "cut": lambda: sample.add_event("cut", node="a", labels=[]),
    }
    for step in steps.split():
        actions[step]()


@check_rule(library.find_wrong_labels, (True, "Label 1"), (True, "Label 2"), (True, "1"))
@check_rule(library.find_wrong_labels, (False, "1"), (False, "Label 1"))
@check_rule(library.find_uncopied_labels, (True, "Label 1"), (False, "1"))
def read_submission(sample, values):
    sample.add_event("submission", digest="1", version=1)
    sample.send_note("1", "ward")
    for node, (is_available, value) in {"m1": (True, "Label 1"), "m2": values}.items():
        sample.show_note(node, "1")
        answer = {"form_available": is_available, "answers": [{"value": value}]}
        sample.add_call("read_answers", node, 200, id="1", is_final=True, answer=answer)
