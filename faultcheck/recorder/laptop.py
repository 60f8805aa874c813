"""One copy of the programme, with its own account, and the device to which it pushes."""

import contextlib
import shutil
import subprocess
import tempfile
import threading

from .node import wait_until

BACKUP_FILES = ["program.key", "roster.bin"]


class Laptop:
    def __init__(self, cluster, name, device):
        self.cluster = cluster
        self.device = device
        self.home = cluster.directory / "laptops" / name
        self.directory = self.home / "program"
        self.lock = threading.RLock()
        self.home.mkdir(parents=True)

    def run_command(self, verb, *arguments, launcher=None):
        """Runs `vikela program VERB DIRECTORY ARGUMENTS`, and returns its output."""
        command = ["program", *verb.split(), self.directory, *arguments]
        with self.lock:
            return self.cluster.run_command(*command, launcher=launcher, home=self.home)

    def run_on_device(self, verb, *arguments, device=None):
        """Repeats the command until the device's node accepts it, and returns its output."""
        node, outputs = self.cluster.nodes[device or self.device], []

        def attempt_command():
            with contextlib.suppress(subprocess.CalledProcessError):
                outputs.append(self.run_command(verb, *arguments, "-d", node.data_directory))
            return outputs

        wait_until(attempt_command, f"{node.name} accepts `{verb}` from {self.home.name}")
        return outputs[0]

    def push_roster(self, device=None):
        self.run_on_device("push", device=device)

    def read_roster(self):
        return (self.directory / "roster.bin").read_bytes()

    def take_directory(self, name):
        """Moves the new data directory of `name` off the laptop, and returns its path."""
        sources = (self.directory / "devices").iterdir()
        (source,) = (path for path in sources if path.name.partition("@")[0] == name)
        return shutil.move(source, tempfile.mkdtemp(dir=self.cluster.directory))

    def save_backup(self, backup_directory):
        backup_directory.mkdir()
        for file_name in BACKUP_FILES:
            shutil.copy(self.directory / file_name, backup_directory)

    def restore_backup(self, backup_directory):
        """Nothing else of the laptop survives."""
        with self.lock:
            shutil.rmtree(self.home)
            shutil.copytree(backup_directory, self.directory)
