package org.vikela.core.session;

/**
 * The outcome of a {@link NoiseExchange}.
 *
 * @param sessionId equal at both ends
 * @param initiator whether this end wrote the first and third messages, whichever end dialled
 */
record SessionKeys(long sessionId, boolean initiator, FrameCipher outbound, FrameCipher inbound) {}
