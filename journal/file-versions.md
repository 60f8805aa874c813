# Names, versions and forms

## Problem

Trials of 0.3.0 on real nodes gave wrong answers. A cut during a replacement left `formList` empty,
because the catalog entry deleted the old version before the new one arrived. A second name for the same
bytes erased the first. New bytes under a live name left two versions, and ODK served the old one 7 times
of 8. A second publisher could bring back a withdrawn chart. A truncated XForm replaced a working one.

The options below were decided by argument and by tests, not by measurement.

## What a catalog entry says

| option | verdict |
| --- | --- |
| Reinterpret version 1 entries as being about one name | A title that was renamed and then withdrawn would come back under its first name. |
| The latest entry for a name wins | A restored publisher would silently hide a version that it never saw. |
| One statement for each publisher, title and name; a replacement ends each known version explicitly (chosen) | Versions that nobody has ordered stay, and are flagged. |

A log per incarnation forks if the disk is restored with its counter, cloned, or loses its last page, and
a fork never converges. A publisher now starts a log with a random nonce after every load. That costs a
signature and about 12 bytes for each start in which it publishes. Logs then arrive in any order, so a
statement carries a revision. A first draft let a withdrawal win every tie, which would have undone
"withdraw, then publish again" inside a version 1 log.

A statement that ends another publisher's listing at first repeated its revision, and won the tie. On real
nodes the owner then changed the course of a chart that had been withdrawn for a wrong dose. The higher
revision revived the chart and deleted its holders' notices. Ending a listing now skips a thousand revisions,
so in practice only a statement made in knowledge of it follows it. An owner's new incarnation still does.

## Who is told of a withdrawal

At first a notice needed a whole copy or a completed request. That missed a worker who had saved an assigned
or cached title whose copy was then removed or replaced. It also gave one notice for each version that she had
fetched, the older ones at her next restart. A device now keeps an empty row for each title that was ever whole,
and adds one notice for all the versions that a withdrawal ends.

## When the old version goes

Keeping it until its successor is whole is not enough for a form: the new definition arrives before
its media, and for that time no version works. Teaching the core the `-media/` convention was rejected.
A statement lists the names that its file requires, and the ODK layer fills that in at publication.

Outdated copies are served to the app but not sent to peers, since a device that never had the old
version should not acquire it. A large outdated copy could block its own successor for ever, so an
explicit request may evict it as the last resort.

Publishing withdrawn content again needs `reinstate`. An exception for the handset that withdrew it
[revived a wrong chart](bugs/directory-reinstates-withdrawn-file.md).

## A restored catalog

The roster's recovery flag was not reused: it can clear in a session that is cut before any catalog
page arrives. The catalog has its own, which a finished reconciliation with a confirmed peer clears.
After a day any peer suffices, or a network that was restored as a whole would wait for ever. `formList`
answers 503 meanwhile; an empty or old list could make a client delete or downgrade its forms.

At first any confirmed peer sufficed, so a new handset with an empty catalog brought a replaced form
back. Ignoring a peer that lacks entries is not enough: it has them one round later, and then agrees. The
device therefore stores the peers that it sent entries to, and accepts one only in a session where it
brings new entries and lacks none. The first such peer restarts the day. A third device that got the old
entries through such a peer still confirms them, as does any peer that is exactly as old as the backup.

## Validating forms

The structural checks run on every host. JavaRosa runs behind a service interface on a node, with
placeholder external instances so that it opens no file. The first version built a DOM and then ran
JavaRosa; a valid 4 MB form killed the request on a 64 MB heap. The checks are now one SAX pass, and
JavaRosa is skipped, with a warning, if the heap is under 60 times the form's size. A 1 MB form passes
through both on 64 MB.

An encrypted submission hides its priority. It is urgent unless its form is known and has no priority
field, because a survey sent as urgent costs copies and a referral sent as routine costs a day.
