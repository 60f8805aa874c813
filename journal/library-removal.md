# Removing a title

**Problem.** Beside the publisher, each of a worker's downloads knows one custodian, so she takes custody of
all of them. Her store fills with copies that nothing may evict, and her next request stays open.

| Rule for Remove | Verdict |
| --- | --- |
| Delete at once | Drops the last copy after the publisher's disk is lost. |
| The eviction rule: two other custodians | Never holds in the very case that was reported. |
| Refuse without evidence | A restart forgets all evidence, so Remove would usually fail at home. |
| **Record it, and delete once an earlier custodian is known** | Chosen |

The first three were rejected on argument. Waiting costs nothing, because space is useful only in a contact,
and the evidence arrives in that contact's summary, before downloads are planned. The earliest custodian
knows no earlier one, so crossed removals leave a copy. `RemovalTest` checks this in 20 trials of five holders
with cuts and restarts. The custodian must be in the session: with stored evidence,
a wiped publisher [lost its title](bugs/remove-drops-last-copy.md).

**Cost.** A removal beside the publisher leaves one custodian, as before the title left it. Other holders
may count the remover as a custodian for up to a week.

**The freed space.** The cache policy fills free space, and beside the publisher its downloads are in custody
too. A request that needs two removals would lose the first one's space before the second. Reserving space for
all open requests would change the tuned policy on every device. Instead a removal pauses the policy's downloads
for a day, on that device alone. No scenario removes a title, so no figure changes.
