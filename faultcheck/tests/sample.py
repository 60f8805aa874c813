"""Builds small records. Each event takes one second, and device "a" sends all notes."""

from faultcheck.checker.record import VIEWS

NODES = ("a", "b", "carrier", "m1", "m2")
PHOTO = {"name": "photo", "sha256": "photo", "digest": "photo", "marker": "#photo"}


class Sample:
    def __init__(self):
        self.events = []
        self.time = 0
        self.notes = {}
        self.views = {node: {view: {} for view in VIEWS} for node in NODES}
        self.incarnations = dict.fromkeys(NODES, 1)
        self.epochs = dict.fromkeys(NODES, 1)
        self.commit_counts = dict.fromkeys(NODES, 0)
        roles = {"members": ["m1", "m2"], "forwarders": ["b"], "hubs": ["carrier"]}
        roles |= {"radio_worker": "a", "duty_cycle": 0.1}
        self.add_event("begin", facility="ward", copy_limit=3, budget_bytes=1_000_000, **roles)
        self.poll_nodes()

    def add_event(self, event_type, **fields):
        self.time += 1
        times = {"start": self.time, "end": self.time + 0.5}
        self.events.append({"type": event_type} | times | fields)

    def add_call(self, operation, node, status, **fields):
        fields = {"request": {}, "answer": {}} | fields
        self.add_event("call", operation=operation, node=node, status=status, **fields)

    def add_poll(self, node, **fields):
        status = {"incarnation": self.incarnations[node], "epoch": self.epochs[node]}
        status["commit_count"] = self.commit_counts[node]
        status["feed_restart_count"] = 0
        fields = {view: {} for view in VIEWS} | status | {"roster_current": True} | fields
        for view in VIEWS:
            self.views[node][view] |= fields[view]
        self.add_event("poll", node=node, **fields)

    def poll_nodes(self):
        for node in NODES:
            self.add_poll(node)

    def add_snapshot(self, **disks):
        empty = {"tokens": {}, "headers": {}, "titles": [], "custody": [], "markers": []}
        self.add_event("snapshot", disks={node: empty | disks.get(node, {}) for node in NODES})
        self.poll_nodes()

    def save_backup(self, node, held_ids=()):
        self.add_event("disk", kind="backup", node=node, counter="kept")
        self.add_event("image", node=node, tokens={}, held_ids=held_ids)

    def lose_disk(self, node, kind="wipe", counter="kept"):
        self.add_event("disk", kind=kind, node=node, counter=counter)
        self.incarnations[node] += counter != "restored"
        self.epochs[node] += 1
        self.add_poll(node, **{view: dict.fromkeys(self.views[node][view]) for view in VIEWS})

    def send_note(self, message_id, destination="b", status=201, **fields):
        note = self.notes[message_id] = {
            "message_id": message_id,
            "destination": destination,
            "digest": message_id,
            "marker": f"#{message_id}",
            "priority": "urgent",
            "ttl_s": 1000,
            "incarnation": self.incarnations["a"],
            "epoch": self.epochs["a"],
            "sequence": len(self.notes) + 1,
        } | fields
        self.add_call("send", "a", status, request=note, answer={"message_id": message_id})
        self.report_state(message_id, "saved")

    def report_state(self, message_id, state, **fields):
        item = self.notes[message_id] | {"state": state, "min_age_s": 0} | fields
        self.add_poll("a", outbox={message_id: item})
        self.poll_nodes()

    def post_note(self, node, message_id, status=200, sha256=None, key=None, **fields):
        payload = self.notes[message_id] | {"kind": "message", "sender": "a"} | fields
        identity = f"{message_id} {payload['kind']}"
        fields = {"key": key or identity, "sha256": sha256 or identity, "payload": payload}
        self.add_event("post", node=node, status=status, **fields)

    def show_note(self, node, message_id, kind="message", **fields):
        note = self.notes[message_id]
        item = note | {
            "kind": kind,
            "message_id": None if kind in ("gap", "elsewhere") else message_id,
            "index": len(self.views[node]["inbox"]) + 1,
            "last_sequence": note["sequence"],
            "sender": "a",
            "sender_status": "enrolled",
            "read": False,
        }
        item |= fields
        self.poll_nodes()
        self.add_poll(node, inbox={f"{self.epochs[node]}/{item['index']}": item})
