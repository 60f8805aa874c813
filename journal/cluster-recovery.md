# Recovery in the replay cluster

The cluster must carry on without any process or machine, and the checker must still know what every
disk held at every instant. The options below were compared on paper unless a figure is given.

## Who may step a device

An encounter's arbiter can be on another machine. If it dialled the device's host directly, a step
would save one local hop, but a paused arbiter could wake up and drive a device that its home had
already taken back, and a market's arbiter would need a connection to each of 400 processes. Every
step therefore passes through the home, and a loan dies with its TCP connection. That needs no lease
timer, epoch number or retransmission: the radio model already has a meaning for a lost message,
which is that the device went out of range.

## History that survives a kill

| option | cost | verdict |
| --- | --- | --- |
| Write the history after the commit | none | A kill in between hides a copy from the checker. |
| Sync a history file before each commit | 2 fsyncs a commit, on a disk that does 21,000 a second | Halves the rate, and records commits that never happened. |
| A history table in each store, exported at the end | A growing table in 3,000 stores; must be rescued before each wipe | Correct, but the demo could not follow a note. |
| One row with the records that the process's file has not synced yet | One small row a commit; 4 syncs a second for each process | Chosen. Opening a store appends the row again, and the checker ignores duplicates. |

## Where a restarted replayer resumes

The first design was a durable high-water mark: no step beyond a time that is on disk, and a restart
at that time. At full speed, devices are not in step: one with no more contacts runs to the end at
once. The mark would then either put a whole replayer out of range for the rest of the run, or act as
the barrier that the scheduler avoids. Each device now resumes from its own checkpoint, and the
guarantee moved to the host, which stores the time with each commit and refuses anything earlier.

The energy of a device that is lent out is not in its home's state for up to two hours. The home sees
the battery reading in each step that it forwards, and corrects the ledger from that. Energy spent
after a charge that falls inside the lost interval is not recovered.

## Rejoining an encounter

A stay could be entered only at its start. A restart two minutes into a market therefore cost the
replayer's devices the whole market, and if it was the arbiter, everybody else too.

| option | verdict |
| --- | --- |
| Divide the stays at the time of the restart | The other replayers would no longer derive the same encounters. |
| Run the encounter again from its start, with the radios off until the present | Helps only the arbiter's own devices, and a checkpoint within the stay is ahead of it. |
| Let a device enter and leave in the middle of its stay, and have its home retry | Chosen. One mechanism covers restarts, pauses, partitions and empty disks, with no new message. |

A revoked device used to stay in its encounter as a radio that never answers. It is now evicted, and a new loan
is refused until that has happened, so two copies of its state never drive one device. A device that is
behind skips to the arbiter's time as if paused. That is limited to 10 minutes, well within the hour that
the checker allows a report.

Three unpaced runs with markets and 3 replayers had 13 kills and 6 pauses of a replayer and 6 kills of a
host. Each ended with no violation and one result for each gathering.

## Dead or slow

- A timeout on a clock blames the peer for our own pause: after `SIGCONT` every deadline has passed.
  Timeouts are counted in read intervals and ticks instead.
- A long garbage collection stops heartbeats. For a process on the same machine, growing CPU time
  counts as a heartbeat. Runs at load 76 on 32 cores had equal commit digests, so nobody was timed out.
- Putting a killed host out of range at once is right when clients are waiting. At full speed a
  two-second restart is hours of virtual time, so an unpaced run waits for one timeout first.

## HTTP writes

Running a call at the time of the device's last step is causally safe, but an idle device's last step
can be hours old, and the note would expire that much too early. A write therefore asks the replayer
for a step at the present.

Wrong guess: after two timeouts, the call was allowed into any step, on the assumption that a lagging
device is being stepped anyway. With 401 devices in one encounter at a speed that four machines could
not hold, only 1,070 of 12,100 posts were saved. A late call now wakes its device at its own time.

That device later catches up faster than the pace, and clients saw 91 lifetimes end early by the wall
clock in one run. Setting the paced clock back to the slowest device would have fixed it, but blocks
writes on every device that is already ahead. The lag is added to the lifetime instead.

## A clock that jumps

A whole machine that restarts while partitioned has only its checkpoint, so its paced clock is behind
by the downtime, and jumps when a peer answers. Its devices then ran through the skipped interval at
full speed. In `ReplayFaultIT`, a request with 5 wall seconds to live expired after 0.25.

| option | verdict |
| --- | --- |
| Store the wall clock in the checkpoint, and add the downtime | A machine that boots with a wrong date would move the whole run, and a run stopped overnight would resume at its end. |
| Refuse writes until every peer has answered | One dead machine would block its neighbors' clients for good. |
| Reboot the devices at the end of the jump | Chosen. An age clock does not count downtime, so it needs no wall clock and covers every cause of a jump. Lifetimes end late by at most the time since each device's last commit. |

Replayers of a new run also start a few hundred milliseconds apart. Rebooting for that would make a
paced run differ from `simulate`, so jumps count only after an HTTP write or a restart somewhere.

## What only real machines found

An arbiter wrote the energy record of a borrowed device into its own machine's history, and that
machine's check rejected it. It takes a charge during a remote encounter, which did not happen in
`tiny`. The record now goes to the home, and the equality test uses two-hour charge periods.
