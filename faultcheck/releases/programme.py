"""A programme directory and its `vikela node` processes on loopback, each of any release."""

import base64
import contextlib
import http.client
import json
import os
import re
import subprocess
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TIMEOUT_S = 90
YEAR_S = 365 * 86400


def wait_until(condition, description, timeout_s=TIMEOUT_S):
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s until {description}")
        time.sleep(0.1)
    return result


def encode_base64(content):
    return base64.b64encode(content).decode()


def read_release(launcher):
    """Returns the launcher's version, such as (0, 5, 0)."""
    output = subprocess.check_output([launcher, "--version"], text=True)
    return tuple(map(int, re.search(r"(\d+)\.(\d+)\.(\d+)", output).groups()))


class Programme:
    """Keeps keys, counters and the laptop's state under `directory`, beside the programme."""

    def __init__(self, directory, launcher):
        self.directory = Path(directory).resolve()
        self.launcher = launcher
        self.nodes = []

    def create_environment(self, laptop="laptop"):
        return os.environ | {
            "JAVA_OPTS": "-Xmx128m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC",
            "XDG_STATE_HOME": str(self.directory / laptop),
            "XDG_DATA_HOME": str(self.directory / laptop),
        }

    def run_command(self, *arguments, launcher=None, laptop="laptop", check=True):
        result = subprocess.run(
            [launcher or self.launcher, *map(str, arguments)],
            cwd=self.directory,
            env=self.create_environment(laptop),
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
        )
        if check and result.returncode:
            raise ChildProcessError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def create_node(self, name, launcher=None):
        """`name` is that of the data directory, such as `juma@2`."""
        self.nodes.append(Node(self, name, launcher or self.launcher))
        return self.nodes[-1]

    def push_roster(self, node):
        self.run_command("program", "push", "program", "-d", node.data_directory)

    @contextlib.contextmanager
    def connect_nodes(self, *nodes):
        """Runs `nodes`, each in range of all the others, and no other node."""
        try:
            for count, node in enumerate(nodes):
                node.start_process(nodes[:count])
            yield
        finally:
            with ThreadPoolExecutor() as executor:
                list(executor.map(Node.stop_process, nodes))


class Node:
    def __init__(self, programme, name, launcher):
        self.programme = programme
        self.name = name
        self.device_id = name.partition("@")[0]
        self.launcher = launcher
        self.data_directory = programme.directory / "program" / "devices" / name
        self.log_file = programme.directory / f"{name}.log"
        self.options = []
        self.process = None
        self.peer_port = None

    def start_process(self, peers=()):
        command = [
            *(self.launcher, "node", "-d", self.data_directory, "--bind=127.0.0.1"),
            *("--port=0", "--api-port=0", "--listening=always-on", "--energy-budget=1000000"),
            f"--counter-directory={self.programme.directory / 'program' / 'counters'}",
            *(f"--peer=127.0.0.1:{peer.peer_port}" for peer in peers),
            *self.options,
        ]
        with open(self.log_file, "w") as log:
            self.process = subprocess.Popen(
                command, env=self.programme.create_environment(), stdout=log, stderr=log
            )
        self.peer_port = wait_until(self.find_peer_port, f"{self.name} starts")

    def find_peer_port(self):
        log = self.log_file.read_text()
        if self.process.poll() is not None:
            raise ChildProcessError(f"{self.name} exited: {log}")
        match = re.search(r"Peers:.*?port (\d+)", log)
        return match and match.group(1)

    def stop_process(self):
        process, self.process = self.process, None
        if process:
            process.terminate()
            process.wait(TIMEOUT_S)

    def call_api(self, method, path, body=None, headers=None):
        """Returns the JSON or bytes of the answer, and raises unless it is a success."""
        url = urllib.parse.urlsplit((self.data_directory / "api.url").read_text().strip())
        token = (self.data_directory / "api.token").read_text().strip()
        data = json.dumps(body) if isinstance(body, dict) else body
        with contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=TIMEOUT_S)) as link:
            link.request(method, path, data, {"Authorization": f"Bearer {token}"} | (headers or {}))
            response = link.getresponse()
            content = response.read()
        if response.status >= 300:
            raise ConnectionError(f"{self.name}: {method} {path}: {response.status} {content}")
        is_json = "json" in response.headers.get("Content-Type", "")
        return json.loads(content) if is_json else content

    def read_json(self, path):
        return self.call_api("GET", path)

    def list_inbox(self):
        return self.read_json("/v1/inbox?limit=200")["entries"]

    def send_note(self, destination, text, photo=None, key=None, **fields):
        """Saves an urgent note that lives for a year, and returns its id."""
        body = {"destination": destination, "body_base64": encode_base64(text.encode())}
        body |= {"priority": "urgent", "ttl_s": YEAR_S} | fields
        if photo:
            attachment = {"name": "photo.jpg", "content_type": "image/jpeg"}
            body["attachments"] = [attachment | {"body_base64": encode_base64(photo)}]
        headers = {"Idempotency-Key": key} if key else {}
        return self.call_api("POST", "/v1/messages", body, headers)["message_id"]

    def retract_note(self, message_id):
        path = f"/v1/messages/{message_id}/retract"
        return self.call_api("POST", path, {"reason": "Wrong patient"})["retracted_by"]

    def find_entry(self, message_id):
        """Returns the last inbox entry of a note, or None."""
        entries = [entry for entry in self.list_inbox() if entry.get("message_id") == message_id]
        return entries[-1] if entries else None

    def wait_for_entry(self, message_id, **expected):
        """Returns the entry once it has its attachments and the `expected` fields."""

        def find_expected_entry():
            entry = self.find_entry(message_id)
            is_whole = entry and not entry.get("attachments_pending")
            return is_whole and expected.items() <= entry.items() and entry

        return wait_until(find_expected_entry, f"{self.name} lists {message_id} with {expected}")

    def wait_for_fields(self, path, **expected):
        wait_until(
            lambda: expected.items() <= self.read_json(path).items(),
            f"{path} of {self.name} has {expected}",
        )

    def hand_over_notes(self, carrier):
        self.call_api("PUT", "/v1/handover", {"device_id": carrier.device_id})
        wait_until(
            lambda: self.read_json("/v1/handover")["state"].endswith("complete"),
            f"{self.name} has handed over to {carrier.name}",
        )

    def publish_file(self, name, content, **query):
        """Returns the title's SHA-256."""
        path = "/v1/files?" + urllib.parse.urlencode({"name": name} | query)
        return self.call_api("POST", path, content)["sha256"]

    def wait_for_title(self, sha256):
        wait_until(
            lambda: sha256 in [title["sha256"] for title in self.read_json("/v1/files")["files"]],
            f"{self.name} lists the title {sha256}",
        )

    def fetch_file(self, sha256):
        self.wait_for_title(sha256)
        self.call_api("PUT", f"/v1/files/{sha256}/request", {})
        self.wait_for_fields(f"/v1/files/{sha256}", state="complete")
        return self.read_json(f"/v1/files/{sha256}/content")
