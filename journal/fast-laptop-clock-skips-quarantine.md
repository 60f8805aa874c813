# A clinic whose date was behind the laptop's kept a thief's note and retraction

**Found by** a tester. They arrived after the `push` to another device, and were not quarantined when the revocation came.
Another tester saw such a member exempt the note on her colleague too.

**Cause.** The clinic compared its own arrival dates with the laptop's signing date.

**Fix.** A note also counts as late if the clinic's date and age clock both make it younger than the revocation's
[proven age](laptop-minutes-behind-deletes-titles.md).

**Cost.** None. A retraction stays in force if such a clinic has rebooted since its arrival: one from before the
revocation has the same readings if the clinic's clock stood still while it was off.

**Test.** `LateQuarantineTest`; its `laterRetractionCeasesToApplyAfterAReboot` is expected to fail.
