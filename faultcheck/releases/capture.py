"""Has a released build write a programme with every kind of stored item, and archives it.

The archive has the programme directory, with `devices`, `counters`, `keys`, the forwarders' cursor
files and `posts.json`, and what each device's API then answered, in `answers`.
"""

import argparse
import http.server
import json
import random
import re
import shutil
import tempfile
import threading
import zipfile
from pathlib import Path

from .programme import YEAR_S, Programme, encode_base64, read_release, wait_until

REGISTER = """device_id,name,village
amina,Aïssata Koné,Ségou
baraka,Baraka,Ségou
zawadi,Zawadi,Ségou
neema,Neema,Ségou
imani,Imani,Ségou
tabu,Tabu,Ségou
juma,Juma Otieno,Maseno
clinic,Maseno Clinic,Maseno
editor,Editor,Maseno
grace,Grace,Maseno
joy,Joy,Maseno
"""
FORM = """<h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
<h:head><h:title>Referral</h:title><model><instance><data id="referral" version="{version}"><test/>
<meta><instanceID/></meta></data></instance></model></h:head><h:body><select1 ref="/data/test">
<label>Malaria test</label><item><label>{label}</label><value>1</value></item></select1></h:body>
</h:html>"""
SUBMISSION = """<data id="referral" version="1"><test>1</test>
<meta><instanceID>uuid:{instance_id}</instanceID></meta></data>"""
PHOTO = random.Random(1).randbytes(9_000)
DAMAGED_NOTE_BYTES = 20_000
EXCLUDED_FILES = re.compile(r"repair\.reserve|.*\.html|.*\.lock")


class Webhook(http.server.ThreadingHTTPServer):
    """Records the posts that it accepts, and refuses the notes whose text is in `refused_texts`."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"])).decode()
            is_refused = any(
                json.loads(body).get("body_base64") == encode_base64(text.encode())
                for text in self.server.refused_texts
            )
            if not is_refused:
                key = self.headers["Idempotency-Key"]
                self.server.posts.append({"path": self.path, "key": key, "body": body})
            self.send_response(422 if is_refused else 200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *arguments):
            pass

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.posts = []
        self.refused_texts = set()
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Capture:
    def __init__(self, launcher, directory):
        self.release = read_release(launcher)
        self.has_facilities = self.release >= (0, 4, 0)
        self.programme = Programme(directory, launcher)
        self.run_command = self.programme.run_command
        self.connect_nodes = self.programme.connect_nodes
        self.directory = self.programme.directory / "program"
        self.webhook = Webhook()
        (self.programme.directory / "register.csv").write_text(REGISTER)
        publishers = ("--publisher=clinic", "--publisher=editor")
        self.run_command("program", "init", "program", "--csv=register.csv", *publishers)
        names = "amina baraka zawadi neema imani juma clinic editor grace joy".split()
        self.nodes = argparse.Namespace(**{name: self.create_node(name) for name in names})
        # For each address: the devices that receive its notes. The first one marks and forwards.
        self.receivers = {"clinic": [self.nodes.clinic]}
        if self.has_facilities:
            self.run_command("program", "facility", "create", "program", "maseno", "grace", "joy")
            self.receivers["maseno"] = [self.nodes.grace, self.nodes.joy]
        self.all_receivers = sum(self.receivers.values(), [])

    def create_node(self, name):
        node = self.programme.create_node(name)
        if self.has_facilities:
            node.options = [f"--key-directory={self.directory / 'keys'}"]
        return node

    def write_history(self):
        nodes = self.nodes
        workers = (
            nodes.amina,
            nodes.baraka,
            nodes.zawadi,
            nodes.neema,
            nodes.imani,
            nodes.juma,
            nodes.editor,
        )
        with self.connect_nodes(*self.all_receivers, *workers):
            self.programme.push_roster(nodes.clinic)
            roster_version = nodes.clinic.read_json("/v1/status")["roster_version"]
            for node in (*self.all_receivers, *workers):
                node.wait_for_fields("/v1/status", roster_version=roster_version)
            self.publish_titles()
            for address in self.receivers:
                self.deliver_notes(address)
        self.write_gaps()
        self.withdraw_handsets()
        self.damage_note()
        self.leave_pending_notes()

    def deliver_note(self, sender, address, text, **fields):
        """Returns the note's entry at the address's first receiver."""
        message_id = sender.send_note(address, text, **fields)
        return self.wait_for_note(address, message_id)

    def wait_for_note(self, address, message_id, **expected):
        return [node.wait_for_entry(message_id, **expected) for node in self.receivers[address]][0]

    def forward_inbox(self, node):
        url = f"http://127.0.0.1:{self.webhook.server_port}/{node.name}"
        cursor = self.directory / f"{node.name}.cursor"
        self.run_command("inbox", "-d", node.data_directory, "--cursor", cursor, "--webhook", url)

    def publish_titles(self):
        clinic, amina = self.nodes.clinic, self.nodes.amina
        form = clinic.publish_file(
            "referral.xml", FORM.format(version=1, label="Positive").encode()
        )
        old_chart = clinic.publish_file("chart.txt", b"old chart")
        poster = clinic.publish_file("poster.txt", b"wrong poster")
        guide = self.nodes.editor.publish_file("guide.txt", b"guide")
        clinic.publish_file("leaflet.txt", b"leaflet with two names")
        leaflet = clinic.publish_file("kipeperushi.txt", b"leaflet with two names")
        video = clinic.publish_file("video.mp4", b"frame" * 40_000)
        for title in (form, old_chart, poster, guide, leaflet, video):
            amina.fetch_file(title)
        for node in self.receivers.get("maseno", []):
            node.fetch_file(form)
        amina.fetch_file(clinic.publish_file("chart.txt", b"new chart", replaces=old_chart))
        clinic.call_api("DELETE", f"/v1/files/{poster}")
        if self.has_facilities:
            clinic.publish_file("course.txt", b"lesson", course="Hygiene", assigned_to="everyone")
            alert = {"text": "Boil water", "assigned_to": "everyone", "ttl_s": YEAR_S}
            clinic.call_api("POST", "/v1/alerts", alert)
            wait_until(lambda: len(amina.read_json("/v1/alerts")["alerts"]) == 2, "two alerts ring")

    def deliver_notes(self, address):
        amina, receiver = self.nodes.amina, self.receivers[address][0]
        first = self.deliver_note(amina, address, "delivered", key=f"visit-{address}")
        self.deliver_note(self.nodes.zawadi, address, "from a replaced handset")
        self.deliver_note(self.nodes.baraka, address, "forwarded before the revocation")
        submission = SUBMISSION.format(instance_id=address)
        self.deliver_note(amina, address, submission, content_type="text/xml")
        if not self.has_facilities:
            self.forward_inbox(receiver)
            return
        receiver.call_api("PATCH", f"/v1/inbox/{first['index']}", {"read": True})
        self.deliver_note(
            amina, address, "delivered", key=f"resend-{address}", resend_of=first["message_id"]
        )
        referral = self.deliver_note(amina, address, "with a photo", photo=PHOTO, author="Mercy")
        reply = receiver.send_note("amina", "reply", PHOTO, in_reply_to=referral["message_id"])
        amina.wait_for_entry(reply)
        self.deliver_note(amina, address, "answer to the reply", in_reply_to=reply)
        deleted = self.deliver_note(amina, address, "deleted", photo=PHOTO)
        receiver.call_api("DELETE", f"/v1/inbox/{deleted['index']}")
        for text in ("retracted", "its retraction is deleted"):
            message_id = self.deliver_note(amina, address, text)["message_id"]
            retraction = self.wait_for_note(address, amina.retract_note(message_id))
        receiver.call_api("DELETE", f"/v1/inbox/{retraction['index']}")
        self.deliver_note(amina, address, "set aside")
        retried = self.deliver_note(amina, address, "retried")
        self.webhook.refused_texts = {"set aside", "retried"}
        self.forward_inbox(receiver)
        receiver.call_api("POST", f"/v1/inbox/{retried['index']}/accept")
        self.webhook.refused_texts = {"set aside"}
        self.forward_inbox(receiver)
        erased = self.deliver_note(amina, address, "deleted by its sender")["message_id"]
        path = f"/v1/messages/{erased}"
        wait_until(lambda: amina.read_json(path)["state"] == "delivered", "its receipt arrives")
        wait_until(lambda: amina.read_json(path).get("replication") != "pending", "it is confirmed")
        amina.call_api("DELETE", path)

    def write_gaps(self):
        amina = self.nodes.amina
        with self.connect_nodes(amina):
            for address in self.receivers:
                expired = amina.send_note(address, "expired", ttl_s=1)
                amina.wait_for_fields(f"/v1/messages/{expired}", state="expired_unconfirmed")
                if self.has_facilities:
                    cancelled = amina.send_note(address, "cancelled")
                    amina.call_api("POST", f"/v1/messages/{cancelled}/cancel")
        with self.connect_nodes(*self.all_receivers, amina):
            for address in self.receivers:
                self.deliver_note(amina, address, "after a gap")
            if self.has_facilities:
                amina.call_api("PUT", "/v1/drafts/compose", {"text": "draft"})
                form = FORM.format(version=2, label="Negative").encode()
                amina.fetch_file(self.nodes.clinic.publish_file("referral.xml", form))

    def withdraw_handsets(self):
        """Revokes baraka and the publisher editor, and replaces zawadi. A fork revokes tabu."""
        nodes = self.nodes
        baraka, clinic = nodes.baraka, nodes.clinic
        retracted_ids = []
        with self.connect_nodes(*self.all_receivers, baraka, nodes.editor):
            for address in self.receivers:
                self.deliver_note(baraka, address, "unread before the revocation")
                entry = self.deliver_note(baraka, address, "its retraction is quarantined")
                retracted_ids.append(entry["message_id"])
                if self.has_facilities:
                    entry = self.deliver_note(baraka, address, "retracted before the revocation")
                    self.wait_for_note(address, baraka.retract_note(entry["message_id"]))
            fork = self.programme.directory / "fork"
            shutil.copytree(
                self.directory,
                fork,
                ignore=shutil.ignore_patterns("devices", "counters", "keys", "*.cursor*"),
            )
            (fork / "devices").mkdir()
            self.run_command("program", "revoke", "program", "baraka", "editor")
            self.run_command("program", "enroll", "program", "zawadi", "--replace")
            clinic.wait_for_title(nodes.editor.publish_file("late.txt", b"after the revocation"))
        carried_ids = {}
        if self.has_facilities:
            with self.connect_nodes(nodes.juma, baraka):
                for address, retracted_id in zip(self.receivers, retracted_ids):
                    carried_ids[address] = [
                        baraka.send_note(address, "accepted", PHOTO),
                        baraka.send_note(address, "quarantined"),
                        baraka.retract_note(retracted_id),
                    ]
                baraka.hand_over_notes(nodes.juma)
        with self.connect_nodes(*self.all_receivers, nodes.amina, nodes.neema):
            self.programme.push_roster(clinic)
            roster_version = clinic.read_json("/v1/status")["roster_version"]
            for node in (*self.all_receivers, nodes.amina, nodes.neema):
                node.wait_for_fields("/v1/status", roster_version=roster_version)
            self.fork_roster(fork)
        with self.connect_nodes(*self.all_receivers, nodes.juma):
            for address, message_ids in carried_ids.items():
                entries = [self.wait_for_note(address, each) for each in message_ids]
                receiver = self.receivers[address][0]
                receiver.call_api("POST", f"/v1/inbox/{entries[0]['index']}/accept")
                self.wait_for_note(address, message_ids[0], kind="message")
            # The facility's notes from baraka stay unread and unforwarded.
            self.forward_inbox(clinic)
            nodes.juma.wait_for_fields("/v1/status", roster_version=roster_version)
        if self.has_facilities:
            with self.connect_nodes(clinic, baraka):
                baraka.wait_for_fields("/v1/status", revoked=True)
            self.run_command(
                "program", "invite", "program", "halima", "pendo", "--village=Ségou", "--days=365"
            )
            self.run_command("program", "uninvite", "program", "pendo")

    def fork_roster(self, fork):
        """A second laptop signs other entries under the same versions, and pushes them."""
        if self.release >= (0, 5, 0):
            copy = next((self.programme.directory / "laptop/vikela/rosters").glob("*.bin"))
            other = self.programme.directory / "other/vikela/rosters" / copy.name
            other.parent.mkdir(parents=True)
            shutil.copy(fork / "roster.bin", other)
        self.run_command("program", "revoke", fork, "tabu", laptop="other")
        data_directory = self.nodes.clinic.data_directory
        self.run_command("program", "push", fork, "-d", data_directory, laptop="other", check=False)
        shutil.move(fork, self.directory / "fork")

    def damage_note(self):
        """Flips a bit in the middle of what a large note added to the clinic's log."""
        if not self.has_facilities:
            return
        clinic = self.nodes.clinic
        log_file = clinic.data_directory / "store" / "commit.log"
        with self.connect_nodes(clinic, self.nodes.amina):
            self.deliver_note(self.nodes.amina, "clinic", "not forwarded yet")
            start_offset = len(log_file.read_bytes().rstrip(b"\0"))
            entry = self.deliver_note(self.nodes.amina, "clinic", "x" * DAMAGED_NOTE_BYTES)
            self.nodes.amina.wait_for_fields(
                f"/v1/messages/{entry['message_id']}", state="delivered"
            )
        log = bytearray(log_file.read_bytes())
        log[start_offset + DAMAGED_NOTE_BYTES * 3 // 4] ^= 1
        log_file.write_bytes(log)
        with self.connect_nodes(clinic):
            clinic.wait_for_fields(f"/v1/inbox/{entry['index']}", reason="damaged")

    def leave_pending_notes(self):
        nodes = self.nodes
        amina, neema, juma = nodes.amina, nodes.neema, nodes.juma
        first_receivers = [receivers[0] for receivers in self.receivers.values()]
        with self.connect_nodes(*first_receivers, amina):
            delivered_ids = [amina.send_note(address, "on one disk") for address in self.receivers]
            for receiver, message_id in zip(first_receivers, delivered_ids):
                receiver.wait_for_entry(message_id)
                amina.wait_for_fields(f"/v1/messages/{message_id}", state="delivered")
        if self.has_facilities:
            # Imani, who meets nobody else, takes the only spare token of each first note.
            neema.options += ["--copy-limit=2", "--routine-spend=2"]
            with self.connect_nodes(nodes.imani, neema):
                for address in self.receivers:
                    neema.send_note(address, "awaited")
                neema.hand_over_notes(nodes.imani)
            del neema.options[-2:]
            with self.connect_nodes(juma, neema):
                for address in self.receivers:
                    neema.send_note(address, "held back")
                neema.hand_over_notes(juma)
            for receiver in first_receivers:
                with self.connect_nodes(receiver, juma):
                    wait_until(
                        lambda: receiver.read_json("/v1/inbox/waiting")["senders"],
                        "a note is held back",
                    )
        replacement = self.create_node("zawadi@2")
        with self.connect_nodes(juma, replacement):
            replacement.send_note("clinic", "carried")
            if self.has_facilities:
                replacement.hand_over_notes(juma)
            wait_until(
                lambda: juma.read_json("/v1/status")["queues"]["relayed_count"], "juma carries"
            )
        with self.connect_nodes(amina):
            for address, message_id in zip(self.receivers, delivered_ids):
                amina.send_note(address, "pending 1", priority="routine")
                amina.send_note(address, "pending 2", PHOTO if self.has_facilities else None)
                if self.has_facilities:
                    amina.retract_note(message_id)

    def record_answers(self):
        (self.directory / "answers").mkdir()
        for node in self.programme.nodes:
            if (node.data_directory / "store").exists():
                with self.connect_nodes(node):
                    is_locked = node.read_json("/v1/status").get("notes_locked")
                    if (
                        self.has_facilities
                        and node.name not in ("clinic", "grace")
                        and not is_locked
                    ):
                        # An erasure empties the log, which keeps the archive small.
                        node.call_api("PUT", "/v1/drafts/erased", {})
                        node.call_api("DELETE", "/v1/drafts/erased")
                    paths = ["/v1/status"] if is_locked else self.list_paths(node)
                    answers = {path: node.read_json(path) for path in paths}
                write_json(self.directory / "answers" / f"{node.name}.json", answers)
        write_json(self.directory / "posts.json", self.webhook.posts)
        commands = ["list", "invitations"] if self.has_facilities else ["list"]
        for command in commands:
            output = self.run_command("program", command, "program").stdout
            (self.directory / f"program-{command}.txt").write_text(output)

    def list_paths(self, node):
        paths = ["/v1/status", "/v1/inbox?limit=200", "/v1/messages?limit=200", "/v1/files"]
        if self.has_facilities:
            paths += ["/v1/inbox/waiting", "/v1/alerts", "/v1/damage", "/v1/drafts"]
            for entry in node.list_inbox():
                if entry.get("in_reply_to") and not entry.get("retracts"):
                    paths.append(f"/v1/conversations/{entry['message_id']}")
                if entry.get("content_type") == "text/xml":
                    paths.append(f"/v1/inbox/{entry['index']}/answers")
        return paths

    def write_archive(self, archive_file):
        with zipfile.ZipFile(archive_file, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
            for path in sorted(self.directory.rglob("*")):
                if not EXCLUDED_FILES.fullmatch(path.name):
                    archive.write(path, path.relative_to(self.directory))


def write_json(path, value):
    path.write_text(json.dumps(value, indent=1, ensure_ascii=False))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher", type=Path, help="bin/vikela of the release")
    parser.add_argument("archive", type=Path, help="the zip file to write")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        capture = Capture(arguments.launcher.resolve(), directory)
        capture.write_history()
        capture.record_answers()
        capture.write_archive(arguments.archive)


if __name__ == "__main__":
    main()
