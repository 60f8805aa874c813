# A JSON body within the size limit exhausted the heap

- **Found:** by a tester. A post of 6.6 MB with 2,200,000 empty attachments got no answer from a node with a heap of 192 MB.
- **Cause:** `Fields` built the whole tree before any check. It took about 30 times the body, and a request reserves three.
- **Fix:** every JSON body is first scanned, and gets 400 past 16,384 tokens.
- **Cost:** a body over 16 kB is read twice, the first time without decoding its strings.
- **Test:** `MessageApiTest.bodyWithTooManyTokensIsRefusedBeforeItsTreeIsBuilt`.
