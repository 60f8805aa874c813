from faultcheck.checker import copies

from . import check_rule


@check_rule(copies.find_excess_copies, 2, 3)
def store_copies(sample, token_count):
    sample.add_snapshot(a={"tokens": {"1": token_count}}, carrier={"tokens": {"1": 0}})


@check_rule(copies.find_excess_copies, "restored", "kept", "lost")
def revive_tokens(sample, counter):
    sample.save_backup("a")
    sample.add_event("image", node="a", tokens={"1": 3})
    sample.lose_disk("a", "restore", counter)
    sample.add_snapshot(a={"tokens": {"1": 3}}, carrier={"tokens": {"1": 2}})


@check_rule(copies.find_missing_sender_copies, ["a"], ["carrier"])
@check_rule(copies.find_missing_handover_copies, ["a", "carrier"], ["a"])
def complete_handover(sample, holders):
    sample.send_note("1")
    answer = {"state": "complete", "taker": {"device_id": "carrier"}}
    sample.add_call("handover", "a", 200, answer=answer)
    sample.add_snapshot(**{node: {"tokens": {"1": 1}} for node in holders})


@check_rule(copies.find_lost_titles, ["title"], [])
def publish_title(sample, titles):
    sample.add_call("publish", "a", 201, request={"digest": "title"})
    sample.add_snapshot(a={"titles": titles})
