"""Indexes the events of a run. Notes and inbox entries are timelines."""

import hashlib
from collections import defaultdict
from math import inf

from .timeline import Timeline, Version

NO_ANSWER = 0
VIEWS = ("inbox", "outbox", "files", "alerts", "feed", "roster")


class Record:
    def __init__(self, events):
        self.events = defaultdict(list)
        for event in sorted(events, key=lambda event: event["end"]):
            self.events[event["type"]].append(event)
            if "operation" in event:
                self.events[event["operation"]].append(event)
        self.settings = self.events["begin"][0]
        self.facility = self.settings["facility"]
        self.polls = defaultdict(list)
        self.timelines = {view: {} for view in VIEWS}
        for poll in self.events["poll"]:
            self.add_poll(poll)
        self.notes = {key: note for (_, key), note in self.timelines["outbox"].items()}
        self.entries = list(self.timelines["inbox"].values())
        self.showings = defaultdict(list)
        for entry in self.entries:
            if entry.first["message_id"]:
                self.showings[entry.first["message_id"]].append(entry)
        self.sends = defaultdict(list)
        for call in self.events["send"]:
            self.sends[call["request"]["digest"]].append(call)
        self.posts = defaultdict(list)
        for post in self.events["post"]:
            self.posts[post["payload"].get("message_id")].append(post)
        self.cancellation_times = {
            note: version.latest
            for note, version in self.list_note_versions(state="cancelled")[::-1]
        } | {self.notes.get(c["id"]): c["end"] for c in self.list_events("cancel", status=200)}
        self.streams = defaultdict(list)
        # The notes that send each referral onward, by its id.
        self.onward_notes = defaultdict(list)
        for note in self.notes.values():
            if note.first.get("onward") == "referral":
                self.onward_notes[note.first["in_reply_to"]].append(note)
            self.streams[note.node, note.first["destination"]].append(note)
            self.narrow_save_time(note)

    def add_poll(self, poll):
        node = poll["node"]
        earliest = self.polls[node][-1]["start"] if self.polls[node] else 0
        self.polls[node].append(poll)
        for view in VIEWS:
            for key, item in poll[view].items():
                if view == "inbox" and not item and poll.get("is_locked"):
                    item = self.infer_tombstone(self.timelines[view][node, key], poll["end"])
                if view == "inbox" and item and item["kind"] == "gap" and "accepted_as" in item:
                    item = self.infer_accepted_entry(poll, key, item)
                version = Version(earliest, poll["end"], item)
                if (node, key) in self.timelines[view]:
                    self.timelines[view][node, key].versions.append(version)
                else:
                    self.timelines[view][node, key] = Timeline(node, version)

    def infer_accepted_entry(self, poll, key, gap):
        """An entry that was a message reads as a gap once its note is accepted and listed again.

        Returns it as a quarantined entry, or `gap` if no listed entry continues it.
        """
        timeline = self.timelines["inbox"].get((poll["node"], key))
        items = [e.get_item() for (n, _), e in self.timelines["inbox"].items() if n == poll["node"]]
        items += filter(None, poll["inbox"].values())
        successors = [item for item in items if item.get("index") == gap["accepted_as"]]
        if not successors or successors[-1].get("accepted_from") != gap["index"]:
            return gap
        note = timeline.list_versions()[-1].item if timeline else successors[-1]
        fields = {name: gap[name] for name in ("index", "accepted_as", "sender_status")}
        return note | fields | {"kind": "quarantined"}

    def infer_tombstone(self, entry, time):
        """The export of a locked handset omits deleted entries."""
        if self.is_erased(entry.node, entry.latest, time):
            return None
        names = entry.get_item().keys() - {"digest", "attachments", "retracted_by", "disputed_by"}
        item = {name: entry.get_item()[name] for name in names} | {"kind": "deleted"}
        if "status" in item:
            statements = [
                {name: statement[name] for name in statement.keys() - {"instructions"}}
                for statement in item["status"]["statements"]
            ]
            item["status"] = item["status"] | {"statements": statements}
        return item

    def list_send_calls(self, note):
        """An onward note has the digest of a referral that another device sent."""
        return [] if "onward" in note.first else self.sends.get(note.first.get("digest"), [])

    def narrow_save_time(self, note):
        calls = [
            call
            for call in self.list_send_calls(note)
            if call["start"] < note.latest and call["end"] > note.earliest
        ]
        if calls:
            note.earliest = max(note.earliest, calls[0]["start"])
            note.latest = min(note.latest, calls[-1]["end"])

    def list_events(self, name, **fields):
        """`name` is an event's type or a call's operation."""
        return [event for event in self.events[name] if fields.items() <= event.items()]

    def list_losses(self, node, start=0, end=inf, **fields):
        """Returns the restores, wipes and replacements of `node` in the interval."""
        events = self.list_events("disk", node=node, **fields)
        return [e for e in events if e["kind"] != "backup" and start <= e["end"] <= end]

    def is_erased(self, node, written_time, time=inf):
        """Returns whether the disk that `node` has at `time` lacks a commit of `written_time`."""
        losses = self.list_losses(node, written_time, time)
        if not losses or losses[-1]["kind"] != "restore":
            return bool(losses)
        (backup,) = self.list_events("disk", node=node, kind="backup")
        return written_time > backup["end"] or self.is_erased(node, written_time, backup["end"])

    def is_rolled_back(self, node, written_time, version):
        """Returns whether `version` arose on an unfenced image that lacks `written_time`."""
        losses = self.list_losses(node, written_time, version.latest)
        if not losses or losses[-1]["counter"] != "restored":
            return False
        polls = [p for p in self.polls[node] if losses[-1]["end"] < p["start"] <= version.earliest]
        # A poll reads the incarnation last, so an entry can precede the fence that it reports.
        incarnations = [poll["incarnation"] for poll in polls]
        if len(polls) > 1 and polls[-1]["start"] == version.earliest:
            incarnations[-1] = version.first.get("device_incarnation", incarnations[-1])
        is_fenced = len(set(incarnations)) > 1
        return not is_fenced and self.is_erased(node, written_time, version.latest)

    def get_roster_time(self, kind, node):
        return min(
            (e["end"] for e in self.list_events("roster", kind=kind, node=node)), default=inf
        )

    def get_revocation_time(self, node):
        """Returns the revocation's signed date. `get_roster_time` is the start of its command."""
        events = self.list_events("roster", kind="revoke", node=node)
        return min((event.get("signing_time", event["end"]) for event in events), default=inf)

    def get_withdrawal_time(self, node):
        return min(self.get_roster_time(kind, node) for kind in ("revoke", "retire"))

    def is_withdrawn(self, node, time):
        """Returns whether the handset that `node` has at `time` is revoked, retired or replaced."""
        has_successor = self.get_roster_time("replace", node) < time
        is_successor = self.list_losses(node, end=time, kind="replace")
        return self.get_withdrawal_time(node) < time or has_successor and not is_successor

    def list_receivers(self, destination, is_final=False):
        """Returns the devices that ever receive for `destination`, or that do so at the end."""
        if destination != self.facility:
            return [destination]
        added = [event["node"] for event in self.list_events("roster", kind="add")]
        members = self.settings["members"] + added
        return [m for m in members if not is_final or self.is_final_receiver(m, destination)]

    def is_final_receiver(self, node, destination):
        is_removed = destination == self.facility and self.get_roster_time("remove", node) < inf
        return not is_removed and self.get_withdrawal_time(node) == inf

    def list_showings(self, note, time=inf):
        """Returns the inbox entries that may have shown `note` by `time`."""
        return [e for e in self.showings.get(note.first["message_id"], []) if e.earliest < time]

    def list_shown_notes(self):
        return [(note, entry) for note in self.notes.values() for entry in self.list_showings(note)]

    def list_note_versions(self, **fields):
        return [(note, v) for note in self.notes.values() for v in note.list_versions(**fields)]

    def list_changes(self, view):
        """Yields (timeline, previous item, version) for each change with no disk loss in it."""
        for timeline in self.timelines[view].values():
            for previous, version in zip(timeline.versions, timeline.versions[1:]):
                if not self.list_losses(timeline.node, version.earliest, version.latest):
                    yield timeline, previous.item or {}, version

    def list_effective_calls(self, operation, message_id, time=inf):
        """Returns the calls that may have taken effect by `time`."""
        calls = self.list_events(operation, id=message_id)
        return [c for c in calls if c["status"] in (200, NO_ANSWER) and c["start"] < time]

    def list_onward_ids(self, referral_id):
        """Returns the ids of the notes that send the referral onward, over any number of hops."""
        ids = [note.first["message_id"] for note in self.onward_notes.get(referral_id, [])]
        return ids + [later_id for key in ids for later_id in self.list_onward_ids(key)]

    def list_onward_calls(self, referral_id, time=inf):
        """Returns the calls that may have sent the referral onward by `time`."""
        calls = self.list_events("send_onward", id=referral_id)
        return [c for c in calls if c["status"] in (201, NO_ANSWER) and c["start"] < time]

    def may_be_retracted(self, message_id, time=inf):
        """A device retracts its onward note by itself, once that note's referral is retracted."""
        item = self.notes[message_id].first if message_id in self.notes else {}
        return bool(self.list_effective_calls("retract", message_id, time)) or (
            item.get("onward") == "referral" and self.may_be_withdrawn(item["in_reply_to"], time)
        )

    def may_be_withdrawn(self, referral_id, time):
        """Returns whether a clinic had a cause to retract the onward note of `referral_id`."""
        referral = self.notes[referral_id]
        return bool(self.list_effective_calls("reject", referral_id, time)) or any(
            self.may_be_retracted(version_id, time)
            for version_id in self.list_versions_of(referral_id)
            if version_id == referral_id or self.notes[version_id].earliest > referral.earliest
        )

    def may_be_disputed(self, referral_id, time):
        """Returns whether a revocation may have put a version of the referral in doubt."""
        versions = [self.notes[version_id] for version_id in self.list_versions_of(referral_id)]
        if self.notes[referral_id].first.get("onward") == "referral" and self.may_be_disputed(
            self.notes[referral_id].first["in_reply_to"], time
        ):
            return True
        return (len(versions) > 1 or self.may_be_retracted(referral_id, time)) and any(
            version.earliest < time and version.item["sender_status"] in ("revoked", "unverified")
            for note in versions
            for entry in self.list_showings(note)
            for version in entry.list_versions()
        )

    def list_versions_of(self, message_id):
        """Returns the ids of the notes that corrections connect with `message_id`."""
        links = [{key, note.first.get("corrects")} for key, note in self.notes.items()]
        links = [link for link in links if None not in link]
        item = self.notes[message_id].first if message_id in self.notes else {}
        version_ids = {message_id}
        if item.get("onward") == "referral":
            # Any member may send a version onward.
            version_ids.update(
                note.first["message_id"]
                for referral_id in self.list_versions_of(item["in_reply_to"])
                for note in self.onward_notes.get(referral_id, [])
                if note.first["destination"] == item["destination"]
            )
        while any(link & version_ids and link - version_ids for link in links):
            version_ids.update(*(link for link in links if link & version_ids))
        return version_ids

    def may_be_deleted(self, operation, message_id, time=inf):
        calls = self.list_events(operation, id=message_id)
        return any(
            call["status"] in (NO_ANSWER, 204, 507) and call["start"] < time for call in calls
        )


def compute_comment_digest(call):
    """Returns None for a `send_onward` call with no comment."""
    comment = call["request"].get("comment")
    return comment and hashlib.sha256(comment.encode()).hexdigest()


def get_attachment_state(item, name):
    """An onward note lists an attachment only once its sender has added that."""
    return next((a["state"] for a in item.get("attachments", []) if a["name"] == name), "pending")


def may_have_expired(note, time):
    return note.earliest + note.first["ttl_s"] <= time
