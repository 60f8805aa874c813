"""Checks that nodes of an earlier release and of this version work together on loopback.

Each device id ends in `old` or `new`. Only the nodes of one step run, so an item that arrives has
passed through that step's carrier. The exit status is 1 if a check fails.
"""

import argparse
import hashlib
import itertools
import random
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from .programme import Programme, encode_base64, wait_until

AGES = ("old", "new")
ROLES = ("worker", "carrier", "clinic", "nurse", "stolen", "editor")
FACILITY = "maseno"
PHOTO = random.Random(1).randbytes(20_000)
# A sender compresses it for a destination that can read that.
REFERRAL = "Fever of 39.5 °C and a cough for three days. Homa na kikohozi. " * 30


def require(condition, description):
    if not condition:
        raise AssertionError(description)


class MixedFleet:
    def __init__(self, directory, launchers):
        self.launchers = launchers
        self.programme = Programme(directory, launchers["old"])
        self.connect_nodes = self.programme.connect_nodes
        names = [f"{role}-{age}" for role in ROLES for age in AGES]
        publishers = [f"--publisher={role}-{age}" for role in ("clinic", "editor") for age in AGES]
        members = [f"nurse-{age}" for age in AGES]
        self.programme.run_command("program", "init", "program", *names, *publishers)
        self.programme.run_command("program", "facility", "create", "program", FACILITY, *members)
        # For each role: its node of each age.
        self.workers, self.carriers, self.clinics, self.nurses, self.stolen, self.editors = (
            {age: self.programme.create_node(f"{role}-{age}", launchers[age]) for age in AGES}
            for role in ROLES
        )
        with self.connect_nodes(*self.programme.nodes):
            self.programme.push_roster(self.clinics["old"])
            self.wait_for_roster(self.clinics["old"], self.programme.nodes)

    def list_checks(self):
        """Returns each check with its arguments. The last ones change the fleet for good."""
        checks = [(self.check_direct_notes,)]
        checks += [(self.check_carried_notes, age) for age in AGES]
        checks += [(self.check_carried_status, age) for age in AGES]
        checks += [(self.check_statuses_of_old_nodes,)]
        checks += [(self.check_carried_titles, *ages) for ages in itertools.product(AGES, AGES)]
        checks += [(self.check_retraction_at_other_member, age) for age in AGES]
        checks += [(self.check_onward_referral, age) for age in AGES]
        checks += [(self.check_key_rotation,), (self.check_cut,)]
        checks += [(self.check_revocation, age) for age in AGES]
        checks += [(self.check_other_laptops,), (self.check_districts,)]
        return checks + [(self.check_upgrade,)]

    def check_direct_notes(self):
        with self.connect_nodes(*self.workers.values(), *self.clinics.values()):
            for worker, clinic in itertools.product(self.workers.values(), self.clinics.values()):
                self.exchange_notes(worker, clinic)

    def check_carried_notes(self, carrier_age):
        carrier = self.carriers[carrier_age]
        # The facility's notes reach the member of the other age.
        receivers = {clinic.device_id: clinic for clinic in self.clinics.values()}
        receivers[FACILITY] = self.nurses[get_other_age(carrier_age)]
        sent_ids = {}
        for worker in self.workers.values():
            with self.connect_nodes(carrier, worker):
                for address in receivers:
                    sent_ids[worker, address] = self.send_referrals(worker, address)
                worker.hand_over_notes(carrier)
        for address, receiver in receivers.items():
            with self.connect_nodes(carrier, receiver):
                for worker in self.workers.values():
                    self.verify_referrals(receiver, sent_ids[worker, address])
                # Its receipt follows those of the referrals.
                probe = carrier.send_note(receiver.device_id, "probe", PHOTO)
                self.verify_receipts(carrier, [probe])
        for worker in self.workers.values():
            with self.connect_nodes(carrier, worker):
                for address in receivers:
                    self.verify_receipts(worker, sent_ids[worker, address])
                for message_id in sent_ids[worker, FACILITY]:
                    replication = worker.read_json(f"/v1/messages/{message_id}")["replication"]
                    require(replication == "pending", f"one member's note is {replication}")

    def check_carried_status(self, carrier_age):
        worker, clinic = self.workers["new"], self.clinics["new"]
        carrier = self.carriers[carrier_age]
        with self.connect_nodes(worker, clinic):
            message_id = worker.send_note(clinic.device_id, REFERRAL)
            wait_for_state(worker, f"/v1/messages/{message_id}", "unseen")
        with self.connect_nodes(clinic, carrier):
            set_status(clinic, message_id, "completed", instructions=REFERRAL[:999])
            # The worker is in range of the carrier alone.
            worker.start_process([carrier])
            try:
                status = wait_for_state(worker, f"/v1/messages/{message_id}", "completed")
            finally:
                worker.stop_process()
            instructions = status["statements"][-1]["instructions"]
            require(instructions == REFERRAL[:999].strip(), f"the instructions are {instructions}")
            require(not carrier.find_entry(message_id), "the carrier lists no entry")

    def check_statuses_of_old_nodes(self):
        """An old node gives and gets no status, but an old member's mark counts as handling."""
        new_worker, old_worker = self.workers["new"], self.workers["old"]
        with self.connect_nodes(new_worker, old_worker, *self.clinics.values()):
            message_id = new_worker.send_note(self.clinics["old"].device_id, REFERRAL)
            self.verify_receipts(new_worker, [message_id])
            note = new_worker.read_json(f"/v1/messages/{message_id}")
            require("status" not in note, f"{note} has no status")
            message_id = old_worker.send_note(self.clinics["new"].device_id, REFERRAL)
            set_status(self.clinics["new"], message_id, "arrived")
            expected_count = len(old_worker.list_inbox()) + 1
            old_worker.wait_for_entry(self.clinics["new"].send_note(old_worker.device_id, REFERRAL))
            require(len(old_worker.list_inbox()) == expected_count, "a status makes no entry")
        with self.connect_nodes(new_worker, self.nurses["old"]):
            message_id = new_worker.send_note(FACILITY, REFERRAL)
            index = self.nurses["old"].wait_for_entry(message_id)["index"]
            self.nurses["old"].call_api("PATCH", f"/v1/inbox/{index}", {"read": True})
        with self.connect_nodes(new_worker, *self.nurses.values()):
            wait_for_state(new_worker, f"/v1/messages/{message_id}", "handled")
            set_status(self.nurses["new"], message_id, "accepted")
            wait_for_state(new_worker, f"/v1/messages/{message_id}", "accepted")

    def check_carried_titles(self, publisher_age, carrier_age):
        """Covers an update of the app, an alert and the withdrawal of both."""
        publisher, carrier = self.clinics[publisher_age], self.carriers[carrier_age]
        label = f"{publisher_age}-{carrier_age}"
        content = random.Random(label).randbytes(3_000_000)
        with self.connect_nodes(publisher, carrier):
            sha256 = publisher.publish_file(f"vikela-{label}.apk", content)
            alert = {"text": label, "assigned_to": "everyone"}
            alert_id = publisher.call_api("POST", "/v1/alerts", alert)["alert_id"]
            carrier.fetch_file(sha256)
            wait_for_alert(carrier, alert_id, "active")
        for worker in self.workers.values():
            with self.connect_nodes(carrier, worker):
                require(worker.fetch_file(sha256) == content, f"{worker.name} has the update")
                wait_for_alert(worker, alert_id, "active")
        with self.connect_nodes(publisher, carrier, *self.workers.values()):
            publisher.call_api("DELETE", f"/v1/files/{sha256}")
            publisher.call_api("DELETE", f"/v1/alerts/{alert_id}")
            for worker in self.workers.values():
                worker.wait_for_fields(f"/v1/files/{sha256}", state="withdrawn")
                wait_for_alert(worker, alert_id, "withdrawn")

    def check_retraction_at_other_member(self, first_age):
        """One member shows the referrals, and only the other meets their sender afterwards."""
        first, second = self.nurses[first_age], self.nurses[get_other_age(first_age)]
        message_ids = {}
        with self.connect_nodes(first, *self.workers.values()):
            for worker in self.workers.values():
                message_ids[worker] = worker.send_note(FACILITY, "wrong patient")
                first.wait_for_entry(message_ids[worker])
                self.verify_receipts(worker, [message_ids[worker]])
        retraction_ids = {}
        with self.connect_nodes(second, *self.workers.values()):
            for worker, message_id in message_ids.items():
                retraction_ids[message_id] = worker.retract_note(message_id)
                second.wait_for_entry(retraction_ids[message_id])
        with self.connect_nodes(first, second):
            for message_id, retraction_id in retraction_ids.items():
                first.wait_for_entry(message_id, retracted_by=retraction_id)

    def check_onward_referral(self, hospital_age):
        """A hospital of either age reads an old worker's referral, and gets its retraction."""
        worker, nurse = self.workers["old"], self.nurses["new"]
        hospital = self.clinics[hospital_age]
        with self.connect_nodes(worker, nurse, self.nurses["old"], hospital):
            referral_id = worker.send_note(FACILITY, "convulsions", PHOTO)
            referral = nurse.wait_for_entry(referral_id)
            request = {"destination": hospital.device_id}
            saved = nurse.call_api("POST", f"/v1/inbox/{referral['index']}/onward", request)
            copy = hospital.wait_for_entry(saved["message_id"], body_base64=referral["body_base64"])
            require(worker.device_id in copy["author"], f"the author is {copy['author']}")
            require(hospital_age == "old" or copy["origin"]["verified"], "the origin is verified")
            path = f"/v1/inbox/{copy['index']}"
            wait_until(
                lambda: [file["state"] for file in hospital.read_json(path)["attachments"]]
                == ["complete"],
                "the hospital has the photo",
            )
            worker.retract_note(referral_id)
            wait_until(lambda: "retracted_by" in hospital.read_json(path), "the copy is retracted")

    def check_key_rotation(self):
        """Members of both ages open notes for a key of the old laptop and one of the new."""
        first, visitor = self.clinics["new"], self.carriers["old"]
        sent_ids = {worker: [] for worker in self.workers.values()}
        self.programme.launcher = self.launchers["new"]
        for command in ("add", "remove", "add", "remove"):
            self.programme.run_command(
                "program", "facility", command, "program", FACILITY, visitor.device_id
            )
            with self.connect_nodes(first, *sent_ids):
                self.programme.push_roster(first)
                self.wait_for_roster(first, sent_ids)
                for worker, message_ids in sent_ids.items():
                    message_ids.append(worker.send_note(FACILITY, REFERRAL + command))
        for nurse in self.nurses.values():
            with self.connect_nodes(nurse, *sent_ids):
                for message_id in itertools.chain(*sent_ids.values()):
                    nurse.wait_for_entry(message_id, kind="message")

    def check_cut(self):
        """Old nodes relay a cut, obey a retirement, and refuse the entries that a cut suspends."""
        stolen, returned = self.editors["new"], self.editors["old"]
        first, carrier, worker = self.clinics["new"], self.carriers["old"], self.workers["new"]
        with self.connect_nodes(stolen, first, carrier):
            sha256 = stolen.publish_file("chart.pdf", PHOTO)
            first.fetch_file(sha256)
            carrier.fetch_file(sha256)
        with self.connect_nodes(stolen, worker):
            stolen.call_api("DELETE", f"/v1/files/{sha256}")
            alert = {"text": "forged", "assigned_to": "everyone"}
            alert_id = stolen.call_api("POST", "/v1/alerts", alert)["alert_id"]
            wait_for_alert(worker, alert_id, "active")
        self.programme.launcher = self.launchers["new"]
        self.programme.run_command("program", "retention", "program", "--days=400")
        self.programme.run_command("program", "revoke", "program", stolen.device_id)
        self.programme.run_command("program", "retire", "program", returned.device_id)
        with self.connect_nodes(first, carrier):
            self.programme.push_roster(first)
            self.wait_for_roster(first, [carrier])
            carrier.wait_for_fields("/v1/roster", retention_s=400 * 86400)
        with self.connect_nodes(carrier, worker):
            self.wait_for_roster(carrier, [worker])
            require(worker.fetch_file(sha256) == PHOTO, "the genuine title is served again")
            # The worker offers her suspended entries again in the session of this note.
            self.verify_receipts(worker, [worker.send_note(carrier.device_id, "probe", PHOTO)])
            for node in (carrier, worker):
                alerts = node.read_json("/v1/alerts")["alerts"]
                require(all(a["alert_id"] != alert_id for a in alerts), f"{node.name} has {alerts}")
                node.wait_for_fields(f"/v1/files/{sha256}", state="complete")
        with self.connect_nodes(carrier, returned):
            returned.wait_for_fields("/v1/status", revoked=True)

    def check_revocation(self, laptop_age):
        """The laptop pushes to a node of its age, and a carrier of the other age spreads that."""
        stolen = self.stolen[get_other_age(laptop_age)]
        carrier, first = self.carriers[get_other_age(laptop_age)], self.workers[laptop_age]
        with self.connect_nodes(carrier, stolen):
            forged_ids = {
                clinic: stolen.send_note(clinic.device_id, "forged")
                for clinic in self.clinics.values()
            }
            stolen.hand_over_notes(carrier)
        self.programme.launcher = self.launchers[laptop_age]
        self.programme.run_command("program", "revoke", "program", stolen.device_id)
        with self.connect_nodes(carrier, first):
            self.programme.push_roster(first)
            self.wait_for_roster(first, [carrier])
        for clinic, message_id in forged_ids.items():
            with self.connect_nodes(carrier, clinic):
                clinic.wait_for_entry(message_id, kind="quarantined", sender_status="revoked")
        with self.connect_nodes(self.clinics[laptop_age], stolen):
            stolen.wait_for_fields("/v1/status", revoked=True)

    def check_other_laptops(self):
        """An old clinic gets a fork's revocation, and every laptop's workers once countersigned."""
        programme, clinic, root = self.programme, self.clinics["old"], self.programme.directory
        programme.launcher = self.launchers["new"]
        (root / "copy").mkdir()
        for name in ("program.key", "roster.bin"):
            shutil.copy(root / "program" / name, root / "copy")
        programme.run_command("program", "laptop", "add", "program", "team", "--to=team")
        programme.run_command("program", "revoke", "copy", self.carriers["old"].device_id)
        workers = []
        for laptop in ("program", "copy", "team"):
            programme.run_command("program", "enroll", laptop, f"from-{laptop}")
            workers.append(programme.create_node(f"from-{laptop}"))
            (root / laptop / "devices" / f"from-{laptop}").rename(workers[-1].data_directory)
        with self.connect_nodes(clinic, workers[0]):
            self.exchange_notes(workers[0], clinic)
        with self.connect_nodes(clinic, self.clinics["new"]):
            programme.run_command("program", "merge", "program", "copy")
            programme.run_command("program", "merge", "program", "team")
            programme.push_roster(self.clinics["new"])
            wait_until(
                lambda: any(
                    device["revoked"] and device["device_id"] == self.carriers["old"].device_id
                    for device in clinic.read_json("/v1/roster")["devices"]
                ),
                "the old clinic has the copy's revocation",
            )
            programme.run_command("program", "countersign", "program")
            programme.push_roster(self.clinics["new"])
            self.wait_for_roster(self.clinics["new"], [clinic])
        for worker in workers[1:]:
            with self.connect_nodes(self.clinics["new"], worker):
                self.wait_for_roster(self.clinics["new"], [worker])
            with self.connect_nodes(clinic, worker):
                self.exchange_notes(worker, clinic)

    def check_districts(self):
        """An old device gets its district's titles, and a new one elsewhere takes none of them."""
        programme, publisher = self.programme, self.clinics["new"]
        insider, outsider = self.workers["old"], self.workers["new"]
        programme.launcher = self.launchers["new"]
        for node, district in ((publisher, "Siaya"), (insider, "Siaya"), (outsider, "Busia")):
            programme.run_command(
                "program", "edit", "program", node.device_id, f"--district={district}"
            )
        with self.connect_nodes(publisher, insider, outsider):
            programme.push_roster(publisher)
            self.wait_for_roster(publisher, [insider, outsider])
        with self.connect_nodes(publisher, insider):
            # `check_cut` has published PHOTO, and another name of a national title is national.
            content = random.Random("siaya").randbytes(len(PHOTO))
            sha256 = publisher.publish_file("siaya.pdf", content)
            alert = {"text": "from Siaya", "assigned_to": "everyone"}
            alert_id = publisher.call_api("POST", "/v1/alerts", alert)["alert_id"]
            require(
                insider.fetch_file(sha256) == content, "the old device has its district's title"
            )
            wait_for_alert(insider, alert_id, "active")
        with self.connect_nodes(insider, outsider):
            wait_for_alert(outsider, alert_id, "active")
            self.exchange_notes(outsider, insider)
            names = [file.get("name") for file in outsider.read_json("/v1/files")["files"]]
            require("siaya.pdf" not in names, f"{names} has no title of another district")

    def exchange_notes(self, worker, clinic):
        message_ids = self.send_referrals(worker, clinic.device_id)
        self.verify_referrals(clinic, message_ids)
        self.verify_receipts(worker, message_ids)
        reply = clinic.send_note(worker.device_id, "reply", in_reply_to=message_ids[0])
        worker.wait_for_entry(reply, in_reply_to=message_ids[0])

    def check_upgrade(self):
        """An upgraded node keeps its inbox and peers. The old release then leaves it alone."""
        clinic, worker = self.clinics["old"], self.workers["old"]
        with self.connect_nodes(clinic):
            expected_entries = summarize_inbox(clinic)
        clinic.launcher = self.launchers["new"]
        with self.connect_nodes(clinic, worker):
            entries = summarize_inbox(clinic)
            require(entries == expected_entries, f"{entries} equals {expected_entries}")
            self.verify_referrals(clinic, self.send_referrals(worker, clinic.device_id))
        expected_digests = hash_files(clinic.data_directory / "store")
        clinic.launcher = self.launchers["old"]
        try:
            with self.connect_nodes(clinic):
                require(False, "the old release refuses the store")
        except ChildProcessError as error:
            require("format version 4" in str(error), f"{error} names the format")
        digests = hash_files(clinic.data_directory / "store")
        require(digests == expected_digests, f"{digests} equals {expected_digests}")

    def wait_for_roster(self, source, nodes):
        roster_version = source.read_json("/v1/status")["roster_version"]
        for node in nodes:
            node.wait_for_fields("/v1/status", roster_version=roster_version)

    def send_referrals(self, sender, address):
        """Returns the ids of a note with a photo, a second note and its retraction."""
        message_ids = [
            sender.send_note(address, REFERRAL, PHOTO),
            sender.send_note(address, "burn"),
        ]
        return message_ids + [sender.retract_note(message_ids[1])]

    def verify_referrals(self, receiver, message_ids):
        receiver.wait_for_entry(message_ids[1], retracted_by=message_ids[2])
        body = encode_base64(REFERRAL.encode())
        entry = receiver.wait_for_entry(message_ids[0], kind="message", body_base64=body)
        (photo,) = entry["attachments"]
        require(receiver.read_json(photo["content_path"]) == PHOTO, "the photo is intact")
        listed_ids = [entry.get("message_id") for entry in receiver.list_inbox()]
        arrived_ids = [message_id for message_id in listed_ids if message_id in message_ids]
        require(arrived_ids == message_ids, f"{receiver.name} lists each note once, in order")

    def verify_receipts(self, sender, message_ids):
        for message_id in message_ids:
            path = f"/v1/messages/{message_id}"
            sender.wait_for_fields(path, state="delivered")
            wait_until(
                lambda: all(
                    attachment["state"] == "delivered"
                    for attachment in sender.read_json(path).get("attachments", [])
                ),
                f"{sender.name} has the receipt of the photo of {message_id}",
            )


def get_other_age(age):
    return AGES[1 - AGES.index(age)]


def set_status(node, message_id, state, **fields):
    path = f"/v1/inbox/{node.wait_for_entry(message_id)['index']}/status"
    node.call_api("POST", path, {"state": state} | fields)


def wait_for_state(node, path, state):
    """Returns the status of the note at `path` once it has `state`."""

    def find_expected_status():
        status = node.read_json(path).get("status", {})
        return status.get("state") == state and status

    return wait_until(find_expected_status, f"{path} of {node.name} is {state}")


def wait_for_alert(node, alert_id, state):
    wait_until(
        lambda: any(
            (alert["alert_id"], alert["state"]) == (alert_id, state)
            for alert in node.read_json("/v1/alerts")["alerts"]
        ),
        f"{node.name} lists the alert {alert_id} as {state}",
    )


def summarize_inbox(node):
    fields = ("index", "kind", "message_id", "body_base64", "retracted_by")
    return [[entry.get(field) for field in fields] for entry in node.list_inbox()]


def hash_files(directory):
    files = filter(Path.is_file, directory.rglob("*"))
    return {file.name: hashlib.sha256(file.read_bytes()).hexdigest()[:8] for file in files}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_launcher", type=Path, help="bin/vikela of the earlier release")
    parser.add_argument("--new-launcher", type=Path, default="cli/target/vikela/bin/vikela")
    parser.add_argument("--only", default="", help="run the checks whose names contain this")
    arguments = parser.parse_args()
    launchers = {"old": arguments.old_launcher.resolve(), "new": arguments.new_launcher.resolve()}
    failure_count = 0
    with tempfile.TemporaryDirectory() as directory:
        fleet = MixedFleet(directory, launchers)
        for check, *ages in fleet.list_checks():
            if arguments.only in check.__name__:
                try:
                    check(*ages)
                    print("passed", check.__name__, *ages, flush=True)
                except (AssertionError, OSError):
                    failure_count += 1
                    print("FAILED", check.__name__, *ages, traceback.format_exc(-3), flush=True)
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
