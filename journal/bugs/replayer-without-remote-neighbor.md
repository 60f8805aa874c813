# A replayer that knew only its own machine took every run for new

A tester used `--replayers 2` on two machines. After one was replaced, the replayer whose devices met nobody of the other machine began again at time 0
with no fence. Its devices reused sequence numbers, and `check` gave `FAILED`. A machine that reached no other also ran alone, and exited with 0.

**Cause.** A replayer connected only to those with which it shared a contact, and took the hello of one on its own machine for the run's.

**Fix.** Each replayer also connects to one on the previous and the next machine, and only a hello from another machine counts as reaching the run.

**Cost.** At most two more connections. A replayer waits for those two at the start and the end, as for its other neighbours.

**Open.** A replayer is still not fenced if the machines of all its neighbours are replaced together with its own. That needs the news of a running peer to be forwarded, and
a new run to wait until every reachable replayer has answered.

**Test.** `MachineNeighborTest`.
