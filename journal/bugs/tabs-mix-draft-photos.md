# One patient's photo was sent with another's note

A tester saw it in a browser: with Write open in two tabs, a reload gave one tab's text the other's photo. A crash
after a send left its photo in the next blank note.

**Cause.** Text and photos were two unrelated records, written and deleted by separate calls.

**Fix.** One call reads, writes or deletes both, in one commit (`NoteDrafts`). Photos without a draft are dropped when
the next draft is created. One record for both was rejected, since each second of typing would rewrite 800 kB.

**Cost.** Three optional query parameters of the drafts API. Stored drafts open unchanged.

**Test.** `DraftScreenTest.twoTabsKeepTheirOwnTextAndPhotosThroughReloads` and
`photosWithoutADraftDoNotJoinTheNextNote`.
