# Searches use an inverted index of each 64 notes

## Problem

Each note had [a Bloom filter of its trigrams](inbox-search.md). A word of two letters has no trigram, so its search read every
note: 25 s for 200,000. So did any absent word whose trigrams are common. The filters took 636 bytes a note.

## Options

| Option | Verdict |
| --- | --- |
| Add a bitmap of bigrams | It fixes two letters only. A trigram that occurs across a space, or a word of common trigrams, still reads everything. Not built. |
| One inverted index of the inbox | Words cannot be row keys, and each deletion would rewrite hundreds of rows. Not built. |
| **The sorted terms of each 64 notes, each with a mask of notes** | Chosen. A page is one encrypted row, and a deletion rewrites that row. |

A word of up to five letters selects exactly its matches. A longer one is also assembled from whole terms, since "Abdulrahman" must find
"Abdul Rahman". Any phone number could be assembled from a form's small numbers, so runs of numbers are terms of their own.
`SearchTermTest` checks on random text that the index hides no match.

## Numbers

200,000 notes, on a busy machine, with the same store.

| | Trigrams | Terms |
| --- | --- | --- |
| An absent word of two letters | 12.2 s | 0.07 s |
| An absent name | 0.22 s | 0.11 s |
| A patient's name; the first search after a start | 0.26 s; 0.42 s | 0.12 s; 0.61 s at a load of 130 |

Those notes have a vocabulary of 60 words, which flatters the index: it takes under 50 bytes a note. With 5,000 words by Zipf's law
(`HospitalBenchmark`) it takes about 450.

A word that is in a choice's label still selects every submission, since labels are not indexed.

## Export

Each of its three passes parsed every submission twice, with new parsers, which cost more than the parsing. Parsers are now reused,
a form's withdrawal needs only the header, another thread formats the next batch, and the inner zips are compressed once.
The node's CPU for 200,000 notes fell from 172 s to 106.
