# Concurrent test builds

Maven starts a module only after the tests of its dependencies, even with `--threads`. The slow modules form
one chain, `core`, `node`, `cli`, `android`, so their tests ran one after another.

| Option | Result |
| --- | --- |
| The `maven-turbo-builder` extension, which packages before it tests | The artifact could not be resolved, so it was not measured. |
| Install the jars, then test each module | Not tried: two checkouts on one machine would share those jars. |
| One build for each slow module in a copy of the sources, selecting tests by package | `node` has tests in `runtime`'s packages, which ran in the wrong build. Another such layout could have run in none. |
| The same, excluding the other modules' test files by name (chosen) | Each test runs in one build. Each copy takes the first build's compiled classes. |

On 32 cores, `.ci/run` took 9 min 13 s and 93 CPU-minutes in one run. Other jobs kept the load average between
80 and 105 for over five of those minutes. The sequential time of the same suite was not measured. Below 16
cores there is one sequential build.

| Build | Finished after | Slowest test |
| --- | --- | --- |
| `node` | 4:54 | |
| `core` | 6:05 | `BurnTest`, 231 s |
| Linters, other modules and the APK | 7:47 | |
| `cli` | 8:29 | `BlackBoxIT`, 178 s |
| `android` | 9:13 | `StoreContractTest`, 180 s |

## What the load found

At a load average of 120, `StoreCrashTest` once found a lost row in the copy of a frozen store. The likely
cause is that SIGSTOP took effect late, so the writer deleted a chunk file after its log had been copied.
`vikela inspect` had the same race with a running device. It now reports a damaged chunk only if two
consecutive copies lack it.
