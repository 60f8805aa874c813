# Sending a referral onward

## Problem
A nurse had to retype a referral for the hospital. The hospital could not know who wrote it, its outcome never reached the
worker, and a retraction stopped at the clinic. All options below were weighed by argument; none but the chosen ones was built.

## The onward note
It is an ordinary reply to a third party, with the referral's body, type and attachments, and one more envelope field. Order, receipts,
members' copies, resending and retraction therefore needed no change, and release 0.5.0 reads it.

| Provenance | Why not |
| --- | --- |
| The nurse states the author | The hospital cannot tell a changed form. Kept for notes to one device, which have no signature, and shown as unverified. |
| Embed the signed note whole | Doubles the body, or hides it from 0.5.0 |
| **Carry what the worker signed except the body** | Chosen. The reader joins the two and verifies on each read, so no verdict is stored. |

The nurse's comment is a separate reply. Inside the field, 0.5.0 and records systems would have lost it.

## Statuses
| Path from the hospital to the worker | Why not |
| --- | --- |
| Directly | The worker must be shown that this hospital may speak: a signed grant for each hop. The clinic needs its own copy anyway. |
| Through the phone that sent it onward | Stalls while that nurse is away |
| One status sealed for the facility | A facility's copies wait for a second receipt, which a status never gets |
| **Outcomes to each member, at most eight** | Chosen. A member merges them into the referral's facts, which sends them on. `seen` goes only to the sender. |

Relayed statements get derived ids. With their own, the hospital's `seen` merged with the clinic's, and either could correct the other.
A tombstone stores no instructions, so a member that has deleted the referral seals them on without storing them.

## Later changes
One idempotent pass compares the referral with the facts of what was sent. A colleague cannot retract another phone's note, and letting her
would have added a second sender to every dispute. She sends a warning, which hides nothing and so needs no dispute.

"Sent" was first the only fact about a warning. A phone that was lost after stating it left the hospital unwarned, so the fact now also
records the receipt, and a colleague repeats an unconfirmed warning after a day. If every member warned at once, a clinic of five would ring the hospital five times.

A late photo is added to the onward note, so that it appears under its question and reaches a records system. It would expire with
that note, so after half its lifetime, or from a colleague, it travels in a reply, or in a repeat of its form. A photo that a colleague completes first can be sent twice.

## Versions across members
Each onward note first had its own pass, which named only its sender's notes and raised a warning that never fell. Testers found ten
ways in which a hospital ended with two versions, an old one or none. A pass now reads all versions of the referral and all members' notes to
one destination (`OnwardVersions.Series`), and sends what that destination lacks.

| How a hospital links two members' copies | Why not |
| --- | --- |
| `correctedIds`, across senders | A member cannot name a copy that her colleague sent at the same time. |
| The form's `deprecatedID` | Only forms have it, and it keeps a rejected edit after its original for good. |
| **The key of the referral's version, the keys of its earlier versions, and a round** | Chosen. Members who have not met compute equal values, so their copies are repeats. |

The hospital compares each new copy with those that share a key, if each sender serves the other's address, and states the result as facts.

| How a version becomes valid again | Why not |
| --- | --- |
| Lower the warning | A sender's retraction cannot be undone, release 0.5.0 shows only the texts, and a records system would need a post that undoes a correction. |
| **Send it again in a higher round** | Chosen. Warnings still only rise. It needs the content: after a deletion the pass only undoes `sent_onward`. |

A series counts as recalled only if a recall is known. Inferring that from the lack of a request would let a member who lacks the first version's
record retract a valid copy. A warning is not spread to the repeats of its note, since a nurse may retract one of two equal requests.

## What the burn test found
The hospital sent outcomes to the other members only while the onward note's sender was a member. After her revocation they reached nobody
(`-Dburn.onward_seeds=5`). Former membership now counts.

## A colleague who never met the nurse
Only member sessions spread the fact that a referral was sent onward, so the loss of the nurse's phone left the hospital unwarned.

| Who tells her colleagues | Why not |
| --- | --- |
| The nurse, by a sealed copy | It can be lost with her phone although the onward note was not. |
| Nobody: the worker warns the hospital | She knows the hospital only if a status has reached her, which has the same flaw. |
| The hospital, unproved | Carriers see a referral's id, so any device could ask for its photos and its correction. |
| **The hospital, with the nurse's signed grant** | Chosen. Whoever needs a warning has the note, and so the grant. |

The member who receives the onward note seals one status for each colleague of the nurse, and later statuses carry the grant too. A colleague accepts
it if its signer's handset had the key for which the referral was sealed, or a later one. A revocation does not void it, since a lost phone is revoked;
a thief can so add a destination only to referrals that he can read. The grant lists the photos that were sent. Without that, members whom only a hub joins would send each twice.

Seed 5 of the burn test then failed, and passed once the nurse got the grant too: without her outbox she had discarded the hospital's outcome.

A quarantined or deleted onward note gives no grant. The announcement of a routine note with no status is sent once.
