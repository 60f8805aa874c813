package org.vikela.core.file.model;

/** Totals of a device's file store. Sizes are nominal, and partial files are included. */
public record LibraryStatus(
    long cacheBytes,
    long usedBytes,
    int titleCount,
    int completeCount,
    int custodyCount,
    int openRequestCount) {}
