"""A hub keeps nothing that cannot be lost with it, and a billed phone keeps to its byte budget."""

MAX_FRAME_BYTES = 65536


def find_readable_notes(record):
    """The scan decrypts a hub's disk with the hub's own key."""
    markers = {
        part["marker"]
        for call in record.events["send"]
        for part in [call["request"], *call["request"].get("attachments", [])]
    }
    for snapshot in record.events["snapshot"]:
        for hub in snapshot["disks"].keys() & record.settings["hubs"]:
            for marker in markers.intersection(snapshot["disks"][hub]["markers"]):
                yield hub, snapshot["end"], marker


def find_custodian_hubs(record):
    for snapshot in record.events["snapshot"]:
        for hub in snapshot["disks"].keys() & record.settings["hubs"]:
            for sha256 in snapshot["disks"][hub]["custody"]:
                yield hub, snapshot["end"], sha256


def list_billed_traffic(record):
    """Yields (poll, sent bytes, received bytes) since its node last lost the counter of them."""
    for node, polls in record.polls.items():
        polls = [poll for poll in polls if "billed" in poll]
        origin = {"sent_bytes": 0, "received_bytes": 0}
        for previous, poll in zip(polls[:1] + polls, polls):
            losses = record.list_losses(node, previous["end"], poll["end"])
            if any(loss["counter"] != "kept" for loss in losses):
                origin = poll["billed"]
            names = "sent_bytes", "received_bytes"
            yield poll, *(poll["billed"][name] - origin[name] for name in names)


def find_exceeded_budgets(record):
    for poll, sent_bytes, received_bytes in list_billed_traffic(record):
        if sent_bytes + received_bytes > record.settings["budget_bytes"] + MAX_FRAME_BYTES:
            yield poll["node"], poll["end"], sent_bytes, received_bytes


def find_understated_usage(record):
    """A node may not yet have read the last frame that its proxy wrote."""
    for poll, sent_bytes, received_bytes in list_billed_traffic(record):
        if poll["billed"]["used_bytes"] < sent_bytes + max(0, received_bytes - MAX_FRAME_BYTES):
            yield poll["node"], poll["end"], poll["billed"]
