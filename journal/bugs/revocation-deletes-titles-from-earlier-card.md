# A revocation deletes the titles of a card that was exported before it

**Found by** a tester. The importer lost the only copy when the revocation reached her.

**Cause.** The entries on a publisher's own card were dated at the import.

**Fix.** They are dated at the export, whose time the card has under its exporter's signature.

**Cost.** A thief who sets the clock back can export a card that stays valid, if a worker who has not heard of the
revocation imports it. Such a card is indistinguishable from a genuine one, and a lost handset is the more common case.

**Test.** `RevokedPublisherTest.cardExportedBeforeTheRevocationKeepsItsTitles`
