# A full file cache blocked the app's update

Found by a review that read the app against Android's source. It was not seen on a handset.

On a phone whose cache had filled the flash, the installer would refuse the update for lack of space.

**Cause.** The cache leaves 128 MB. The installer uses only space above Android's low-storage threshold, up to 500 MiB.

**Fix.** Before it starts the installer, `UpdateActivity` has the cache evict unprotected copies until 100 MB is
allocatable. If they do not suffice, it evicts none and names the shortfall. A larger reserve was rejected: a phone with
less than 600 MB free would then fetch no form, and no update either.

**Cost.** Evicted titles may be fetched again. Between updates, Android may still warn of low storage. The installed
version does the eviction, so an update from 0.4.0 does not benefit.

**Test.** `HostEvictionTest` for the eviction, and `UpdateActivityTest` for the shortfall. No test has a real installer.
