"""A modem keeps to its duty cycle through kills and restores, and carries urgent notes."""

from collections import defaultdict, deque

HOUR_S = 3600


def find_exceeded_duty_cycles(record):
    """A run is shorter than an hour, so a station must also keep to its share of the time so far.

    It cannot know what it sent before a start. One frame may exceed that share.
    """
    duty_cycle, windows = record.settings["duty_cycle"], defaultdict(deque)
    totals_s, reported_nodes = defaultdict(float), set()
    for frame in record.events["frame"]:
        node, window = frame["node"], windows[frame["node"]]
        while window and window[0]["end"] < frame["end"] - HOUR_S:
            totals_s[node] -= window.popleft()["airtime_s"]
        window.append(frame)
        totals_s[node] += frame["airtime_s"]
        limit_s = min(duty_cycle * HOUR_S, duty_cycle * frame["end"] + frame["airtime_s"])
        if totals_s[node] > limit_s and node not in reported_nodes:
            reported_nodes.add(node)
            yield node, frame["end"], totals_s[node], limit_s


def list_radio_notes(record):
    """Returns the notes that were shown while only a modem joined their sender to the others."""
    end = min((event["end"] for event in record.events["visit"]), default=0)
    return [
        note
        for note in record.notes.values()
        if note.node == record.settings["radio_worker"]
        and not record.list_events("export", id=note.first["message_id"])
        and any(entry.latest < end for entry in record.list_showings(note))
    ]


def find_idle_gateways(record):
    """After the last fault, a new urgent note crosses the channel before a carrier visits."""
    for visit in record.events["visit"]:
        if not any(note.latest > visit["start"] for note in list_radio_notes(record)):
            yield visit
