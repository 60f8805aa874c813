# An uplink carries other villages' titles

**Found by** a tester. A gateway downloaded 20 MB that was assigned only to another village.

**Cause.** Carrying any assigned title has the energy class of a request, which was the uplink's filter.

**Fix.** Only titles that the node or a device behind it needs cross. A summary states 32 demands at most, so a node
that has more asks for another session after each that brought a title.

**Cost.** A hub fetches a title only once its site has asked for it.

**Test.** `UplinkTransferTest.titleOfAnotherVillageDoesNotCross`
