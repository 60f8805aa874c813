# A phone stayed locked after headquarters had kept it

- **Found:** by a tester. The roster said enrolled, and the phone refused every referral beside informed devices.
- **Cause:** a revoked handset stopped advertising, although a cut can undo a team's revocation or a void enrolment.
- **Fix:** it stops only once the programme's key has revoked it. A device dials it if its own roster has it working, with an entry of a revoked laptop. One that merely lacks the revocation does not, since it would hand over notes.
- **Cost:** such a phone sends an advert each second. It still dials no hub.
- **Test:** `LaptopConflictTest.handsetsThatHeadquartersKeepsWorkOnceTheyMeetAnInformedDevice`.
