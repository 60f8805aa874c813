# A phone that had moved district kept a withdrawn title

- **Found:** by a tester. A dosage chart stayed current on her phone, since nobody in her new district replicates the former one.
- **Cause:** a withdrawal or replacement was signed only in its listing's scope.
- **Fix:** its signer also appends a `RetractionCopy` to the national log. It applies only where that district lists the title, and has the original's key, so a reinstatement that knows either overrides both. A second, national retraction would have ended such a reinstatement.
  Marking foreign titles as unconfirmed was rejected: the phone would never ring, and would keep serving them.
- **Cost:** a new kind of entry, which earlier releases only relay. Every device of the nation stores one for each district's withdrawal or replacement, and `program cut` lists those twice.
- **Test:** `DistrictCatalogTest.movedDeviceHearsOfRetractionsFromItsNewDistrict`.
