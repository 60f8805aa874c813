"""Counts what a record exercised, since a rule with no cases cannot fail."""

from collections import Counter

from .copies import list_handed_notes
from .erasure import list_deletions
from .gateways import list_radio_notes
from .hubs import list_billed_traffic
from .progress import has_lost_all_entries
from .revocation import list_final_notes
from .referrals import index_statements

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
    for call in record.list_events("read_answers", status=200):
        counts[f"answers with form_available {call['answer']['form_available']}"] += 1
    counts["library changes kept by a cut"] = sum(len(c["labels"]) for c in record.events["cut"])
    counts["billed bytes"] = max((sum(t[1:]) for t in list_billed_traffic(record)), default=0)
    counts["notes by radio alone"] = len(list_radio_notes(record))
    for frame in record.events["frame"]:
        counts[f"airtime_ms of {frame['node']}"] += round(1000 * frame["airtime_s"])
    for note in record.notes.values():
        for statement in index_statements(note.get_item()).values():
            kind = "replaced" if "replaced_by" in statement else statement["state"]
            counts[f"sender has statement {kind}"] += 1
    for note in record.notes.values():
        if "onward" in note.first:
            counts[f"onward {note.first['onward']}"] += 1
        statements = index_statements(note.get_item()).values()
        counts["sender has relayed statement"] += sum("stated_at" in s for s in statements)
    disks = record.events["snapshot"][-1]["disks"]
    held_ids = {message_id for _, message_id in list_final_notes(record)}
    for note in record.notes.values():
        counts["notes to the facility"] += note.first["destination"] == record.facility
        if note.list_versions(replication="confirmed"):
            counts["confirmed notes lost with all holders"] += has_lost_all_entries(record, note)
        item = note.get_item()
        if item.get("state") == "delivered":
            warning = "warned" if item.get("loss_suspected") else "not warned"
            counts[f"{'held' if item['message_id'] in held_ids else 'lost'} notes {warning}"] += 1
        # Content that is still listed measures the sensitivity of the erasure scan.
        for call in record.list_send_calls(note)[:1] if "digest" in note.get_item() else []:
            for part in [call["request"], *call["request"].get("attachments", [])]:
                is_found = part["marker"] in disks[note.node]["markers"]
                counts["live markers found" if is_found else "live markers missed"] += 1
    return counts
