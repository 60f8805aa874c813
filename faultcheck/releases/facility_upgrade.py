"""Checks a facility whose members upgrade one by one, with notes that the earlier release stored.

The day nurse has a replaced form, an ODK edit and a held-back retraction when she upgrades. The
new nurse starts on this version, and the night nurse stays on the earlier one.
"""

import argparse
import tempfile
from pathlib import Path

from .mixed_fleet import require
from .programme import Programme, wait_until

FACILITY = "maseno"
INSTANCE = "<data id='referral' version='{version}'><result>1</result><meta>{meta}</meta></data>"
FORM = """<h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
<h:head><h:title>Referral</h:title><model><instance>{instance}</instance></model></h:head>
<h:body><select1 ref="/data/result"><label>Malaria test</label>
<item><label>{label}</label><value>1</value></item></select1></h:body></h:html>"""


def publish_form(node, version, label):
    instance = INSTANCE.format(version=version, meta="<instanceID/>")
    node.publish_file("referral.xml", FORM.format(instance=instance, label=label).encode())


def send_form(node, meta):
    return node.send_note(FACILITY, INSTANCE.format(version=1, meta=meta), content_type="text/xml")


def list_waiting_senders(node):
    return [sender["sender"] for sender in node.read_json("/v1/inbox/waiting")["senders"]]


def check_upgrade(directory, old_launcher, new_launcher):
    programme = Programme(directory, old_launcher)
    names = ("worker", "absent", "carrier", "day", "night", "new")
    programme.run_command("program", "init", "program", *names, "--publisher=day")
    programme.run_command("program", "facility", "create", "program", FACILITY, *names[3:])
    worker, absent, carrier, day, night, new = (programme.create_node(name) for name in names)
    new.launcher = new_launcher
    with programme.connect_nodes(day, worker):
        programme.push_roster(day)
        programme.push_roster(worker)
        publish_form(day, 1, "Positive")
        original_id = send_form(worker, "<instanceID>a</instanceID>")
        edit_id = send_form(worker, "<instanceID>b</instanceID><deprecatedID>a</deprecatedID>")
        referral_id = worker.send_note(FACILITY, "wrong patient")
        day.wait_for_entry(referral_id)
        publish_form(day, 2, "Negative")
    # A carrier who meets nobody else takes the only spare token of the predecessor.
    worker.options += ["--copy-limit=2", "--routine-spend=2"]
    with programme.connect_nodes(absent, worker):
        worker.send_note(FACILITY, "delayed")
        worker.hand_over_notes(absent)
    worker.options.clear()
    with programme.connect_nodes(carrier, worker):
        retraction_id = worker.retract_note(referral_id)
        worker.hand_over_notes(carrier)
    with programme.connect_nodes(day, carrier):
        wait_until(lambda: list_waiting_senders(day), "the retraction is held back")
        require("retracted_by" not in day.find_entry(referral_id), "the old release sets no mark")

    day.launcher = new_launcher
    with programme.connect_nodes(day, night, new):
        for nurse in (day, new):
            nurse.wait_for_entry(referral_id, retracted_by=retraction_id)
            index = nurse.wait_for_entry(original_id, corrected_by=edit_id)["index"]
            answers_path = f"/v1/inbox/{index}/answers"
            wait_until(
                lambda: nurse.read_json(answers_path)["answers"][0]["value"] == "Positive",
                f"{nurse.name} has the labels of version 1",
            )
            wait_until(lambda: list_waiting_senders(nurse) == ["worker"], "the note is announced")
        night.wait_for_entry(referral_id, kind="message")
        for nurse in (day, night, new):
            require(nurse.find_entry(retraction_id) is None, f"{nurse.name} keeps the send order")
    with programme.connect_nodes(day, night, new, worker):
        for nurse in (day, night, new):
            nurse.wait_for_entry(retraction_id, kind="message")
            nurse.wait_for_entry(referral_id, retracted_by=retraction_id)
            require(not list_waiting_senders(nurse), f"{nurse.name} announces nothing")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_launcher", type=Path, help="bin/vikela of the earlier release")
    parser.add_argument("--new-launcher", type=Path, default="cli/target/vikela/bin/vikela")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        check_upgrade(directory, arguments.old_launcher.resolve(), arguments.new_launcher.resolve())
    print("passed")


if __name__ == "__main__":
    main()
