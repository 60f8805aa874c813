"""The programme, its nodes with their clients, and the network between them."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from . import topology
from .client import Client
from .event_log import EventLog
from .forwarders import Forwarder, WebhookServer
from .network import Network
from .node import Node
from .probes import AttachmentProber


class Cluster:
    def __init__(self, launcher, old_launcher, output_directory, first_port):
        """The programme and its first nodes start with `old_launcher`."""
        self.launcher = launcher
        self.old_launcher = old_launcher
        self.directory = output_directory
        ports = topology.allocate_ports(first_port)
        self.network = Network(ports)
        self.nodes = {
            name: Node(name, launcher, self.directory, ports) for name in topology.DEVICES
        }
        self.log = EventLog(self.directory / "record.jsonl")
        self.prober = AttachmentProber(self.nodes, self.log)
        self.clients = {name: Client(self, name) for name in topology.DEVICES}
        self.webhook = WebhookServer(ports["webhook"], self.log)
        self.forwarders = {name: Forwarder(self, name) for name in topology.FORWARDERS}
        self.started_names = set()

    def create_environment(self):
        return os.environ | {
            "XDG_STATE_HOME": str(self.directory.resolve() / "state"),
            "JAVA_OPTS": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC",
        }

    def run_command(self, *arguments, launcher=None):
        command = [launcher or self.launcher, *arguments]
        return subprocess.check_output(command, cwd=self.directory, env=self.create_environment())

    def create_program(self):
        rows = {
            name: [
                name,
                village,
                topology.FACILITY if name in topology.INITIAL_MEMBERS else "",
                "yes" if name == topology.PUBLISHER else "no",
            ]
            for village, names in topology.VILLAGES.items()
            for name in names
            if name != topology.LATE_DEVICE
        }
        lines = ["device_id,village,facility,publisher", *map(",".join, rows.values())]
        (self.directory / "register.csv").write_text("\n".join(lines))
        self.run_command(
            "program", "init", "program", "--csv", "register.csv", launcher=self.old_launcher
        )
        for name in rows:
            self.nodes[name].launcher = self.old_launcher
            self.install_directory(name, name)
        self.start_nodes(rows)

    def list_old_nodes(self):
        return [name for name, node in self.nodes.items() if node.launcher != self.launcher]

    def install_directory(self, name, directory_name):
        source = self.directory / "program" / "devices" / directory_name
        shutil.move(source, self.nodes[name].data_directory)

    def start_node(self, name):
        self.nodes[name].start_process()
        self.clients[name].wait_for_poll()
        self.started_names.add(name)

    def start_nodes(self, names):
        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(self.start_node, names))
