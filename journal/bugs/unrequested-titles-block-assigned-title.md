# Unrequested titles in custody kept an assigned one out

- **Found:** by a tester. Beside a publisher with a large library, a phone filled its cache with titles that nobody had requested, and then reported `no_space`.
- **Cause:** each such copy became the second custodian, and only voluntary custody had a quota.
- **Fix:** once pinned copies fill 70% of the cache, a title that nobody awaits is fetched only if two other custodians are known. That leaves room for the brief's largest title.
- **Cost:** such titles get their second custodian from another phone, or later. The effect on `district` was not measured.
- **Test:** `CustodyTest.unrequestedTitlesLeaveRoomForARequest`.
