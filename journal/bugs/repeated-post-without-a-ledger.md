# A post that is repeated without a ledger has the present values

A forwarder whose cursor file is lost repeats a personal note under its key, with the present `index`, `recovered`,
`sender_status` and names. No forwarder can do better while those fields exist.

Take a note whose sender is later revoked. In one history a post with `enrolled` reached the receiver and its answer was lost.
In the other, nothing was posted. Equal bytes need `enrolled` in the first; a true answer needs `revoked` in the second.
Without the cursor file, forwarder and device are in the same state in both
(`InboxReaderTest.deviceCannotTellAnUnansweredPostFromNone`).

| Option | Why not |
| --- | --- |
| Record each attempt on the device | That is a second ledger, on the same machine. The run that showed the fault had also wiped and restored the device. |
| Post the values of the note's arrival | A new records system would be told that a stolen handset is `enrolled`. A restore still changes `index`. |
| Put the values in the key | The receiver would store the referral twice. |
| Drop the fields, as a facility's payload does | Receivers that follow the manual of 0.5.0 read them. |
