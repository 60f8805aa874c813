"""Checks a record against the manual. It uses no code of the product.

A rule is a function of a `Record` that yields the evidence of each violation.
"""

from . import agreement, copies, delivery, durability, erasure, forwarding, loss_warnings
from . import districts, gateways, hubs, library, order, outcomes, progress, referrals, revocation
from . import onward, roster, statuses

MODULES = [durability, delivery, order, copies, outcomes, erasure, statuses, progress]
MODULES += [revocation, agreement, forwarding, loss_warnings, library, roster, hubs]
MODULES += [referrals, onward, districts, gateways]
RULES = [
    function
    for module in MODULES
    for name, function in vars(module).items()
    if name.startswith("find_")
]


def collect_violations(record):
    """Returns the evidence by the name of each broken rule."""
    return {rule.__name__: evidence for rule in RULES if (evidence := list(rule(record)))}
