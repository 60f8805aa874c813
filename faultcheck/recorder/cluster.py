"""The programme, its nodes with their clients, and the network between them."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from . import topology
from .channel import Channel
from .client import Client
from .event_log import EventLog
from .forwarders import Forwarder, WebhookServer
from .laptop import Laptop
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
        self.channel = Channel(self.network, self.log)
        self.prober = AttachmentProber(self.nodes, self.log)
        self.clients = {name: Client(self, name) for name in topology.DEVICES}
        self.webhook = WebhookServer(ports["webhook"], self.log)
        self.forwarders = {name: Forwarder(self, name) for name in topology.FORWARDERS}
        self.started_names = set()
        self.form_versions = []
        self.onward_referral_ids = set()
        self.laptops = {
            name: Laptop(self, name, device) for name, device in topology.LAPTOP_DEVICES.items()
        }
        self.backup_directory = self.directory / "backup"

    def create_environment(self, home=None):
        return os.environ | {
            "XDG_STATE_HOME": str((home or self.directory) / "state"),
            "JAVA_OPTS": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC",
        }

    def run_command(self, *arguments, launcher=None, home=None):
        command = [launcher or self.launcher, *arguments]
        return subprocess.check_output(
            command, cwd=self.directory, env=self.create_environment(home)
        )

    def create_program(self):
        publishers = [topology.PUBLISHER, topology.REVOKED_WORKER, *topology.DISTRICT_PUBLISHERS]
        rows = {
            name: [
                name,
                village,
                topology.FACILITY if name in topology.INITIAL_MEMBERS else "",
                "yes" if name in publishers else "no",
                topology.DISTRICTS.get(name, ""),
            ]
            for village, names in topology.VILLAGES.items()
            for name in names
            if name != topology.LATE_DEVICE and name in topology.LOCAL_DEVICES
        }
        table = ["device_id village facility publisher district".split(), *rows.values()]
        laptop, is_old = self.laptops[topology.MAIN_LAPTOP], self.old_launcher != self.launcher
        # Release 0.5.0 has no districts, so its nodes learn theirs from the first push.
        self.write_register([row[:-1] for row in table] if is_old else table)
        laptop.run_command("init", "--csv=register.csv", launcher=self.old_launcher)
        if is_old:
            self.write_register(table)
            laptop.run_command("sync", "--csv=register.csv", "--apply")
        for name in rows:
            self.nodes[name].launcher = self.old_launcher
        self.enroll_remote_devices(laptop)
        self.create_other_laptops(laptop)
        names = [*rows, *topology.REMOTE_DEVICES]
        for name in names:
            shutil.move(laptop.take_directory(name), self.nodes[name].data_directory)
        self.start_nodes(names)

    def write_register(self, table):
        (self.directory / "register.csv").write_text("\n".join(map(",".join, table)))

    def enroll_remote_devices(self, laptop):
        """The workers come last, since only their first roster can tell them of the hubs."""
        laptop.run_command("enroll", *topology.HUBS, "--village=cloud")
        district_option = f"--district={topology.TEAM_DISTRICT}"
        laptop.run_command("enroll", topology.IDLE_DEVICE, "--village=cloud", district_option)
        for hub in topology.HUBS:
            laptop.run_command("hub add", hub, f"{hub}.test:{self.network.ports[hub, 'proxy']}")
        laptop.run_command("data-budget", f"--megabytes={topology.BUDGET_MEGABYTES}")
        for name in topology.REMOTE_WORKERS:
            district_option = f"--district={topology.DISTRICTS[name]}"
            laptop.run_command("enroll", name, "--village=east", district_option)

    def create_other_laptops(self, main_laptop):
        directory = self.laptops[topology.DELEGATED_LAPTOP].directory
        options = f"--district={topology.TEAM_DISTRICT}", f"--to={directory}"
        main_laptop.run_command("laptop add", topology.DELEGATED_LAPTOP, *options)
        main_laptop.save_backup(self.backup_directory)
        self.laptops["spare"].restore_backup(self.backup_directory)

    def list_old_nodes(self):
        return [name for name, node in self.nodes.items() if node.launcher != self.launcher]

    def start_node(self, name):
        self.nodes[name].start_process()
        self.clients[name].wait_for_poll()
        self.started_names.add(name)

    def start_nodes(self, names):
        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(self.start_node, names))
