"""Keeps a copy of one inbox by following `GET /v1/changes`, as docs/api.md describes."""

from .event_log import summarize_content


class ChangeFeed:
    def __init__(self, read_json):
        self.read_json = read_json
        self.cursor = ""
        self.notes = {}
        self.restart_count = 0

    def read_changes(self):
        """Reads the feed to its end, and returns whether it listed anything."""
        has_changed = False
        while True:
            page = self.read_json(f"/v1/changes?cursor={self.cursor}")
            if page["restarted"]:
                self.notes = {}
                self.restart_count += 1
            entries = summarize_content(page["entries"])
            self.notes = self.notes | {e["message_id"]: e for e in entries if e["message_id"]}
            self.cursor = page["cursor"]
            has_changed |= bool(entries) or page["restarted"]
            if not page["has_more"]:
                return has_changed
