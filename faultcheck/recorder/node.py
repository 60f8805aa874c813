"""One `vikela node` process, with its own file system, boot id and wall clock."""

import glob
import http.client
import json
import os
import signal
import subprocess
import threading
import time
import uuid
from pathlib import Path

from .channel import create_option
from .network import HOST
from .topology import (
    BILLED_WORKER,
    CHANNEL,
    COPY_LIMIT,
    DEVICES_WITH_SIGNAL,
    HUBS,
    REMOTE_WORKERS,
    STATIONS,
    get_proxy_address,
    list_neighbors,
)

TIMEOUT_S = 120
NO_ANSWER = 0
BILLED_OPTIONS = ["--listening=always-on", "--energy-budget=1000000", "--billed-network"]
BOOT_SCRIPT = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'


def wait_until(condition, description):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT_S} s until {description}")
        time.sleep(0.1)


class Node:
    def __init__(self, name, launcher, output_directory, ports):
        self.name = name
        self.launcher = launcher
        self.new_launcher = launcher
        self.ports = ports
        self.home = output_directory / "nodes" / name
        self.disk = self.home / "disk"
        self.data_directory = self.disk / "data"
        self.counter_directory = self.home / "counter"
        self.network_file = self.home / "network"
        self.process = None
        self.pause_count = 0
        # Held while the process or the disk changes, and during a snapshot.
        self.lock = threading.RLock()
        self.disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", self.disk], check=True)
        self.change_boot_id()
        self.set_clock_offset(0)
        self.write_hosts_file()
        self.network_file.touch()

    def write_hosts_file(self):
        """A device with no signal cannot resolve a hub's name."""
        lines = [f"{HOST} localhost\n"]
        if self.name in DEVICES_WITH_SIGNAL:
            lines += [f"{get_proxy_address(self.name)} {hub}.test\n" for hub in HUBS]
        (self.home / "hosts").write_text("".join(lines))

    def change_boot_id(self):
        (self.home / "boot_id").write_text(f"{uuid.uuid4()}\n")

    def set_clock_offset(self, offset_s):
        (self.home / "offset.new").write_text(f"{offset_s:+d}\n")
        (self.home / "offset.new").replace(self.home / "offset")

    def start_process(self):
        environment = os.environ | {
            "JAVA_OPTS": f"-Xmx64m -XX:TieredStopAtLevel=1 -Djava.io.tmpdir={self.home}"
            f" -Djdk.net.hosts.file={self.home / 'hosts'}",
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME_TIMESTAMP_FILE": str(self.home / "offset"),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
        command = [
            *("unshare", "--mount", "sh", "-c", BOOT_SCRIPT, self.home / "boot_id"),
            *(self.launcher, "node", f"--data-directory={self.data_directory}", f"--bind={HOST}"),
            f"--port={self.ports[self.name, 'radio']}",
            f"--api-port={self.ports[self.name, 'api']}",
            f"--counter-directory={self.counter_directory}",
            f"--key-directory={self.home / 'keys'}",
            f"--copy-limit={COPY_LIMIT}",
            f"--routine-spend={COPY_LIMIT - 2}",
            *(f"--peer={HOST}:{self.ports[self.name, peer]}" for peer in list_neighbors(self.name)),
            *(BILLED_OPTIONS if self.name == BILLED_WORKER else []),
            *([f"--network-file={self.network_file}"] if self.name in REMOTE_WORKERS else []),
        ]
        if self.name in STATIONS and self.launcher == self.new_launcher:
            command.append(create_option(self.ports[self.name, CHANNEL]))
        with self.lock, open(self.home / "node.log", "a") as log:
            self.process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        wait_until(lambda: self.call_api("GET", "/v1/status")[0] == 200, f"{self.name} answers")

    def kill_process(self):
        with self.lock:
            process, self.process = self.process, None
            if process:
                process.kill()
                process.wait()

    def pause_process(self):
        with self.lock:
            self.pause_count += 1
            if self.process:
                self.process.send_signal(signal.SIGSTOP)

    def resume_process(self):
        with self.lock:
            self.pause_count -= 1
            if self.process and self.pause_count == 0:
                self.process.send_signal(signal.SIGCONT)

    def is_stopped(self):
        return not self.process or all(
            "State:\tT" in path.read_text()
            for path in Path(f"/proc/{self.process.pid}/task").glob("*/status")
        )

    def call_api(self, method, path, body=None, headers=None):
        """Returns the status and the JSON or bytes. Raises if the process has exited unasked."""
        process = self.process
        if process and process.poll() is not None and process is self.process:
            raise ChildProcessError(f"{self.name} exited with status {process.returncode}")
        connection = http.client.HTTPConnection(HOST, self.ports[self.name, "api"], TIMEOUT_S)
        try:
            token = (self.data_directory / "api.token").read_text().strip()
            headers = {"Authorization": f"Bearer {token}", **(headers or {})}
            data = json.dumps(body) if isinstance(body, dict) else body
            connection.request(method, path, data, headers)
            response = connection.getresponse()
            content = response.read()
            is_json = "json" in response.headers.get("Content-Type", "")
            return response.status, json.loads(content) if is_json else content
        except (OSError, http.client.HTTPException):
            return NO_ANSWER, None
        finally:
            connection.close()
