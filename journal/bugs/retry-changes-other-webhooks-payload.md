# A retry without stored fields changed its payload

**Found by** a tester.

**Symptom.** The retry of an entry that 0.4.0 or another forwarder had set aside had another `index` under the same key,
and got 422.

**Cause.** The cursor had no fields for it, so the new entry supplied them.

**Fix.** They come from the first entry of the chain of retries. The cursor also saves them before the first attempt,
not after its failure.

**Cost.** One cursor write for each entry. A name or status that changed after a post whose fields were not kept still
differs: nothing records whether that post preceded the change.

**Test.** `WebhookTest.retryWithoutStoredFieldsHasTheFirstPayload`; its variant `AfterARenaming` is expected to fail.
