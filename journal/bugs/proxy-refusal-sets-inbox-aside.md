# A proxy's refusal set every entry aside

**Found by** a tester.

**Symptom.** A proxy answered CONNECT with 400. Each entry was set aside, although the server saw none.

**Cause.** The HTTP library returns the proxy's answer like the server's.

**Fix.** An answer without TLS to an https request ends the forwarder, or is retried as an outage if its status is
transient.

**Cost.** None.

**Test.** `RecordsClientTest.proxysRefusalOfATunnelBlamesNoEntry`
