"""Counts what a record exercised, since a rule with no cases cannot fail."""

from collections import Counter

from .copies import list_handed_notes
from .erasure import list_deletions

STATUS_FIELDS = "disputed_by rejected_retraction corrected_by accepted_from loss_suspected".split()


def compute_statistics(record):
    counts = Counter(f"fault {fault['kind']}" for fault in record.events["fault"])
    counts.update(f"call {call['operation']} {call['status']}" for call in record.events["call"])
    counts.update(f"entry {entry.first['kind']}" for entry in record.entries)
    counts.update(f"note {n.get_item().get('state', 'unlisted')}" for n in record.notes.values())
    counts.update(f"post {p['payload']['kind']} {p['status']}" for p in record.events["post"])
    for timeline in [*record.entries, *record.notes.values()]:
        items = [version.item for version in timeline.list_versions()]
        counts.update(f"ever {name}" for name in STATUS_FIELDS if any(i.get(name) for i in items))
        states = {a["state"] for item in items for a in item.get("attachments", [])}
        counts.update(f"attachment ever {state}" for state in states)
    for name in ("is_locked", "is_feed_current"):
        counts[f"polls with {name}"] = len(record.list_events("poll", **{name: True}))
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
