# The HTTP server and the webhook's client

## The problem

1,100 clients that each sent half a request line blocked every call of release 0.3.0, for ever. The JDK's
server gives a thread to a request as soon as one byte arrives, and its only timeouts are global system
properties that bound a whole request or response, which would also cut a long poll or a slow upload.
Android does not have that server at all.

## Options

| option | why not, or why |
| --- | --- |
| The JDK's server with `maxReqTime` | Cuts healthy slow uploads; not on Android |
| Javalin | 43 MB and 0.5 s for an idle process against 27 MB and 0.2 s (earlier measurement); a replay starts thousands |
| HttpCore's own `HttpServer` | Its socket timeout covers reads only, so a paused reader holds a thread for ever. It also consumes a refused body with no limit before it flushes the refusal. |
| **HttpCore's parser and framing, with our acceptor** | Chosen |

Only the last was built. One mechanism covers half-sent headers, silent uploads, idle keep-alives and
paused readers: each connection knows how long its present read or write has blocked. The acceptor
closes it after 30 s. A timeout alone would still have let 1,100 stalled clients block the app for
those 30 s, so at the limit of 1,024 connections a new client evicts the longest stalled one. A long
poll waits for the device and not for its client, so it is never evicted.

One trap: the library closes the chunked stream when a body's writer throws, which sends the final
chunk and makes a truncated listing look whole. The response cuts the socket first
(`HttpListenerTest.failedBodyHasNoFinalChunk`).

## The webhook

`java.net.URI` has no host for `emr_api`, and both JDK clients ignore `user:password@` and
`https_proxy`. The webhook now uses Apache HttpClient, which shares HttpCore. Calls to the device stay
on `HttpURLConnection`, for the start-up time of short commands (`command-timing.md`).

## The heap of stalled clients

Timeouts and eviction bound connections, but not what each holds. On a 64 MB node, each of these exhausted the
heap: 12 paused uploads of a 4 MB form, 20 paused submissions, 100 paused JSON bodies of 1 MB, 1,000 paused notes
of 85 kB, and 100 paused readers of an inbox of large notes. After 1,100 abandoned long polls, new calls were refused.

Every buffered body now reserves its heap from a quarter of the maximum. A call that does not fit closes the
holder whose client has stalled longest. In the same trials an urgent note and a publish then took at most 1.6 s.
Behind 40 concurrent uploads they took over 6 s, since the device rewrote a chunk for each part of 128 KiB; with
parts of 512 KiB they take 0.9 s.

Two designs were rejected without a trial. Reserving by `Content-Length` at once lets silent clients queue for
heap that they never use, so a reservation waits for the first 4 KiB. Spooling to temporary files puts patient
data outside the store, and fails on a full disk.
