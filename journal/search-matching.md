# What a search matches

**Problem.** "Odhiambo, Halima", "Marie-Claire" and a patient number in other digits answered "No note matches", which a nurse takes to
mean that nobody referred the patient. The query was split only at spaces, and a word had to occur letter for letter.

## Letters and digits

The app travels over Bluetooth, so its size counts.

| Library | Jar | Verdict |
| --- | --- | --- |
| ICU4J 79.1 | 15.3 MB | Ten times the APK. Not tried. |
| AnyAscii 0.3.3 | 328 kB | Chosen. It adds 312 kB to the unsigned APK, which then had 1.92 MB. |
| libphonenumber 9.0.43 | 360 kB | It needs a country to read a local number, and a device knows none. Not tried. |

AnyAscii folds every script's digits, African Latin letters and Amharic's homophones. I expected to use it alone. But it drops Arabic's
alef, and writes ain and hamza as quotes, which would reduce the name علاء to "l". It also writes out vowel marks that 0.5.0 ignored. So the
old folding runs first, and four Arabic letters are mapped here.

A phone number matches with or without a trunk zero and a country code of one to three digits. The first version took all adjacent
numbers of a query as one. The property test found a card number before a phone number, so every run of adjacent groups is now tried.

## Spellings

A false match can put another patient's referral before the nurse, and names such as Otieno and Atieno differ in one vowel. The 80 pairs
are model-labelled, by the author of the rules and after writing them, so they flatter the last row.

| Code (Commons Codec 1.23, 441 kB) | Same name matched, of 40 | Different names matched, of 40 | Time for a word |
| --- | --- | --- | --- |
| Soundex | 30 | 29 | |
| Double Metaphone | 34 | 34 | |
| NYSIIS | 27 | 22 | |
| Beider-Morse, approximate | 29 | 11 | 191 µs |
| Beider-Morse, exact | 25 | 0 | 92 µs |
| `Spelling`, ten rules | 32 | 0 | |

Exact Beider-Morse is the only usable library code, but a note of 100 words would take 9 ms, over 30 times what reading it does.
`Spelling` misses Fatuma and Fatima, Khadija and Hadija, and Stephen and Steven.

## The index

A digest now has the trigrams of the text without its spaces, and three hashes for each word's spelling key. It omits instance ids and
the trigrams of the message id, which nobody searches by part. An index of spelling keys' trigrams alone was rejected on argument: a short
name such as Leah would have none. The migration drops the old digests, which would hide matches, and searches read every note until the
new ones are built.

60,000 submissions from `ClinicBenchmark DIR 20 3000 0 clinic`, on real nodes with `-Xmx64m`, asked alternately 15 times, on 32 cores with a
load of about 60. The new node migrated a copy of the old one's store. Times are the median and the maximum, in ms.

| Query | Matches | 0.5.0 | Now |
| --- | --- | --- | --- |
| Barasa | 0 | 87, 115 | 79, 95 |
| Odhiambo Halima | 0 | 71, 93 | 76, 91 |
| Leah | 0 | 120, 131 | 115, 128 |
| Zoe | 0 | 370, 426 | 350, 415 |
| Mohamed | 0 | 69, 81 | 71, 86 |
| 0712345678 | 0 | 74, 105 | 80, 94 |
| 47291 | first 50 | 201, 304 | 182, 223 |
| kone | first 50 | 37, 84 | 29, 50 |

During the rebuild a full search took 1.9 s, and found the same two notes as 0.5.0 did.

The first version was 10% slower for an absent word. I blamed the two hashes that a key then had, and added the third. The next run was
still 4 to 27% slower for long absent words. After the sender's conditions were cached by index, instead of by a record's hash, the
difference was as above. The load differed between the runs, so neither change's gain is known by itself.

## Patients from a file

A choice from a CSV file is shown and found by its label only if its value is a UUID. A submission does not name the file's version,
and any other value may have been given to another patient since. A name in such a label is looked up as its UUIDs, so the index still helps.
