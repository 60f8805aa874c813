"""Injects and records one fault in each call. Calls may be concurrent."""

import contextlib
import errno
import os
import shutil
import threading
import time

from .node import wait_until
from .topology import DEVICES, DIRECTED_UPLINKS, list_links

MAX_FILLER_DRAFT_COUNT = 1000


class FaultInjector:
    def __init__(self, cluster):
        self.cluster = cluster
        self.nodes = cluster.nodes
        self.log = cluster.log
        self.node_locks = {name: threading.RLock() for name in DEVICES}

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

    def end_signal(self, name, duration_s):
        """The node sees its network go, and its hubs see nothing."""
        links = [link for link in DIRECTED_UPLINKS if name in link]
        with self.record_fault("no_signal", [name]):
            with self.cluster.network.impair_links("dropped", links):
                self.nodes[name].network_file.unlink()
                time.sleep(duration_s)
                self.nodes[name].network_file.touch()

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
        with self.record_fault(kind, [name]), client.request_lock, client.poll_lock:
            with self.cluster.network.impair_links("cut", list_links(name)):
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
