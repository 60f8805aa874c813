# A retracted submission was forwarded after an outage

**Found by** a tester.

**Symptom.** Submissions that were retracted or deleted while the server answered 503 were submitted when it recovered.

**Cause.** The forwarder worked through a page that it had read before the outage.

**Fix.** `EntrySender` reads the entry again before each attempt. An entry that a restore has removed is still sent, as
the forwarder may hold its only copy.

**Cost.** One more call to the device for each request.

**Test.** `OpenRosaServerTest.formThatIsRetractedOrDeletedDuringAnOutageIsNotSubmitted`
