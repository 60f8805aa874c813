package org.vikela.core.cache;

/** A title as a policy sees it. Sizes are nominal. */
public record CacheItem(int slot, long key, long sizeBytes, long missingBytes) {}
