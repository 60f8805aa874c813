# A nurse of two facilities kept a photo from her colleagues

- **Found by** a tester, on real nodes.
- **Showed:** she got the photo of a hospital's reply from the hospital's copy, and her clinic never did.
- **Cause:** fragments entered only the feed of the facility that supplied them.
- **Fix:** they also enter that of the note's destination, whichever arrives first.
- **Cost:** one more change for each such fragment.
- **Test:** `MemberReplyTest`.
