# A resubmitted original undid its correction

- **Found by** a tester, on real nodes.
- **Showed:** a replacement handset submitted an old form, which became the current referral.
- **Cause:** the inbox indexed only edits that named no message id, and a repeat inherited no correction.
- **Fix:** `VersionGraph` ([corrections](../corrections.md)). The API's `replaces` gives a forwarder every earlier version, across gaps, deletions and restores.
- **Cost:** 10 bytes in each form's record and 10 more in an edit's, an index row for each, and a second XML parse on arrival. One background pass after the upgrade. A repeat of a correction with no idempotency key now replaces its first copy.
- **Test:** `ReferralVersionsModelTest`, `FormEditTest`.
