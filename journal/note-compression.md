# Compressing notes before sealing

**Problem.** A filled ODK form has about 2.5 kB, most of it element names, and travelled as it was. A contact of 20 s at 12 kB/s moved
about 75. The aim was 250, with a decoder that costs less than a note's cryptography, since a hospital decodes every note on one core.

## Data

- **Forms:** the 16 XForms of over 20 kB in the tests of Medic's `cht-conf-test-harness` 5.0.4 whose submissions have 1 to 5 kB. Each was filled
  up to 100 times with random choices, names, numbers, UUIDs and words. The forms are real; the answers are generated, and their free text has a
  vocabulary of 46 clinical words, most of which the dictionary has too. Six forms (483 submissions) tuned the constants. The other ten (874) were only measured.
- **Text:** five notes of PriMock57, by Babylon Health's clinicians: the third consultation of each day. They tuned nothing.
- **The dictionary** (15 kB) was written by a model before it read any of these, and has not changed since. It has invented notes in English, French and Swahili,
  and invented submissions with ODK Collect's header. Its author knew the usual vocabulary of such forms.

## The codec

Mean bytes before padding. Times are for decoding one tuning form on a shared 2.6 GHz EPYC, where a facility note's cryptography took 100 to 123 µs.

| Option | Tuning forms | Other forms | Text | µs |
| --- | --- | --- | --- | --- |
| None | 2,478 | 2,695 | 900 | |
| bzip2 | 1,035 | 1,105 | 578 | |
| LZMA | 965 | 1,027 | 560 | |
| Deflate | 957 | 1,021 | 526 | |
| Deflate with our dictionary | 770 | 835 | 446 | |
| Context mixing of 3, 4 and 5 counters (commit "Try a context-mixing codec for notes") | 496, 492, 488 | | | 363, 488, 600 |
| Logistic regression on four contexts (commit "Try logistic regression in place of the mixer") | 518 | | | 181 to 208 |
| Static tables of order 3, and regression for matches | 515 to 522 | | | 155 to 165 |
| The same, of order 2 | 531 | | | 135 to 154 |
| **Static tables of order 2, and one counter for a match** | **541** | **587** | **400** | **89 to 94** |

The last three code an XML end tag's name as one bit, a byte that continues a match as one bit, and any other byte as one symbol of a range coder.

- No library reached the aim: by its size, deflate with the dictionary would move about 200 forms. So the codec is our own, and its bytes depend on no platform.
- The form's own blank as deflate's dictionary gave 613 bytes over all 16 forms, where ours gives 571. Also, a member who lacks that
  version of the form could not open the note.
- Each by itself, on the variant where it was tried: predicting a name from the previous element's gains 3 bytes; separate tables inside tags, 7;
  a minimum match of 3 bytes instead of 4, 9; a match table of 8,192 slots instead of 4,096 would gain 3; knowing whether a match is in the dictionary loses 8.
- Wrong guesses: that mixing would take 150 µs, and that static tables would cost 15% more bytes than adaptive ones. A note is too short to teach its model much.
  Ending the contexts of hexadecimal digits at order 0 gained only 0.2 bytes.

## Where it happens

| Option | |
| --- | --- |
| A field of the envelope | The signature covers it, so the inbox must store it, and members pass it on. A member on 0.5.0 could never read the note, and each search or export would decode it again. |
| **Between signing and encrypting** | Only the cipher knows of it. The inbox and copying between members gain nothing, and a stored note needs no dictionary. |

Only an envelope's last run of text is compressed, so a random body costs about nine byte reads and no byte. Padding keeps five significant bits and at
least 32 bytes, for a mean of 16 bytes. It blurs the size that answers cause, and does not hide it.

## Who can read it

| Option | |
| --- | --- |
| A programme's setting | One handset on 0.5.0 would silently ignore its referrals. |
| A bit in the hello or beside a receipt | A worker never meets the hospital, and a carrier could forge the second. |
| The roster entry alone | Upgraded handsets would need new entries, and an entry outlives a reinstalled app. |
| A signed notice alone | Every village's first notes to each destination travel uncompressed, and one absent member stops it for a facility. |
| **The entry for a handset's first incarnation, and a notice for any other** | |

Release 0.5.0 can run a directory that `program enroll` made, which would make its entry false. So such a directory has a line that 0.5.0 refuses, and
a programme that may still have handsets of 0.5.0 gets directories without the line and without the statement.

A note is not sealed again when a member on 0.5.0 joins. With a real 0.5.0 node she issued no receipt, showed neither it nor its successor, and copied both from her colleague.

## Results

Real nodes on loopback, on a machine whose load was 35 to 130 on 32 cores, run alternately.

| | Before | After |
| --- | --- | --- |
| Forms that a carrier gives a facility in 20 s, at 12 kB/s and 100 ms each way; the ten other forms, mean 2.7 kB | 67, 68, 70 (0.5.0) | 249, 254, 252 |
| All bytes of that contact, for each form | 3,113 to 3,172 | 861 to 867 |
| A hospital's CPU for each of 20,000 notes of 3 kB, in µs, with compilation | 1,005; 1,018 | 1,204; 1,314 |
| Its notes/s | 1,529; 1,119 | 1,015; 920 |

Ingest has only two runs each, and its rate is noisy. It costs 20 to 30% more CPU, which is more than the decoder's time alone predicts. That was not profiled.
