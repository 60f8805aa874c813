"""Records the calls to one node, and the changes between its successive listings."""

import json
import subprocess
import threading
import zipfile

from .change_feed import ChangeFeed
from .event_log import summarize_content
from .node import NO_ANSWER, wait_until

# A change of these fields alone is not recorded.
VOLATILE_FIELDS = dict.fromkeys(["age_s", "min_age_s", "recent_receipt_delays_s"])
LOCKED_PATHS = ["/v1/inbox", "/v1/inbox/search", "/v1/changes", "/v1/drafts", "/v1/archive"]


class Client:
    def __init__(self, cluster, name):
        self.cluster = cluster
        self.node = cluster.nodes[name]
        self.log = cluster.log
        self.feed = ChangeFeed(self.read_json)
        self.views = {"inbox": {}, "outbox": {}, "files": {}, "alerts": {}, "feed": {}}
        self.views["roster"] = {}
        # The state of the locked handset at its last export, and the exported inbox and outbox.
        self.last_export = None, None
        self.change_time = 0
        self.request_lock = threading.RLock()
        self.poll_lock = threading.RLock()

    def send_request(self, operation, method, path, body=None, headers=None, **fields):
        with self.request_lock:
            start = self.log.get_time()
            status, answer = self.node.call_api(method, path, body, headers)
            self.record_call(operation, start, status, request=body, answer=answer, **fields)
        return status, answer

    def record_call(self, operation, start, status, **fields):
        fields |= {"operation": operation, "node": self.node.name, "start": start, "status": status}
        self.log.append_event("call", **summarize_content(fields))

    def read_json(self, path):
        start = self.log.get_time()
        status, answer = self.node.call_api("GET", path)
        if status != 200:
            self.record_call("list", start, status, answer=answer)
            raise ConnectionError(f"GET {path} returned {status}")
        return answer

    def read_pages(self, path, field):
        items = []
        while True:
            page = self.read_json(f"{path}?limit=200&after={items[-1]['index'] if items else 0}")
            if not page[field]:
                return items
            items += summarize_content(page[field])

    def read_unlocked_notes(self):
        """Returns the inbox, the outbox and further fields of the poll."""
        has_feed = self.node.name not in self.cluster.list_old_nodes()
        if has_feed:
            self.feed.read_changes()
        inbox = self.read_pages("/v1/inbox", "entries")
        fields = {"is_feed_current": has_feed and not self.feed.read_changes()}
        outbox = self.read_pages("/v1/messages", "messages")
        if self.read_json("/v1/status").get("notes_locked"):
            raise ConnectionError("the handset locked its notes during the poll")
        return inbox, outbox, fields

    def read_locked_notes(self, epoch):
        """As `read_unlocked_notes`, from an export with the programme's key."""
        notes = self.read_pages("/v1/messages", "messages")
        state = epoch, [note | VOLATILE_FIELDS for note in notes]
        if state != self.last_export[0]:
            self.last_export = state, self.export_notes()
        statuses = [self.node.call_api("GET", path)[0] for path in LOCKED_PATHS]
        is_readable = 200 in statuses or any("digest" in note for note in notes)
        # Only a fault changes the epoch, and a restore can end the lock.
        if self.read_json("/v1/status")["epoch"] != epoch:
            raise ConnectionError("the handset restarted during the poll")
        return *self.last_export[1], {"is_locked": True, "is_readable": is_readable}

    def export_notes(self):
        archive_file = self.node.home / "locked.zip"
        archive_file.unlink(missing_ok=True)
        try:
            self.cluster.run_command(
                *("inbox", "-d", self.node.data_directory, "--export", archive_file),
                *("--program-key", self.cluster.backup_directory / "program.key"),
            )
        except subprocess.CalledProcessError as error:
            raise ConnectionError(f"the export exited with status {error.returncode}") from error
        with zipfile.ZipFile(archive_file) as archive:
            logs = [json.loads(archive.read(f"{name}.json")) for name in ("inbox", "outbox")]
        return summarize_content(logs)

    def poll_node(self):
        """Records each changed item, or null for a removed one. Returns False if a call fails."""
        with self.poll_lock:
            start, network, name = self.log.get_time(), self.cluster.network, self.node.name
            traffic = {
                "sent_bytes": network.sent_byte_counts[name],
                "received_bytes": network.received_byte_counts[name],
            }
            try:
                status = self.read_json("/v1/status")
                # A change that the roster lists was in force during the other listings.
                roster = self.read_json("/v1/roster")
                inbox, outbox, poll_fields = (
                    self.read_locked_notes(status["epoch"])
                    if status.get("notes_locked")
                    else self.read_unlocked_notes()
                )
                files = self.read_json("/v1/files?limit=1000")["files"]
                alerts = self.read_json("/v1/alerts")["alerts"]
                status = self.read_json("/v1/status")
            except ConnectionError:
                return False
            views = {
                "inbox": {f"{item['device_epoch']}/{item['index']}": item for item in inbox},
                "outbox": {item["message_id"]: item for item in outbox},
                "files": {item["sha256"]: item for item in files},
                "alerts": {item["alert_id"]: item for item in alerts},
                "feed": self.feed.notes,
                "roster": {item["device_id"]: item for item in roster["devices"]},
            }
            fields = {name: find_changes(self.views[name], views[name]) for name in views}
            if any(fields.values()):
                self.change_time = start
            fields |= {name: status[name] for name in ("incarnation", "epoch", "roster_current")}
            fields["roster_digest"] = status.get("roster_digest")
            fields["commit_count"] = status["storage"]["commit_count"]
            fields |= poll_fields | {"feed_restart_count": self.feed.restart_count}
            if status.get("uplink", {}).get("billed"):
                fields["billed"] = traffic | {"used_bytes": status["uplink"]["used_bytes"]}
            self.log.append_event("poll", node=self.node.name, start=start, **fields)
            self.cluster.prober.request_probes(fields["outbox"].values(), start)
            self.views = views
            return True

    def wait_for_poll(self):
        wait_until(self.poll_node, f"{self.node.name} answers a poll")

    def retry_request(self, *arguments, **fields):
        """Repeats a request until it is answered, and returns the status and the answer."""
        response = []

        def attempt_request():
            response[:] = self.send_request(*arguments, **fields)
            return response[0] != NO_ANSWER

        wait_until(attempt_request, f"{self.node.name} answers a request")
        return response


def find_changes(previous, current):
    return dict.fromkeys(previous.keys() - current.keys()) | {
        key: item
        for key, item in current.items()
        if previous.get(key, {}) | VOLATILE_FIELDS != item | VOLATILE_FIELDS
    }
