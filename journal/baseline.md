# The baseline

`e576986`, tagged `baseline`, is the first commit on which notes were measured end to end on a real
cluster: in the demo, on a whole district and on a real trace. Later versions are compared with it.

| check | result |
| --- | --- |
| `vikela demo --once` | A referral sent over HTTP crosses a courier, and its receipt returns, 20 s after the command starts. |
| `scenario import tij_InVS.dat`, then `replay --file-scale 1024 --replayers 2 --devices-per-process 50` | 47 s on a loaded machine, no violation, 56.25% of urgent notes in 72 h (oracle 68.15%). |
| `simulate` against `replay` | Identical `note_results.csv` on that trace. `tiny` at file scale 1, one process a device on four machines, has the simulator's `commit_digest`. |

The district had 3,000 devices, 21 days and no files, and ran once on a virtual machine with 8 cores:

```sh
vikela scenario generate district --seed 2 --titles 0 --output district
vikela replay district --output run --replayers 2 --devices-per-process 800
```

| figure | baseline | oracle |
| --- | --- | --- |
| Urgent notes shown in 24 h | 54.44% | 64.69% |
| Urgent notes shown in 72 h | 98.65% | 99.75% |
| Routine notes shown before expiry | 99.95% | 100% |
| Contacts caught | 99.97% | |
| Discovery power | 10.2 mW | |
| Control bytes in a median session | 4,191 | |
| Violations; radios out of energy | 0; 0 | |
| Wall time; CPU time | 1,564 s; 4,889 s | |
| Peak resident memory of all processes | 8.0 GiB | |
