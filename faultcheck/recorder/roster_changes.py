"""Changes the roster on laptops that hear of each other only through devices."""

import contextlib
import json
import re
import shutil
import subprocess
import time

from .node import wait_until
from .topology import (
    DELEGATED_LAPTOP,
    IDLE_DEVICE,
    MAIN_LAPTOP,
    RADIO_WORKER,
    REVOKED_REMOTE_WORKER,
)

# No disk loss of a run erases a change from all of these at once.
WITNESSES = ["c1", "c4", "m1"]
# A roster entry's field 4: its key, then milliseconds since 1970 in 8 bytes.
SIGNING_DATE_PATTERN = re.compile(rb"\x11(?=(.{8}))", re.DOTALL)


def read_signing_date(roster, start_ms, end_ms):
    """Returns the only signing date in `roster` between `start_ms` and `end_ms`, or raises."""
    dates_ms = {int.from_bytes(value, "big") for value in SIGNING_DATE_PATTERN.findall(roster)}
    (signing_ms,) = (date_ms for date_ms in dates_ms if start_ms <= date_ms <= end_ms)
    return signing_ms


class RosterEditor:
    def __init__(self, injector):
        self.injector = injector
        self.cluster = injector.cluster
        self.laptops = injector.cluster.laptops
        self.log = injector.log

    def wait_for_upgrades(self):
        """The rules for a withdrawn handset differ between the releases."""
        wait_until(lambda: not self.cluster.list_old_nodes(), "each node is upgraded")

    def sign_change(self, laptop, kind, name, verb, *arguments, **fields):
        if kind in ("revoke", "retire", "replace"):
            self.wait_for_upgrades()
        with laptop.lock:
            start, start_ms = self.log.get_time(), time.time() * 1000
            laptop.run_command(verb, *arguments)
            fields |= {"kind": kind, "node": name, "end": start, "laptop": laptop.home.name}
            if kind == "revoke":
                signing_ms = read_signing_date(laptop.read_roster(), start_ms, time.time() * 1000)
                fields["signing_time"] = start + (signing_ms - start_ms) / 1000
            self.log.append_event("roster", **fields)

    def change_roster(self, laptop_name, delay_s, *change, **fields):
        """The other laptops can sign concurrent changes for at least `delay_s`."""
        laptop = self.laptops[laptop_name]
        self.sign_change(laptop, *change, **fields)
        time.sleep(delay_s)
        laptop.push_roster()

    def edit_field(self, laptop_name, delay_s, name, field, value):
        change = "edit", name, "edit", name, f"--{field}={value}"
        self.change_roster(laptop_name, delay_s, *change, fields={field: value})

    def set_retention(self, laptop_name):
        """The period is shorter than a clock step, and longer than the run."""
        self.laptops[laptop_name].run_command("retention", "--days=1")
        self.laptops[laptop_name].push_roster()

    def sign_enrolment(self, laptop, kind, name, option):
        """Returns the new data directory."""
        if kind == "replace":
            self.wait_for_upgrades()
        with laptop.lock:
            self.sign_change(laptop, kind, name, "enroll", name, option)
            return laptop.take_directory(name)

    def enroll_device(self, laptop_name, name, village):
        laptop = self.laptops[laptop_name]
        with self.injector.record_fault("enroll", [name]):
            directory = self.sign_enrolment(laptop, "enroll", name, f"--village={village}")
            shutil.move(directory, self.cluster.nodes[name].data_directory)
            self.cluster.start_node(name)
        laptop.push_roster()

    def replace_device(self, laptop_names, name):
        """Two laptops each issue a handset. The worker gets a third, which ends that conflict."""
        first, second = laptops = [self.laptops[laptop_name] for laptop_name in laptop_names]
        for laptop in laptops:
            self.sign_enrolment(laptop, "replace", name, "--replace")
        first.push_roster()
        with first.lock:
            roster_file = self.cluster.directory / "merged.bin"
            roster_file.write_bytes(first.read_roster())
        with second.lock:
            with contextlib.suppress(subprocess.CalledProcessError):
                # It exits with status 1 if it reveals a conflict.
                second.run_command("merge", roster_file)
            new_directory = self.sign_enrolment(second, "replace", name, "--replace")
        with self.injector.change_disk("replace", name, "lost") as node:
            for directory in (node.data_directory, node.counter_directory, node.home / "keys"):
                shutil.rmtree(directory)
            shutil.move(new_directory, node.data_directory)
        second.push_roster()

    def restore_laptop(self, laptop_name):
        """Pushes first, since a change that no device has would end with the laptop."""
        laptop = self.laptops[laptop_name]
        with self.injector.record_fault("laptop_restore", [], is_exclusive=False), laptop.lock:
            for device in WITNESSES:
                laptop.push_roster(device)
            laptop.restore_backup(self.cluster.backup_directory)

    def steal_laptop(self):
        """The delegated key signs a last valid change. Then it is revoked, and a thief uses it."""
        main, stolen = self.laptops[MAIN_LAPTOP], self.laptops[DELEGATED_LAPTOP]
        self.sign_change(stolen, "revoke", REVOKED_REMOTE_WORKER, "revoke", REVOKED_REMOTE_WORKER)
        with stolen.lock:
            with main.lock:
                main.run_command("merge", stolen.directory / "roster.bin")
                main.run_command("laptop revoke", DELEGATED_LAPTOP)
            self.log.append_event("theft", enrolled="ghost", revoked=IDLE_DEVICE, renamed="w1")
            stolen.run_command("enroll", "ghost", "--village=north")
            stolen.run_command("revoke", IDLE_DEVICE)
            stolen.run_command("edit", "w1", "--name=ghost")
            with contextlib.suppress(subprocess.CalledProcessError):
                stolen.run_command("push", "-d", self.cluster.nodes[stolen.device].data_directory)
        main.push_roster()

    def merge_laptops(self):
        """Gives one laptop every change, so that its last push can repair the facility's key."""
        main = self.laptops[MAIN_LAPTOP]
        for name, laptop in self.laptops.items():
            if name != DELEGATED_LAPTOP:
                laptop.push_roster(main.device)
        for device in [*WITNESSES, main.device]:
            main.push_roster(device)
        # After a restore each needs a push or two peers, and w1's second peer is retired.
        for name in ("w1", RADIO_WORKER):
            if not self.cluster.clients[name].read_json("/v1/status")["roster_current"]:
                main.push_roster(name)

    def choose_cut(self, name, random):
        """Keeps a random prefix of the library changes of the revoked publisher `name`."""
        laptop = self.laptops[MAIN_LAPTOP]
        changes = json.loads(laptop.run_on_device("cut", name, "--json"))["changes"]
        count, start = random.randint(0, len(changes)), self.log.get_time()
        laptop.run_on_device("cut", name, f"--keep={count}")
        labels = [change["label"] for change in changes[:count]]
        self.log.append_event("cut", node=name, start=start, labels=labels)
