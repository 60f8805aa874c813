# The search and the archive omitted parts of a note

- **Found by** a tester, on real nodes.
- **Showed:** a search missed the name of a file that a form's second request had added, and `inbox.csv` had no `repeat_of`.
- **Cause:** the search read the note's first descriptors, not its attachment list, and the table had its own list of fields.
- **Fix:** both searches and the index use the attachment list. A note that announces more files is not indexed, and so is always read. The table has two more columns. An unannounced file that is added after its page was indexed is still missed.
- **Cost:** one more device call for each batch of a search.
- **Test:** `SubmittedFilesTest`, `InboxOnwardTest`.
