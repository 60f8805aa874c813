from faultcheck.checker import hubs

from ..sample import PHOTO
from . import check_rule


@check_rule(hubs.find_readable_notes, ("b", "#1"), ("carrier", "#1"), ("carrier", "#photo"))
def store_plaintext(sample, values):
    node, marker = values
    sample.send_note("1", attachments=[PHOTO])
    sample.add_snapshot(**{node: {"markers": [marker]}})


@check_rule(hubs.find_custodian_hubs, "b", "carrier")
def take_custody(sample, node):
    sample.add_snapshot(**{node: {"custody": ["title"]}})


@check_rule(hubs.find_exceeded_budgets, ("kept", 400, 0), ("kept", 500, 0))
@check_rule(hubs.find_exceeded_budgets, ("lost", 900, 0), ("lost", 1100, 0))
@check_rule(hubs.find_understated_usage, ("kept", 100, 700), ("kept", 100, 600))
@check_rule(hubs.find_understated_usage, ("lost", 200, 200), ("lost", 200, 100))
def use_billed_network(sample, values):
    """The node sends 600 kB, is wiped, and receives more."""
    counter, received_kilobytes, used_kilobytes = values
    traffic = {"sent_bytes": 600_000, "received_bytes": 0, "used_bytes": 600_000}
    sample.add_poll("a", billed=traffic)
    sample.lose_disk("a", counter=counter)
    sample.add_poll("a", billed=traffic)
    changes = {"received_bytes": 1000 * received_kilobytes, "used_bytes": 1000 * used_kilobytes}
    sample.add_poll("a", billed=traffic | changes)
