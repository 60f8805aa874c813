# Giving up on a lost machine, and showing who waits

## Problem

The [outage window](outage-window.md) doubles each failure timeout, so a machine that was lost for good held its neighbors for 5 to 6.5 minutes.
Nothing named it. A stopped run wrote no reduction.

## Options

| option | verdict |
| --- | --- |
| A window that doubles faster | A restart of 40 s would skip hours of contacts. |
| Only an operator's command | An unattended run would still wait. |
| The same window for 30 s after the failure timeout, then no limit; and a command | Chosen |

By default an outage of up to 50 s costs what it did, at most 18 virtual seconds, and a loss delays the run by 50 s. With four launchers on a
busy machine, the survivors gave up on a killed one after 52 s. **An outage between 50 s
and 6 minutes now costs more:** the neighbors run at full speed without that machine's contacts until it returns. `--failure-timeout` moves the limit.
The processes of one machine keep the doubling window, as their launcher restarts them.

The statuses spread by gossip to four random neighbors every 2 s. A collector would have been simpler, but would go silent with its machine.

A stopped machine still computes its figures, with the oracle. For 776 devices of `nation` at day 3.5, SIGTERM to `reduced/` took 22 s on a busy machine.

## The timeline

A thread's CPU clock is a system call, so one span in 64 is timed. With one in 16, a profile put the whole timeline at 1.5% of the CPU time, two
thirds of it in those calls; the rate was then lowered, and not profiled again. The collector's and compiler's times are their threads' from `/proc`.
Idle time has no owner, so each interval's is divided by the share of it in which each cause held. A pause of the whole machine inside a sync therefore counts as disk.

The first report called a machine with 1.7 times the CPU time "work". It had the median's syncs, and was slow. Work is now judged by the number of syncs, and speed by the CPU time of each.
