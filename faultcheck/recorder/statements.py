"""Draws the statements that a nurse or a program makes about a received note."""

from .markers import MARKER_RUN_BYTES, create_body

STATES = ["handled", "seen", "accepted", "did_not_arrive", "arrived", "sent_onward", "completed"]
OUTCOMES = STATES[2:]


def draw_statement(random, entry):
    """Most outcomes that would not advance the status correct those that precede them."""
    request = {"state": random.choice(STATES)}
    if request["state"] in OUTCOMES and random.random() < 0.7:
        request["instructions"] = create_body(random, MARKER_RUN_BYTES).decode()
    if request["state"] in OUTCOMES and random.random() < 0.3:
        request["follow_up_date"] = f"2031-03-{random.randint(10, 28)}"
    if request["state"] != "handled" and random.random() < 0.7:
        request["replaces"] = [
            statement["status_id"]
            for statement in entry.get("status", {}).get("statements", [])
            if statement["state"] in OUTCOMES and "replaced_by" not in statement
            if STATES.index(statement["state"]) >= STATES.index(request["state"])
        ]
    return request
