# Checking a district's history quickly

## Problem

Counting copies at every instant needs every token change of every note. The estimate was 15 million
events for `district`. The first real run showed about 30 copies made per note, which makes it 43
million events and 650 MB. The analysis is part of every run's wall time.

## Design

Commits stay encoded (15 bytes an event) until their device is scanned, and are released after it.
Devices are scanned in parallel. Only token changes outlive the scan, as two `long`s each, grouped by
note. Notes, streams and late-note diagnoses are then independent, and parallel too.

The codec is derived from record components by reflection, so a field is declared once. I expected it
to be the bottleneck. It was under a tenth of the profile's samples, so it stayed.

## Measurements

The input is a `clinic` seed 1 run with files, repeated 8 times under different device indexes and
message ids: 3,000 devices, 42.8 million events, 648 MB. The time is that of `analyzeRun`, with the
oracle and all output files, on 4 threads. CPU is the whole process's user time. The 32-core machine
had a load of about 45, and each row is one run, so differences under 10% are noise.

| version | wall | CPU |
| --- | --- | --- |
| Each change appended to its note through a concurrent map | 22.6 s | 74 s |
| A bit set for "is this device local" (reverted) | 21.6 s | 75 s |
| Changes appended to 512 partitions, then grouped one partition at a time | 18.5 s | 60 s |
| Also one tally per thread for the figures | 17.3 s | 64 s |
| The same with a 2 GB heap instead of 10 GB | 20.3 s | 74 s |

The bit set was a wrong guess: the profiler blamed a third of the time on a small map lookup, and after
the change the same samples moved to the lookup of the note. The cost was the cache misses of reaching
a random note's array 40 million times, which the partitions turn into sequential writes.

## Serial phases on 32 cores

On 32 cores the analysis of `district` took about 6 s, and a profile by time showed one or two busy
threads for a third of it. It now takes 3.3 s, with the JVM's exit. The phases below are read from two
such profiles on a shared machine, to 0.2 s.

| change | before | after |
| --- | --- | --- |
| A partition's changes are counted, then copied to arrays of the exact size | 0.7 s | 0.2 s |
| A path search offers a note to a gathering once for each interval, not for each attendee | 1.1 s | 0.5 s |
| Figures and title replicas run beside the note results, and tallies merge without encoding | 1.1 s | Hidden, which exposed 0.4 s of writing CSV |
| The device with the most commits is scanned first | 1.4 s | 1.4 s; no single-threaded tail, but fewer free cores |
| Note results in a sorted list, rows formatted in parallel, path searches that stop at the oracle's arrival | | Not timed by themselves |

Checking during the run was not built. A scan needs all of a device's commits and faults in order, and
the checker would no longer read the files that `vikela check` reads.

## Roofline

Decoding 650 MB and moving 24 bytes a change twice is a few CPU-seconds at memory speed. The rest is
per-event objects, five trackers that each look at each event, and a boxed sort per note; none is above
about a tenth of the profile. Decoding into primitive columns would remove most of it, at the price of
a checker that is harder to read than the code it judges. It was not done.
