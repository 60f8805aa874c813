# An update left a phone with neither version

- **Found:** by a tester. A phone with a full cache evicted an assigned video 1 MB into the download of its successor, and the contact ended.
- **Cause:** a requested download could evict the version that it replaces.
- **Fix:** it never does. Once nothing else can be evicted, it may exceed `cache_bytes` by the size of the versions that its completion deletes. If the flash lacks the room, it reports `no_space`, and the user may remove the outdated version.
  The first attempt always reported `no_space`, which left a phone with a full cache outdated for good.
- **Cost:** the cache can exceed its size during an update. The flash reserve for notes still holds.
- **Test:** `FullCacheUpdateTest`, `LastCopyModelTest`.
