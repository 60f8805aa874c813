"""A district's title is listed in that district and on devices with none, and nowhere else."""

from .library import is_live
from .progress import list_enrolled_nodes
from .scopes import NATION, is_in_scope, list_districts, list_scopes


def find_foreign_titles(record):
    """A device that has moved may still list its former district's titles."""
    calls = {call["request"]["digest"]: call for call in record.events["publish"]}
    for (node, sha256), title in record.timelines["files"].items():
        if sha256 in calls:
            scopes = list_scopes(record, calls[sha256])
            districts = list_districts(record, node, 0, title.latest)
            if NATION not in scopes | districts and not scopes & districts:
                yield node, title.latest, title.first["name"], scopes, districts


def find_missing_titles(record):
    """`find_wrong_cuts` checks the titles of a publisher who has a cut."""
    for call in record.list_events("publish", status=201):
        publisher, sha256 = call["node"], call["answer"]["sha256"]
        if record.list_events("cut", node=publisher) or record.is_erased(publisher, call["end"]):
            continue
        for node in list_enrolled_nodes(record):
            if is_in_scope(record, call, node) and not is_live(record, "files", node, sha256):
                yield node, publisher, call["end"], call["answer"]["name"]
