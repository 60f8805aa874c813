# A revoked publisher still changes the catalog

**Found by** a review. Through one carrier that had not heard, a revoked handset sent an alert and a title to
devices that had, and deleted a chart there.

**Cause.** Any handset that ever had the right could sign, so that its earlier titles would outlive it. A signature
does not tell earlier from later.

**Fix.** The authority dates a publisher's revocation or replacement, and the first receiver dates each page. Later
pages are refused. A carrier stores the signature of each part that it receives, so it can cut the log back once it
hears, if its own clock agrees. Two designs were rejected. Refusing every unknown entry leaves new and wiped phones
without the forms of a replaced publisher. An endorsement by another publisher fails in a programme that has only
one. The rule at first covered `--no-publisher` too. `RosterEditBurnTest` then failed: an enrolled handset that had
not heard reported a title as saved, and its copies were silently discarded. So the script's `--demote` variant
still shows, deliberately.

**Cost.** 10 bytes for each page sent, and a table with 83 bytes for each part received. A carrier that discards
entries reloads, which closes its links. The rule compared only wall clocks,
[until ages were added](wrong-date-defeats-publisher-revocation.md).

**Test.** `RevokedPublisherTest`
