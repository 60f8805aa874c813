"""The requests of one device's user, one at a time."""

import base64
import time

from .event_log import summarize_content
from .forms import create_form, create_submission
from .markers import create_body, create_text_body, read_marker
from .onward import choose_referral, draw_onward_request
from .statements import draw_statement
from .topology import (
    DISTRICT_PUBLISHERS,
    FACILITY,
    HUBS,
    PUBLISHER,
    RADIO_WORKER,
    REVOKED_WORKER,
    WORKERS,
    list_links,
    list_neighbors,
)

WORKER_NOTES_PER_S = 1.6
OTHER_NOTES_PER_S = 0.44
MAX_BODY_BYTES = 65536
SHORT_TTLS_S = [3, 8, 20, 40]
LONG_TTL_S = 3 * 86400
ATTACHMENT_SIZES = [600, 8192, 9000, 40_000, 150_000]
TITLE_SIZES = [5000, 300_000, 2_097_153]


class Workload:
    def __init__(self, client, network, random, note_files):
        """`note_files` has the files that wait for an import, by destination."""
        self.client = client
        self.network = network
        self.random = random
        self.note_files = note_files
        self.name = client.node.name
        self.sent_requests = []
        self.last_answer = {}
        self.status_calls = []
        self.onward_calls = []
        self.read_paths = set()
        self.is_handover_open = False
        self.form_count = 0

    def run_requests(self, end_time):
        """Sends notes at Poisson times, and catches up after an outage."""
        if self.name in HUBS:
            return
        is_worker = self.name in WORKERS
        rate = WORKER_NOTES_PER_S if is_worker and self.name != RADIO_WORKER else OTHER_NOTES_PER_S
        publication_scale = {PUBLISHER: 1, REVOKED_WORKER: 0.3}.get(self.name, 0)
        probabilities = {
            self.send_note: 1,
            self.cancel_note: 0.1,
            self.repeat_note: 0.1,
            self.retract_note: 0.4 if self.name == REVOKED_WORKER else 0.02,
            self.decide_note: 0.25,
            self.decide_dispute: 0.4,
            self.delete_sent_note: 0.05,
            self.delete_entry: 0.15,
            self.mark_entry: 0.2,
            self.set_status: 0.25 if is_worker else 1,
            self.repeat_status: 0.1,
            self.send_onward: 0.5,
            self.repeat_onward_request: 0.15,
            self.change_onward_referral: 0.02,
            self.read_attachments: 1,
            self.advance_handover: 0.5 * bool(is_worker and list_neighbors(self.name)),
            self.export_note: 0.04,
            self.import_note: 0.5,
            self.publish_title: 0.2 * (publication_scale or self.name in DISTRICT_PUBLISHERS),
            self.send_alert: 0.1 * publication_scale,
            self.publish_form: 0.12 * (self.name == PUBLISHER),
            self.read_random_answers: 0.3,
            self.fetch_title: 0.1,
        }
        due_time = self.client.log.get_time()
        while (due_time := due_time + self.random.expovariate(rate)) < end_time:
            time.sleep(max(0, due_time - self.client.log.get_time()))
            for operation, probability in probabilities.items():
                if self.random.random() < probability:
                    operation()

    def choose_item(self, view, **fields):
        items = self.client.views[view].values()
        matches = [item for item in items if fields.items() <= item.items()]
        return self.random.choice(matches[-20:]) if matches else None

    def create_content(self, size_bytes, create=create_body):
        return {"body_base64": base64.b64encode(create(self.random, size_bytes)).decode()}

    def create_submission_content(self):
        version = self.random.choice(self.client.cluster.form_versions)
        content = create_submission(self.random, version)
        self.client.log.append_event("submission", version=version, **summarize_content(content))
        return {"body_base64": base64.b64encode(content).decode(), "content_type": "text/xml"}

    def send_note(self):
        random = self.random
        destinations = [name for name in ("clinic", "w1", "w4", "w5", "m1") if name != self.name]
        destinations += ([FACILITY] * 10 + ["clinic"] * 2) * (self.name in WORKERS)
        request = self.create_content(random.randint(1000, 5000)) | {
            "destination": random.choice(destinations),
            "priority": "urgent" if random.random() < 0.2 else "routine",
            "ttl_s": random.choice(SHORT_TTLS_S) if random.random() < 0.3 else LONG_TTL_S,
        }
        if self.name == RADIO_WORKER:
            request |= self.create_content(random.randint(600, 1200), create_text_body)
            request["destination"] = random.choice(["clinic", FACILITY])
            request["priority"] = "urgent" if random.random() < 0.7 else "routine"
        elif random.random() < 0.4:
            size_bytes = MAX_BODY_BYTES if random.random() < 0.02 else random.randint(1000, 5000)
            request |= self.create_content(size_bytes, create_text_body)
        if self.client.cluster.form_versions and random.random() < 0.1:
            request |= self.create_submission_content()
        reply_probability = 0.05 if self.name in WORKERS else 0.4
        correction_probability = 0.2 if self.name == REVOKED_WORKER else 0.06
        entry = self.choose_item("inbox", kind="message")
        if entry and random.random() < reply_probability:
            request["destination"] = entry.get("reply_to", entry["sender"])
            request["in_reply_to"] = entry["message_id"]
        elif random.random() < correction_probability and not self.client.cluster.list_old_nodes():
            note = self.choose_item("outbox", deleted=False)
            if note and "retracts" not in note and note["state"] != "cancelled":
                request |= {"destination": note["destination"], "corrects": note["message_id"]}
        if random.random() < 0.12:
            request["attachments"] = [
                self.create_content(random.choice(ATTACHMENT_SIZES)) | {"name": f"{index}.jpg"}
                for index in range(random.randint(1, 3))
            ]
        self.sent_requests.append(request)
        self.last_answer = self.post_note(request)

    def send_urgent_note(self, destination):
        request = {"destination": destination, "priority": "urgent", "ttl_s": LONG_TTL_S}
        return self.post_note(self.create_content(1000, create_text_body) | request)

    def post_note(self, request):
        headers = {"Idempotency-Key": read_marker(base64.b64decode(request["body_base64"]))}
        return self.client.retry_request("send", "POST", "/v1/messages", request, headers)[1]

    def repeat_note(self):
        self.post_note(self.random.choice(self.sent_requests[-30:]))

    def call_note(self, operation, method, note, suffix="", body=None):
        path = f"/v1/messages/{note['message_id']}{suffix}"
        return self.client.send_request(operation, method, path, body, id=note["message_id"])

    def cancel_note(self):
        if "message_id" in self.last_answer:
            self.call_note("cancel", "POST", self.last_answer, "/cancel")

    def retract_note(self):
        if note := self.choose_item("outbox"):
            self.post_retraction(note)

    def post_retraction(self, note):
        reason = create_body(self.random, 16).decode()
        self.call_note("retract", "POST", note, "/retract", {"reason": reason})

    def delete_sent_note(self):
        if note := self.choose_item("outbox"):
            self.call_note("delete_sent", "DELETE", note)

    def call_entry(self, operation, method, entry, body=None, suffix="", **fields):
        path = f"/v1/inbox/{entry['index']}{suffix}?device_epoch={entry['device_epoch']}"
        fields["id"] = entry["message_id"]
        return self.client.send_request(operation, method, path, body, **fields)

    def delete_entry(self):
        """Isolates the node for half of the entries whose attachment could arrive unseen."""
        entry = self.choose_item("inbox", kind="message")
        states = [item["state"] for item in entry.get("attachments", [])] if entry else []
        if "pending" in states and entry["index"] % 2 == 0:
            with self.network.impair_links("cut", list_links(self.name)):
                # The first poll lets the node process the frames that it has already received.
                self.client.wait_for_poll()
                self.client.wait_for_poll()
                self.call_entry("delete_entry", "DELETE", entry, is_isolated=True)
        elif entry:
            self.call_entry("delete_entry", "DELETE", entry)

    def mark_entry(self):
        if entry := self.choose_item("inbox", kind="message"):
            self.call_entry("mark", "PATCH", entry, {"read": True})

    def set_status(self):
        """Half of the statements concern a few notes, so that members make concurrent ones."""
        entries = [e for e in self.client.views["inbox"].values() if e["kind"] == "message"]
        entries = [entry for entry in entries if "retracts" not in entry]
        if entries and self.name not in self.client.cluster.list_old_nodes():
            frequent = [entry for entry in entries if entry["message_id"].endswith("0")]
            entries = frequent[-3:] if frequent and self.random.random() < 0.5 else entries[-20:]
            entry = self.random.choice(entries)
            key = str(self.random.getrandbits(64))
            self.status_calls.append((entry, draw_statement(self.random, entry), key))
            self.post_status(*self.status_calls[-1])

    def post_status(self, entry, request, key):
        headers = {"Idempotency-Key": key}
        self.call_entry("set_status", "POST", entry, request, "/status", headers=headers)

    def repeat_status(self):
        entry, request, key = self.random.choice(self.status_calls[-5:] or [({}, None, None)])
        if f"{entry.get('device_epoch')}/{entry.get('index')}" in self.client.views["inbox"]:
            self.post_status(entry, request, key)

    def send_onward(self):
        entry = choose_referral(self.random, self.client.views["inbox"].values())
        # The listing is older than the previous call.
        if entry and all(
            entry["message_id"] != call[0]["message_id"] for call in self.onward_calls
        ):
            if not self.client.cluster.list_old_nodes():
                key = str(self.random.getrandbits(64))
                self.onward_calls.append((entry, draw_onward_request(self.random, entry), key))
                self.post_onward_request(*self.onward_calls[-1])

    def post_onward_request(self, entry, request, key):
        fields = {"headers": {"Idempotency-Key": key}, "key": key}
        if self.call_entry("send_onward", "POST", entry, request, "/onward", **fields)[0] == 201:
            self.client.cluster.onward_referral_ids.add(entry["message_id"])

    def repeat_onward_request(self):
        entry, request, key = self.random.choice(self.onward_calls[-5:] or [({}, None, None)])
        if f"{entry.get('device_epoch')}/{entry.get('index')}" in self.client.views["inbox"]:
            self.post_onward_request(entry, request, key)

    def change_onward_referral(self):
        notes = [
            note
            for note in self.client.views["outbox"].values()
            if note["message_id"] in self.client.cluster.onward_referral_ids
            if not note.get("deleted") and "retracted_by" not in note and "retracts" not in note
        ]
        if notes and self.random.random() < 0.6:
            self.post_retraction(self.random.choice(notes))
        elif notes:
            note = self.random.choice(notes)
            request = {"destination": note["destination"], "corrects": note["message_id"]}
            request |= {"priority": note["priority"], "ttl_s": LONG_TTL_S}
            self.post_note(self.create_content(1000) | request)

    def decide_note(self):
        entry = self.choose_item("inbox", kind="quarantined")
        if entry and "accepted_as" not in entry and "retracts" not in entry:
            is_rejected = entry["sender_status"] == "revoked" and self.random.random() < 0.25
            action = "reject" if is_rejected else "accept"
            self.call_entry(action, "POST", entry, suffix=f"/{action}")

    def decide_dispute(self):
        entries = [entry for entry in self.client.views["inbox"].values() if "disputed_by" in entry]
        if entries:
            entry, action = self.random.choice(entries), self.random.choice(["accept", "reject"])
            self.call_entry(f"{action}_retraction", "POST", entry, suffix=f"/{action}-retraction")

    def read_attachments(self):
        for entry in self.client.views["inbox"].values():
            for attachment in entry.get("attachments", []):
                path = attachment.get("content_path")
                if path and path not in self.read_paths:
                    self.read_paths.add(path)
                    fields = {"id": entry["message_id"], "sha256": attachment["sha256"]}
                    self.client.send_request("read_attachment", "GET", path, **fields)

    def advance_handover(self):
        if self.is_handover_open:
            status, answer = self.client.send_request("read_handover", "GET", "/v1/handover")
        else:
            body = {"device_id": self.random.choice(list_neighbors(self.name))}
            status, answer = self.client.send_request("handover", "PUT", "/v1/handover", body)
        self.is_handover_open = status == 200 and answer["state"] in ("connecting", "transferring")

    def export_note(self):
        note = self.choose_item("outbox", state="saved")
        if note and self.call_note("export", "POST", note, "/export")[0] == 200:
            status, content = self.call_note("export", "GET", note, "/export/content")
            if status == 200:
                receivers = (
                    ["m1", "m2"] if note["destination"] == FACILITY else [note["destination"]]
                )
                self.note_files[self.random.choice(receivers)].append((note["message_id"], content))

    def import_note(self):
        if self.note_files[self.name]:
            message_id, content = self.note_files[self.name].pop(0)
            self.client.send_request("import", "POST", "/v1/inbox/import", content, id=message_id)

    def publish_title(self):
        content = create_body(self.random, self.random.choice(TITLE_SIZES))
        path = f"/v1/files?name={read_marker(content)[1:]}.bin"
        self.client.send_request("publish", "POST", path, content)

    def publish_form(self):
        """Each version replaces the last, so a later member can get its labels only by a copy."""
        self.form_count += 1
        path, form = "/v1/files?name=referral.xml&assigned_to=everyone", create_form(
            self.form_count
        )
        if self.client.send_request("publish_form", "POST", path, form)[0] == 201:
            self.client.cluster.form_versions.append(self.form_count)

    def read_answers(self, entry, **fields):
        self.call_entry("read_answers", "GET", entry, suffix="/answers", **fields)

    def read_random_answers(self):
        if entry := self.choose_item("inbox", kind="message", content_type="text/xml"):
            self.read_answers(entry)

    def read_final_answers(self):
        for entry in self.client.views["inbox"].values():
            if (entry["kind"], entry.get("content_type")) == ("message", "text/xml"):
                self.read_answers(entry, is_final=True)

    def send_alert(self):
        request = {"text": create_body(self.random, 16).decode(), "assigned_to": "everyone"}
        self.client.send_request("alert", "POST", "/v1/alerts", request)

    def fetch_title(self):
        if title := self.choose_item("files"):
            path, fields = f"/v1/files/{title['sha256']}", {"sha256": title["sha256"]}
            self.client.send_request("request_title", "PUT", f"{path}/request", {}, **fields)
            self.client.send_request("read_title", "GET", f"{path}/content", **fields)
