package org.vikela.core.crowd;

/** A transfer of at most {@code byteCount} of the title with {@code tag} that a neighbor needs. */
record TransferOffer(int peerIndex, int tag, long byteCount) {}
