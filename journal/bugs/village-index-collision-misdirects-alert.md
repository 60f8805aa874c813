# A village's alert went to another after two laptops had drawn one index

- **Found:** by a tester. That happens in 2.4% of merges of 20 new villages each.
- **Cause:** the repair gave one village a new index, and signed audiences kept the old one.
- **Fix:** an audience also has a hash of each village's name, and the repair signs (former index, hash, new index), by which devices resolve it. A
  larger index space would only make it rarer, and an audience is a bit set. Deriving the change from the residents' entries would read every edited
  member on each phone, and confuse a reused name with it.
- **Cost:** two bytes for each village of an audience, which earlier releases skip, and a roster entry for each repair. Until that repair arrives,
  both villages get both's alerts.
- **Test:** `VillageCollisionTest`.
