# Two test JVMs could get one port

A review found that tests probed a port, closed it and had a child bind it later.

**Cause.** Nothing reserved it meanwhile, and the hosts file's ports were in the range of outgoing connections.

**Fix.** `PortAllocator` takes even ports below that range, and keeps the next UDP port bound to exclude other
JVMs.

**Cost.** One socket for each port until the JVM exits.

**Test.** No failure was seen; the integration tests of nodes and replays use it.
