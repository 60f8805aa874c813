"""Runs `vikela inbox --webhook` on some devices, and records what their common receiver gets."""

import hashlib
import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from random import Random

from .event_log import summarize_content
from .network import HOST
from .node import NO_ANSWER, wait_until

# The receiver saves a post before it answers 500 or drops the connection, but not before 503.
STATUS_WEIGHTS = {200: 97, 500: 1, 503: 1, NO_ANSWER: 1}
RESTART_DELAY_S = 1


class PostHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        size_bytes = int(self.headers["Content-Length"])
        content = self.rfile.read(size_bytes)
        if len(content) == size_bytes:
            status = self.server.record_post(self.path[1:], self.headers, content)
            if status != NO_ANSWER:
                self.send_response(status)
                self.send_header("Content-Length", "0")
                self.end_headers()

    def log_message(self, *arguments):
        pass


class WebhookServer(ThreadingHTTPServer):
    def __init__(self, port, log):
        super().__init__((HOST, port), PostHandler)
        self.log = log
        self.random = Random(port)
        self.outage_count = 0
        self.change_time = 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def record_post(self, name, headers, content):
        """Returns the status with which to answer."""
        (status,) = self.random.choices(list(STATUS_WEIGHTS), STATUS_WEIGHTS.values())
        status = 503 if self.outage_count else status
        self.change_time = self.log.get_time()
        self.log.append_event(
            "post",
            node=name,
            status=status,
            key=headers["Idempotency-Key"],
            sha256=hashlib.sha256(content).hexdigest(),
            payload=summarize_content(json.loads(content)),
        )
        return status


class Forwarder:
    def __init__(self, cluster, name):
        self.cluster = cluster
        self.node = cluster.nodes[name]
        self.process = None
        self.is_stopped = threading.Event()
        self.lock = threading.Lock()

    def supervise_process(self):
        """Restarts the command until `stop_process`, and records each exit with its last line."""
        node, log = self.node, self.cluster.log
        wait_until(lambda: node.name in self.cluster.started_names, f"{node.name} is enrolled")
        arguments = [
            *("inbox", f"--data-directory={node.data_directory}", "--follow"),
            f"--cursor={node.home / 'webhook.cursor'}",
            f"--webhook=http://{HOST}:{self.cluster.webhook.server_port}/{node.name}",
        ]
        log_file = node.home / "forwarder.log"
        environment = self.cluster.create_environment()
        while not self.is_stopped.wait(RESTART_DELAY_S):
            start = log.get_time()
            with self.lock, open(log_file, "a") as output:
                if self.is_stopped.is_set():
                    return
                self.process = subprocess.Popen(
                    [node.launcher, *arguments],
                    env=environment,
                    stdout=subprocess.DEVNULL,
                    stderr=output,
                )
            fields = {"node": node.name, "start": start, "status": self.process.wait()}
            log.append_event("exit", **fields, detail=log_file.read_text().splitlines()[-1:])

    def kill_process(self):
        with self.lock:
            if self.process:
                self.process.kill()

    def stop_process(self):
        self.is_stopped.set()
        self.kill_process()
