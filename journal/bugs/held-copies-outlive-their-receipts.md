# A hub with over 65,536 delivered notes never became idle

- **Found:** by a tester, on real nodes: 12 to 20 MB in every 30 s, with nothing to deliver.
- **Cause:** a full receipt log dropped the receipts of held copies. Those then looked undelivered, and each offer learned a receipt as news.
- **Fix:** the log still finds a dropped receipt while its copy is held.
- **Cost:** the heap of up to one receipt for each copy. These are not stored, so a restarted hub learns them once more.
- **Test:** `RumorLogTest`.
