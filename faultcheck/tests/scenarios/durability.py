from faultcheck.checker import durability

from . import check_rule


@check_rule(durability.find_lost_notes, 204, 409)
def remove_note(sample, deletion_status):
    sample.send_note("1")
    sample.add_call("delete_sent", "a", deletion_status, id="1")
    sample.add_poll("a", outbox={"1": None})


@check_rule(durability.find_lost_notes, False, True)
@check_rule(durability.find_changed_entries, False, True)
def lose_note_in_restore(sample, is_in_backup):
    for node in () if is_in_backup else "ab":
        sample.save_backup(node)
    sample.send_note("1")
    sample.show_note("b", "1")
    for node in "ab":
        if is_in_backup:
            sample.save_backup(node)
        sample.lose_disk(node, "restore")


@check_rule(durability.find_wrong_outbox_content, 201, 507)
def list_note_after_answer(sample, status):
    sample.send_note("1", status=status)


@check_rule(durability.find_wrong_outbox_content, True, False)
def list_note_without_text(sample, is_deleted):
    sample.send_note("1")
    sample.report_state("1", "delivered", digest=None, deleted=is_deleted)


@check_rule(durability.find_broken_idempotency, "1", "2")
def repeat_request(sample, message_id):
    sample.send_note("1")
    sample.add_call("send", "a", 201, request=sample.notes["1"], answer={"message_id": message_id})


@check_rule(durability.find_changed_entries, {"read": True}, {"digest": "2"}, {"kind": "deleted"})
@check_rule(durability.find_lost_marks, {"read": True}, {})
def mark_entry(sample, fields):
    sample.send_note("1")
    sample.show_note("b", "1")
    sample.add_call("mark", "b", 200, id="1")
    sample.show_note("b", "1", index=1, **fields)


@check_rule(durability.find_wrong_fences, ("wipe", 2), ("wipe", 1), ("backup", 2))
def change_incarnation(sample, values):
    kind, incarnation = values
    sample.add_event("disk", kind=kind, node="a", counter="kept")
    sample.add_poll("a", incarnation=incarnation)


@check_rule(durability.find_wrong_fences, 0, 1)
def restore_without_fence(sample, commit_count):
    sample.save_backup("a")
    sample.add_poll("a", commit_count=commit_count)
    sample.add_event("disk", kind="restore", node="a", counter="kept")
    sample.add_poll("a")


@check_rule(durability.find_changed_entries, {}, {"accepted_from": 7}, {"index": 3})
def list_accepted_entry_as_gap(sample, fields):
    sample.send_note("1")
    sample.show_note("b", "1")
    sample.show_note("b", "1", **{"accepted_from": 1} | fields)
    sample.show_note("b", "1", "gap", index=1, accepted_as=2)
