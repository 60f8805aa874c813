# A stale replacement left two assigned versions with no conflict

- **Found:** by a tester. A colleague had replaced `dosage.pdf` by `dosage.docx` while the Replace dialog was open.
- **Cause:** a replacement ended only live listings, and only equal names show as a conflict.
- **Fix:** 409 `title_replaced` if the named title has ended and has a live successor under another name. Replacing the successor unasked would end a version that the publisher has never seen.
- **Cost:** one more refusal.
- **Test:** `StaleReplacementTest`.
