# Timing the device commands and API

We ran each command once, and most API calls five times, against real nodes with 64 MB heaps. The
machine had 32 cores and a load average of 50 to 70, so times vary by a factor of two. Large input is
10,102 notes (27 MB), 3,000 devices, 600 titles or a 200 MB file. Figures are from ee7400b.

## The two worst

Both were bound by syncs in sequence.

| command | before | change | after |
| --- | --- | --- | --- |
| `inbox --cursor`, 10,102 entries | 33.0 s | Save the cursor every 100 ms and after each batch, not after each entry. Delivery was at least once already. | 3.7 s; 3.3 s with no cursor |
| `program enroll --csv`, 3,000 devices | 19.2 s | Write the directories on 16 threads | 9.3 s, with 11 s of CPU |

## Commands

| command | small | large |
| --- | --- | --- |
| `program init`, `enroll` | 1.1-2.2 s | 9.3 s |
| `program revoke`, `list`; `push` (large only) | 2.1 s | 1.6-2.1 s |
| `node`, until it is ready | 1.6-2.7 s | 1.9 s |
| `send` (large: 64 KiB) | 1.6 s | 0.9 s |
| `inbox` | 0.8 s | 3.3 s |
| `outbox` | 0.8 s | 2.3 s |
| `status` | 1.1 s | 0.8 s |
| `publish` | 0.8 s | 1.9 s |
| `fetch` of a file that is whole | 1.1 s | 1.9 s |
| `inspect` | 1.2 s | 2.4 s |

Small input costs the start of a JVM with picocli and Jackson. A class-data archive is untried.

## API, median

| call | small | large |
| --- | --- | --- |
| `POST /v1/messages` (2 KB, 64 KiB) | 4.7 ms, p99 31 | 5.7 ms, p99 48 |
| `GET /v1/messages`, all | 4 ms | 172 ms |
| `GET /v1/inbox`, all / 30 entries | 2 ms | 346 / 5 ms |
| `GET /v1/status`, `/metrics` | 4 ms | 4-14 ms |
| `GET /v1/roster` | 1 ms | 12 ms |
| `GET /v1/files` | 3 ms | 16 ms |
| `POST /v1/files` | 7 ms | 1.3 s |
| `GET` content | not timed | 0.6 s |
| Request, cancel, withdraw | 7 ms, 5 ms | 108 ms to withdraw |

Lists are streamed in batches of one device call each. A default page size would have been simpler, but
a client that forgot to page would silently miss referrals.
