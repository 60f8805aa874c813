"""Counts what a record exercised, since a rule with no cases cannot fail."""

from collections import Counter

from .copies import list_handed_notes
from .erasure import list_deletions


def compute_statistics(record):
    counts = Counter(f"fault {fault['kind']}" for fault in record.events["fault"])
    counts.update(f"call {call['operation']} {call['status']}" for call in record.events["call"])
    counts.update(f"entry {entry.first['kind']}" for entry in record.entries)
    counts.update(f"note {n.get_item().get('state', 'unlisted')}" for n in record.notes.values())
    counts["notes"] = len(record.notes)
    counts["notes handed over"] = len({note for note, *_ in list_handed_notes(record)})
    counts["erasures"] = len({deletion[:2] for deletion in list_deletions(record)})
    counts["attachments probed"] = len(record.events["probe"])
    disks = record.events["snapshot"][-1]["disks"]
    for note in record.notes.values():
        counts["notes to the facility"] += note.first["destination"] == record.facility
        # Content that is still listed measures the sensitivity of the erasure scan.
        for call in record.sends.get(note.get_item().get("digest"), [])[:1]:
            for part in [call["request"], *call["request"].get("attachments", [])]:
                is_found = part["marker"] in disks[note.node]["markers"]
                counts["live markers found" if is_found else "live markers missed"] += 1
    return counts
