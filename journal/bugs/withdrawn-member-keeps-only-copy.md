# A retired or replaced member gave no notes

**Found by** the fix for [removed members](removed-member-keeps-only-copy.md), which left it open.

**How it showed.** A clinic's laptop was replaced while it still worked. Its successor started with an empty inbox, and the senders were warned of notes that lay beside it.

**Cause.** The handshake refused every withdrawn handset.

**Fix.** A member who hears such a handset of her facility dials it for a *recovery session*. Her hello has the facility's entries, since the handset's roster ends at its withdrawal.
The session has only the feeds that a former member gives: notes, checked against their senders' signatures and without marks, and their attachments.
The handset gets no key, note or receipt, and is no neighbor, so its successor with the same index can be the reader. A revoked handset is refused as before.

A note file was rejected, as it needs a person who knows of the risk. A flag in the advert was rejected, as earlier releases would read it as a generation and no longer lock a revoked handset.

**What stays.** Both ends need this release. The first version [let a revoked phone read the handset](revoked-phone-reads-retired-handset.md).

**Cost.** No byte in other sessions. One short session after each start of a member who is near the handset. One of an earlier release is dialled at intervals that grow to an hour.

**Tests.** `WithdrawnMemberTest`.
