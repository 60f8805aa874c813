# A node did not start on a full disk

A tester left 500 kB free. Each start failed with "cannot load SQLite's library".

**Cause.** The driver extracted its library of 1 MB to the temporary directory at each start.

**Fix.** The distribution has the library in `lib/native` for Linux and macOS on x86 and ARM, and loads it from there.
Releasing the repair reserve would have worked only once.

**Cost.** The distribution grows by 12 MB when unpacked. Other platforms still extract the library.

**Test.** `DistributionIT.storeOpensWithoutExtractingTheNativeLibrary`.
