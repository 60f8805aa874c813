from faultcheck.checker import order
from faultcheck.checker.placeholders import UNKNOWN_EPOCH

from . import check_rule


@check_rule(order.find_overtaken_notes, 5, 1000)
@check_rule(order.find_early_gaps, 5, 1000)
def release_gap(sample, ttl_s):
    sample.send_note("1", ttl_s=ttl_s)
    sample.send_note("2")
    sample.show_note("b", "1", "gap")
    sample.show_note("b", "2")


@check_rule(order.find_unmarked_skips, True, False)
def skip_note_of_earlier_incarnation(sample, has_entry):
    sample.send_note("1", "ward")
    sample.send_note("2", "ward", incarnation=2)
    sample.show_note("m1", "1")
    if has_entry:
        sample.show_note("m2", "1", "elsewhere")
    sample.show_note("m2", "2")


@check_rule(order.find_unmarked_skips, "undeliverable", "saved")
@check_rule(order.find_overtaken_notes, "undeliverable", "saved")
def skip_note_on_new_disk(sample, state):
    sample.send_note("1")
    sample.lose_disk("b")
    sample.report_state("1", state)
    sample.send_note("2")
    sample.show_note("b", "2")


@check_rule(order.find_unmarked_reordering, True, False)
def show_predecessor_late(sample, is_marked):
    sample.send_note("1", "ward")
    sample.send_note("2", "ward")
    sample.show_note("m1", "2")
    sample.show_note("m1", "1", out_of_order=is_marked)


@check_rule(order.find_false_elsewhere_entries, "1", "2")
def append_elsewhere_entry(sample, message_id):
    sample.send_note("1", "ward")
    sample.send_note("2", "ward")
    sample.show_note("m1", "1")
    sample.show_note("m2", message_id, "elsewhere")


@check_rule(order.find_false_elsewhere_entries, 7, 1)
def reuse_sequence_on_image(sample, entry_epoch):
    sample.save_backup("a")
    sample.send_note("1", "ward")
    sample.lose_disk("a", "restore", "restored")
    sample.send_note("2", "ward", sequence=1, epoch=7)
    sample.show_note("m1", "2")
    sample.show_note("m2", "2", "elsewhere", epoch=entry_epoch)


@check_rule(order.find_early_gaps, "restored", "kept")
def release_gap_after_restore(sample, counter):
    sample.save_backup("b")
    sample.send_note("1")
    sample.show_note("b", "1")
    sample.lose_disk("b", "restore", counter)
    sample.show_note("b", "1", "gap")


@check_rule(order.find_early_gaps, ("wipe", 9), ("wipe", 1), ("none", 9))
def reuse_sequence_in_unpolled_epoch(sample, values):
    loss, gap_epoch = values
    sample.send_note("1")
    sample.show_note("b", "1")
    if loss == "wipe":
        sample.lose_disk("a")
    sample.show_note("b", "1", "gap", epoch=gap_epoch)


@check_rule(order.find_unmarked_skips, UNKNOWN_EPOCH, 9)
def skip_omitted_epoch_of_sender_restored_since(sample, entry_epoch):
    sample.save_backup("a")
    sample.send_note("1", "ward")
    sample.send_note("2", "ward")
    sample.show_note("m1", "1")
    sample.lose_disk("a", "restore", "restored")
    sample.show_note("m2", "1", "elsewhere", epoch=entry_epoch)
    sample.show_note("m2", "2")


@check_rule(order.find_false_elsewhere_entries, "1", "3")
def reuse_sequence_of_omitted_epoch(sample, shown_id):
    sample.save_backup("a")
    sample.send_note("1", "ward")
    sample.send_note("2", "ward")
    sample.lose_disk("a", "restore", "restored")
    sample.send_note("3", "ward", sequence=1, epoch=7)
    sample.show_note("m1", shown_id)
    sample.show_note("m2", "1", "elsewhere", epoch=UNKNOWN_EPOCH)
    sample.show_note("m2", "2")
