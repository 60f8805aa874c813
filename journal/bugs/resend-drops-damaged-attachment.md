# A resend silently omitted a damaged photo

- **Found:** by a tester. The resend got 201 and was delivered, and its entry listed no attachment.
- **Cause:** A resend inherited only the attachments that were still readable.
- **Fix:** It gets 409, with the file's name, unless it has attachments of its own.
- **Cost:** A person attaches the files again, or sends the text as a new note.
- **Test:** `ResendTest.resendMustSupplyADamagedAttachment`.
