"""Writes the record: one JSON event a line, with times from the monotonic clock."""

import base64
import hashlib
import json
import threading
import time

from .markers import read_marker


def summarize_content(value):
    """Returns `value` with each body replaced by its `digest` and `marker`."""
    if isinstance(value, bytes):
        return {"digest": hashlib.sha256(value).hexdigest(), "marker": read_marker(value)}
    if isinstance(value, list):
        return [summarize_content(item) for item in value]
    if not isinstance(value, dict):
        return value
    summary = {}
    for name, item in value.items():
        if not name.endswith("body_base64"):
            summary[name] = summarize_content(item)
        elif item:
            summary |= summarize_content(base64.b64decode(item))
    return summary


class EventLog:
    def __init__(self, path):
        self.file = open(path, "w", buffering=1)
        self.lock = threading.Lock()
        self.origin = time.monotonic()

    def get_time(self):
        return time.monotonic() - self.origin

    def append_event(self, event_type, **fields):
        with self.lock:
            print(json.dumps({"type": event_type, "end": self.get_time()} | fields), file=self.file)
