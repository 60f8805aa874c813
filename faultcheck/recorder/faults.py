"""Injects and records one fault in each call. Calls may be concurrent."""

import contextlib
import errno
import os
import re
import shutil
import threading
import time

from .node import wait_until
from .topology import DEVICES, DIRECTED_LINKS, PUBLISHER

MAX_FILLER_DRAFT_COUNT = 1000
# A roster entry's field 4: its key, then milliseconds since 1970 in 8 bytes.
SIGNING_DATE_PATTERN = re.compile(rb"\x11(?=(.{8}))", re.DOTALL)


def read_signing_date(roster, start_ms, end_ms):
    """Returns the only signing date in `roster` between `start_ms` and `end_ms`, or raises."""
    dates_ms = {int.from_bytes(value, "big") for value in SIGNING_DATE_PATTERN.findall(roster)}
    (signing_ms,) = (date_ms for date_ms in dates_ms if start_ms <= date_ms <= end_ms)
    return signing_ms


class FaultInjector:
    def __init__(self, cluster):
        self.cluster = cluster
        self.nodes = cluster.nodes
        self.log = cluster.log
        self.node_locks = {name: threading.RLock() for name in DEVICES}
        self.roster_lock = threading.Lock()

    @contextlib.contextmanager
    def record_fault(self, kind, names, is_exclusive=True):
        """Exclusive faults of one node wait for each other."""
        with contextlib.ExitStack() as stack:
            for name in sorted(names) if is_exclusive else []:
                stack.enter_context(self.node_locks[name])
            start = self.log.get_time()
            yield
            self.log.append_event("fault", kind=kind, nodes=names, start=start)

    def impair_links(self, kind, links, duration_s):
        with self.record_fault(kind, links, is_exclusive=False):
            with self.cluster.network.impair_links(kind, links):
                time.sleep(duration_s)

    def stop_webhook(self, duration_s):
        with self.record_fault("webhook_outage", [], is_exclusive=False):
            self.cluster.webhook.outage_count += 1
            time.sleep(duration_s)
            self.cluster.webhook.outage_count -= 1

    def kill_forwarder(self, name):
        with self.record_fault("forwarder_kill", [], is_exclusive=False):
            self.cluster.forwarders[name].kill_process()

    def step_clocks(self, names, offset_s, duration_s):
        with self.record_fault("clock_step", names, is_exclusive=False):
            for name in names:
                self.nodes[name].set_clock_offset(offset_s)
            time.sleep(duration_s)
            for name in names:
                self.nodes[name].set_clock_offset(0)

    def pause_nodes(self, names, duration_s):
        with self.record_fault("pause", names):
            for name in names:
                self.nodes[name].pause_process()
            time.sleep(duration_s)
            for name in names:
                self.nodes[name].resume_process()

    def restart_nodes(self, kind, names, duration_s):
        """`kind` is "kill", or "reboot", after which a node cannot tell how long it was off."""
        with self.record_fault(kind, names):
            running_names = self.cluster.started_names.intersection(names)
            for name in running_names:
                self.nodes[name].kill_process()
                if kind == "reboot":
                    self.nodes[name].change_boot_id()
            time.sleep(duration_s)
            self.cluster.start_nodes(running_names)

    def upgrade_node(self, name):
        with self.record_fault("upgrade", [name]), self.cluster.clients[name].poll_lock:
            self.nodes[name].kill_process()
            self.nodes[name].launcher = self.cluster.launcher
            self.cluster.start_node(name)
            if name in self.cluster.forwarders:
                self.cluster.forwarders[name].kill_process()

    def fill_disk(self, name, duration_s, is_rebooted):
        filler_path = self.nodes[name].disk / "filler"
        with self.record_fault("full_disk", [name]):
            try:
                with open(filler_path, "wb", buffering=0) as filler:
                    while True:
                        filler.write(bytes(1 << 20))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
            # Drafts use up the space that the commit log has already allocated.
            for _ in range(MAX_FILLER_DRAFT_COUNT):
                draft = {"text": os.urandom(8000).hex()}
                if self.nodes[name].call_api("PUT", "/v1/drafts/filler", draft)[0] == 507:
                    break
            time.sleep(duration_s / 2)
            if is_rebooted:
                self.restart_nodes("reboot", [name], 0)
            time.sleep(duration_s / 2)
            filler_path.unlink()

    @contextlib.contextmanager
    def change_disk(self, kind, name, counter="kept"):
        """Isolates and polls the node first, so the record has all that its disk told others."""
        client, node = self.cluster.clients[name], self.nodes[name]
        links = [link for link in DIRECTED_LINKS if name in link]
        with self.record_fault(kind, [name]), client.request_lock, client.poll_lock:
            with self.cluster.network.impair_links("cut", links):
                client.wait_for_poll()
                if kind != "backup":
                    self.cluster.prober.probe_disk(name)
                with node.lock:
                    node.kill_process()
                    yield node
                    self.log.append_event("disk", kind=kind, node=name, counter=counter)
                self.cluster.start_node(name)

    def save_backup(self, name):
        with self.change_disk("backup", name) as node:
            shutil.copytree(node.data_directory, node.home / "backup" / "data")
            shutil.copytree(node.counter_directory, node.home / "backup" / "counter")
            shutil.copytree(node.home / "keys", node.home / "backup" / "keys")

    def lose_disk(self, kind, name, counter):
        """`kind` is "restore" or "wipe"; `counter` is "kept", "lost" or "restored"."""
        backup = self.nodes[name].home / "backup"
        if kind == "restore":
            wait_until(backup.exists, f"{name} has a backup")
        with self.change_disk(kind, name, counter) as node:
            if kind == "restore":
                shutil.rmtree(node.data_directory)
                shutil.copytree(backup / "data", node.data_directory)
            else:
                shutil.rmtree(node.data_directory / "store")
            if counter != "kept":
                shutil.rmtree(node.counter_directory)
            if counter == "restored":
                shutil.copytree(backup / "counter", node.counter_directory)

    def change_roster(self, kind, name, command):
        if kind in ("revoke", "retire", "replace"):
            # The rules for these differ between the releases.
            wait_until(lambda: not self.cluster.list_old_nodes(), "each node is upgraded")
        with self.roster_lock:
            start, start_ms = self.log.get_time(), time.time() * 1000
            self.cluster.run_command("program", *command.split())
            fields = {"kind": kind, "node": name, "end": start}
            if kind == "revoke":
                signing_ms = read_signing_date(self.read_roster(), start_ms, time.time() * 1000)
                fields["signing_time"] = start + (signing_ms - start_ms) / 1000
            self.log.append_event("roster", **fields)

    def read_roster(self):
        return (self.cluster.directory / "program" / "roster.bin").read_bytes()

    def push_roster(self):
        roster = self.read_roster()
        client = self.cluster.clients[PUBLISHER]
        wait_until(
            lambda: client.send_request("push", "PUT", "/v1/roster", roster)[0] == 200,
            f"{PUBLISHER} accepts the roster",
        )

    def edit_device(self, kind, name, command):
        self.change_roster(kind, name, command)
        self.push_roster()

    def enroll_device(self, name, village):
        with self.record_fault("enroll", [name]):
            self.change_roster("enroll", name, f"enroll program {name} --village {village}")
            self.cluster.install_directory(name, name)
            self.cluster.start_node(name)
        self.push_roster()

    def replace_device(self, name):
        self.change_roster("replace", name, f"enroll program {name} --replace")
        with self.change_disk("replace", name, "lost") as node:
            for directory in (node.data_directory, node.counter_directory, node.home / "keys"):
                shutil.rmtree(directory)
            self.cluster.install_directory(name, f"{name}@2")
        self.push_roster()
