# A clinic whose date was behind the laptop's kept a thief's note and retraction

**Found by** a tester. They arrived after the `push` to another device, and were not quarantined when the revocation came.
Another tester saw such a member exempt the note on her colleague too.

**Cause.** The clinic compared its own arrival dates with the laptop's signing date.

**Fix.** A note also counts as late if the clinic's date and age clock both make it younger than the revocation's
[proven age](laptop-minutes-behind-deletes-titles.md).

**Cost.** None. For a clinic that has rebooted since, see [the later fix](reboot-keeps-stolen-retraction.md).

**Test.** `LateQuarantineTest`.
