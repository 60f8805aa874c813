"""Reads a facility's attachments from its members, who can store one without listing its note."""

import queue

from .event_log import summarize_content
from .node import wait_until
from .topology import FACILITY, MEMBERS


class AttachmentProber:
    def __init__(self, nodes, log):
        self.nodes = nodes
        self.log = log
        self.queues = {name: queue.SimpleQueue() for name in MEMBERS}
        self.complete_paths = {name: set() for name in MEMBERS}
        self.unconfirmed_ids_by_path = {}

    def request_probes(self, notes, time):
        """Queues a probe of each member for each attachment that `notes` list as delivered."""
        for note in notes:
            if not note or note["destination"] != FACILITY:
                continue
            for attachment in note.get("attachments", []):
                if path := attachment.get("content_path", "").partition("?")[0]:
                    self.unconfirmed_ids_by_path[path] = note["message_id"]
                    if attachment["state"] == "delivered":
                        if note.get("replication") == "confirmed":
                            del self.unconfirmed_ids_by_path[path]
                        for requests in self.queues.values():
                            requests.put((path, note["message_id"], time))

    def run_probes(self, name):
        """Runs the queued probes of member `name` until `stop_probes`."""
        for request in iter(self.queues[name].get, None):
            self.probe_attachment(name, *request)

    def stop_probes(self):
        for requests in self.queues.values():
            requests.put(None)

    def probe_disk(self, name):
        """Precedes a disk loss, since the receipts of that disk can reach a sender afterwards."""
        if name in MEMBERS:
            for path, message_id in self.unconfirmed_ids_by_path.copy().items():
                self.probe_attachment(name, path, message_id, self.log.get_time())

    def probe_attachment(self, name, path, message_id, request_time):
        """Records the digest of the content, if member `name` returns it for the first time."""

        def attempt_probe():
            status, content = self.nodes[name].call_api("GET", path)
            if status == 200:
                self.complete_paths[name].add(path)
                fields = {"node": name, "id": message_id, "start": request_time}
                self.log.append_event("probe", **fields, **summarize_content(content))
            return status in (200, 403, 404)

        if path not in self.complete_paths[name]:
            wait_until(attempt_probe, f"{name} answers GET {path}")
