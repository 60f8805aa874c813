"""Records the calls to one node, and the changes between its successive listings."""

import threading

from .event_log import summarize_content
from .node import NO_ANSWER, wait_until

# A change of these fields alone is not recorded.
VOLATILE_FIELDS = dict.fromkeys(["age_s", "min_age_s", "recent_receipt_delays_s"])


class Client:
    def __init__(self, node, log, prober):
        self.node = node
        self.log = log
        self.prober = prober
        self.views = {"inbox": {}, "outbox": {}, "files": {}, "alerts": {}}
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

    def poll_node(self):
        """Records each changed item, or null for a removed one. Returns False if a call fails."""
        with self.poll_lock:
            start = self.log.get_time()
            try:
                inbox = self.read_pages("/v1/inbox", "entries")
                outbox = self.read_pages("/v1/messages", "messages")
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
            }
            fields = {name: find_changes(self.views[name], views[name]) for name in views}
            if any(fields.values()):
                self.change_time = start
            fields |= {name: status[name] for name in ("incarnation", "epoch", "roster_current")}
            fields["commit_count"] = status["storage"]["commit_count"]
            self.log.append_event("poll", node=self.node.name, start=start, **fields)
            self.prober.request_probes(fields["outbox"].values(), start)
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
