package org.vikela.replay.radio;

/** One transmission of a beacon, which starts at the true time {@code timeMicros}. */
record Beacon(int address, long timeMicros, long senderMicros, byte[] payload) {}
