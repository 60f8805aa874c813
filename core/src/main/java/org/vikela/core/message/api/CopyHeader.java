package org.vikela.core.message.api;

/** The unencrypted routing fields of a stored copy. The indexes are those of the roster. */
public record CopyHeader(
    int senderIndex,
    long senderIncarnation,
    int destinationIndex,
    long sequence,
    boolean fragment) {}
