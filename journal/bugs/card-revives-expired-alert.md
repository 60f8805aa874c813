# An alert that expired on a card is active

**Found by** a review. An alert was imported after its lifetime, and was `active` and unopened, though silent.

**Cause.** A card has no clock. Its age can come only from the wall clocks of the exporter and the importer.

**Not fixed.** A card that is a month old and a new card on a phone whose date is a month ahead give the importer
equal inputs. Any rule that expires the alert in the first case hides a live alert in the second, and a wrong clock
must not give a wrong answer. A stale alert that does not ring does less harm than a cholera warning that nobody sees.

**Test.** `AlertTest.alertThatExpiredOnACardIsNotActive` is expected to fail.
